package org.dunmore.weft.server.client.room;

import java.util.List;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.RedactionCancellations;
import org.dunmore.weft.core.view.Redactions;
import org.jspecify.annotations.Nullable;

/** Finds the redactions in the target of an upgrade that {@link SenderRights} revokes, and whose {@linkplain RedactionCancellations cancellation} must change. */
final class RevokedRedactions {
    /** The most cancellations for one event, so that servers with different events of an old room cannot alternate without end. */
    private static final int MAX_CANCELLATION_COUNT = 32;

    private final UpgradeLinks links;
    private final UpgradeGraph graph;
    private final Room room;

    /** The change count of the graph at the start of the last complete scan. */
    private int checkedChangeCount;

    /** A cancellation for the redactions of {@code target}, or its end. */
    record Change(StoredEvent target, List<StoredEvent> redactions, boolean isCanceled) {
        boolean permitsAuthor(PowerLevels levels, String userId) {
            return !isCanceled
                    || redactions.stream()
                            .allMatch(redaction -> RedactionCancellations.mayCancel(levels, userId, redaction));
        }
    }

    RevokedRedactions(UpgradeLinks links, UpgradeGraph graph) {
        this.links = links;
        this.graph = graph;
        room = graph.getTarget().room();
    }

    /**
     * Returns the positions of all redactions after a change of rights. A redaction that arrives later is concurrent with the copy of its
     * revocation, so the room's own rules cancel it.
     */
    Iterable<Integer> listUncheckedPositions() {
        boolean hasLateChanges = graph.listIndexes().stream()
                .anyMatch(index -> !index.lateKeys.isEmpty() || !index.lateEntries.isEmpty());
        return hasLateChanges && graph.getChangeCount() != checkedChangeCount
                ? links.getView(room).getRedactions().listPositions()
                : List.of();
    }

    void finishScan(int changeCount) {
        checkedChangeCount = changeCount;
    }

    /** Returns null unless the target of the redaction at {@code position} needs another cancellation. */
    @Nullable
    Change findChange(int position, EntryMerger merger) {
        Redactions redactions = links.getView(room).getRedactions();
        StoredEvent target = redactions.findTarget(room.getEvent(position));
        if (target == null || target.getErasure() != null || !isRevisable(target)) {
            return null;
        }
        List<StoredEvent> permitted = redactions.listPermittedRedactions(target);
        if (permitted.stream().anyMatch(redaction -> Redactions.isByAuthor(redaction, target))) {
            return null;
        }
        boolean isRevoked = permitted.stream().allMatch(redaction -> merger.isRedactionRevoked(room, redaction));
        boolean isCanceled =
                permitted.stream().allMatch(redaction -> RedactionCancellations.isCanceled(room, redaction, target));
        return isRevoked == isCanceled ? null : new Change(target, permitted, isRevoked);
    }

    /** Returns false if the author of the current cancellation held events that this server lacks. */
    private boolean isRevisable(StoredEvent target) {
        String stateKey = target.getId().toString();
        StateEvent current = room.getCurrentState().get(RedactionCancellations.EVENT_TYPE, stateKey);
        CopyMark mark = current == null ? null : CopyMark.findMark(room, current);
        List<StateEvent> events = room.getStateGraph().listEventsOfKey(RedactionCancellations.EVENT_TYPE, stateKey);
        return events.size() < MAX_CANCELLATION_COUNT && (mark == null || mark.isRevisable(graph::findRoom));
    }
}
