package org.dunmore.weft.core.view;

import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;

/**
 * The state events that cancel redactions in the replacement of an upgraded room, because the old room has revoked the right to them
 * (docs/spec/history.md). The state key is the ID of the redacted event.
 */
public final class RedactionCancellations {
    public static final String EVENT_TYPE = "org.dunmore.weft.redaction_cancellation";
    public static final String CANCELED = "canceled";

    private RedactionCancellations() {}

    /** {@code redaction} is not by the author of {@code target}. */
    public static boolean isCanceled(Room room, StoredEvent redaction, StoredEvent target) {
        StateEvent event = room.getCurrentState().get(EVENT_TYPE, target.getId().toString());
        return event != null
                && !room.getStateGraph().includesEvent(redaction.getFrontierBefore(), event)
                && mayCancel(room.getState(event.getFrontierBefore()).getPowerLevels(), event.getSender(), redaction)
                && Contents.parseContent(room.getEvent(event.getPosition()).getBody())
                        .path(CANCELED)
                        .booleanValue(false)
                && RoomMoves.findPredecessorId(room) != null;
    }

    /** Such a user's server could also cancel {@code redaction} by a backdated demotion. */
    public static boolean mayCancel(PowerLevels levels, String userId, StoredEvent redaction) {
        return levels.permitsRedaction(userId)
                && levels.getUserLevel(userId) > levels.getUserLevel(redaction.getSender());
    }
}
