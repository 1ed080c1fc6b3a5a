package org.dunmore.weft.server.client.room;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.server.client.levels.LevelDocument;

/** Finds the writes in the target of an upgrade that {@link SenderRights} revokes, and adds them to the keys and entries that may need a copy. */
final class RevokedWrites {
    private final UpgradeGraph graph;
    private final WriteIndex index;

    /** The bits are the indexes of state events. */
    private final BitSet revokedEvents = new BitSet();

    private int checkedEventCount;

    /** The sum of the rooms' change counts for which {@link #checkedEventCount} holds. */
    private int checkedChangeCount;

    RevokedWrites(UpgradeGraph graph) {
        this.graph = graph;
        index = graph.getIndex(graph.getTarget().room());
    }

    /** Returns the indexes of the state events that were not checked since the last change of rights. */
    Iterable<Integer> listUncheckedIndexes() {
        int changeCount = graph.getChangeCount();
        if (changeCount != checkedChangeCount) {
            checkedChangeCount = changeCount;
            checkedEventCount = 0;
        }
        return IntStream.range(checkedEventCount, index.getEventCount())::iterator;
    }

    /** Returns whether the event has a revoked write. */
    boolean checkEvent(int eventIndex) {
        EntryMerger merger = graph.getMerger();
        List<StateWrite> writes =
                index.listWrites(eventIndex).stream().filter(merger::isRevoked).toList();
        revokedEvents.set(eventIndex, !writes.isEmpty());
        for (StateWrite write : writes) {
            LevelDocument.Entry entry = write.entry();
            if (entry == null) {
                index.lateKeys.add(new WriteIndex.Key(write.event()));
            } else {
                index.lateEntries.add(entry);
            }
        }
        checkedEventCount = eventIndex + 1;
        return !writes.isEmpty();
    }

    /** Returns the indexes of the state events that had a revoked write at their last check. */
    List<Integer> listRevokedIndexes() {
        return revokedEvents.stream().boxed().toList();
    }

    List<StateWrite> listRevokedWrites(int eventIndex) {
        return index.listWrites(eventIndex).stream()
                .filter(graph.getMerger()::isRevoked)
                .toList();
    }
}
