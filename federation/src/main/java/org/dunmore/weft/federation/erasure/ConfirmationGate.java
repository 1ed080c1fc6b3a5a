package org.dunmore.weft.federation.erasure;

import java.util.Set;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.reconcile.IncompleteTransfers;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.runtime.Scheduler;

/** Postpones erasures for other users' redactions while a room is known to lack events, which may include a demotion. */
record ConfirmationGate(Scheduler scheduler, RecoveryGate recovery, IncompleteTransfers transfers) {
    boolean isComplete(Room room) {
        return isComplete(room, Set.of());
    }

    /** {@code judgeNames} have just judged the redaction, by a state with the events that they withhold from this server. */
    boolean isComplete(Room room, Set<String> judgeNames) {
        return !recovery.isRecovering(room.getId())
                && !recovery.mayLackEvents(room.getId())
                && !transfers.hasMissingEvents(room, judgeNames);
    }

    /** Tips that are announced after {@code delayEndMillis} do not count, because a busy room always lacks some. */
    boolean permitsConfirmation(Room room, long delayEndMillis) {
        return scheduler.getNow() - delayEndMillis >= IncompleteTransfers.TIMEOUT.toMillis()
                || (isComplete(room) && !transfers.hasMissingTips(room, delayEndMillis));
    }
}
