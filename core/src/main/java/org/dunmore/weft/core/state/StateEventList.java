package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.AbstractList;
import java.util.RandomAccess;

/** A list of committed state events that holds only their indexes. */
final class StateEventList extends AbstractList<StateEvent> implements RandomAccess {
    private final AuthGraph graph;
    private final IntArrayList indexes;

    StateEventList(AuthGraph graph, IntArrayList indexes) {
        this.graph = graph;
        this.indexes = indexes;
    }

    @Override
    public StateEvent get(int listIndex) {
        return graph.getEvent(indexes.getInt(listIndex));
    }

    @Override
    public int size() {
        return indexes.size();
    }

    @Override
    public boolean add(StateEvent event) {
        modCount++;
        return indexes.add(event.index);
    }
}
