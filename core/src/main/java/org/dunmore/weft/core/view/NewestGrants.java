package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.collection.PersistentIntArray;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/** Finds a sender's newest power levels event or invite in a lineage, in amortized constant time. */
final class NewestGrants {
    private static final int CHECKPOINT_INTERVAL = 64;

    /** Counts the entries in which a checkpoint differs from the one before it. */
    private static final int MAX_CACHED_GRANTS = 65_536;

    private final StateGraph graph;

    /** The results of {@link #indexGrants} for some event indexes. */
    private final Int2ObjectMap<PersistentIntArray> checkpoints = new Int2ObjectOpenHashMap<>(0);

    private int cachedGrantCount;

    NewestGrants(StateGraph graph) {
        this.graph = graph;
    }

    /** Returns the newest grant of each of {@code senders} that has one, or of every sender for null. */
    List<StateEvent> listGrants(StateEvent newest, @Nullable Set<String> senders) {
        PersistentIntArray grantIndexes = indexGrants(newest);
        List<StateEvent> grants = graph.createEventList();
        if (senders == null) {
            grantIndexes.visitDifferences(new PersistentIntArray(), (_, _, index) -> grants.add(graph.getEvent(index)));
        } else {
            senders.stream()
                    .map(graph::findUser)
                    .filter(Objects::nonNull)
                    .mapToInt(sender -> grantIndexes.get(sender.index()))
                    .filter(index -> index != PersistentIntArray.ABSENT)
                    .forEach(index -> grants.add(graph.getEvent(index)));
        }
        return grants;
    }

    /** Returns, by the key index of a sender, the index of that sender's newest grant. */
    private PersistentIntArray indexGrants(StateEvent newest) {
        List<StateEvent> path = graph.createEventList();
        StateEvent start = newest;
        for (; start != null && !checkpoints.containsKey(start.getIndex()); start = start.getReplacedEvent()) {
            path.add(start);
        }
        PersistentIntArray.Editor editor =
                (start == null ? new PersistentIntArray() : checkpoints.get(start.getIndex())).edit();
        IntSet changedSenders = new IntOpenHashSet();
        int distance = 0;
        for (StateEvent event : path.reversed()) {
            if (event.getType().equals(EventTypes.POWER_LEVELS) || event.getMembership() == Membership.INVITE) {
                editor.set(event.getSenderKey().index(), event.getIndex());
                changedSenders.add(event.getSenderKey().index());
            }
            if (++distance % CHECKPOINT_INTERVAL == 0) {
                PersistentIntArray checkpoint = editor.build();
                addCheckpoint(event, checkpoint, changedSenders.size());
                editor = checkpoint.edit();
                changedSenders.clear();
            }
        }
        return editor.build();
    }

    private void addCheckpoint(StateEvent event, PersistentIntArray grantIndexes, int changedCount) {
        if (cachedGrantCount >= MAX_CACHED_GRANTS) {
            checkpoints.clear();
            cachedGrantCount = 0;
        }
        checkpoints.put(event.getIndex(), grantIndexes);
        cachedGrantCount += changedCount + 1;
    }
}
