package org.dunmore.weft.server.client.upgrade;

import java.util.Objects;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.RightRevocations;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.levels.LevelDocument;

/**
 * Distinguishes a state event that resolution has canceled from one that has only lost its key to another. The versions without
 * registers record no such verdict, so there it is derived from the sender's rights.
 */
record WriteValidity(RoomView view) {
    /** For a power levels event, the result is valid only in a version without registers. */
    boolean isValid(StateEvent event) {
        Room room = view.getRoom();
        RoomState state = room.getCurrentState();
        if (LevelDocument.storesDeltas(room)) {
            return !state.isCanceled(event);
        }
        StateEvent current = state.get(event.getType(), event.getStateKey());
        if (current != null && current.hasInLineage(event)) {
            return true;
        }
        if (event.getType().equals(EventTypes.POWER_LEVELS)) {
            return current != null && keepsLevel(event, current);
        }
        StateWrite write = new StateWrite(room, event);
        if (write.isBanOrSeal() || write.isKick()) {
            return keepsRight(event) && state.permitsAtLevel(event, getSenderLevel(event, event.getFrontierBefore()));
        }
        // If no concurrent event has won the key, resolution has rejected this one.
        return !StateWrite.isOwnMembership(event)
                && current != null
                && !room.getStateGraph().includesEvent(event.getFrontierBefore(), current)
                && keepsRight(event);
    }

    /** The sender's own leave cancels nothing, as in a version with registers. */
    private boolean keepsRight(StateEvent event) {
        Room room = view.getRoom();
        RoomState before = room.getState(event.getFrontierBefore());
        StateEvent join = before.get(EventTypes.MEMBER, event.getSender());
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, event.getSender());
        StateEvent levels = before.get(EventTypes.POWER_LEVELS, "");
        RightRevocations revocations = view.getRevocations();
        return join != null
                && member != null
                && member.hasInLineage(org.dunmore.weft.core.view.Memberships.findFirstJoin(join))
                && (levels == null
                        || getSenderLevel(event, room.getCurrentFrontier())
                                >= getSenderLevel(event, event.getFrontierBefore())
                        || isValid(levels))
                && !revocations.hasConcurrentRevocation(
                        room.getEvent(event.getPosition()),
                        revocation -> !(StateWrite.isOwnMembership(revocation)
                                        && revocation.getMembership() == Membership.LEAVE)
                                && revocations.isEffective(revocation, event.getSender()));
    }

    /** Returns whether the sender of the levels {@code event}, which {@code current} has displaced, has kept the right to write them. */
    private boolean keepsLevel(StateEvent event, StateEvent current) {
        Room room = view.getRoom();
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, event.getSender());
        return member != null
                && (StateWrite.isOwnMembership(member)
                        || room.getStateGraph().includesEvent(member.getFrontierBefore(), event))
                && getSenderLevel(event, room.getCurrentFrontier())
                        >= Math.min(
                                getSenderLevel(event, event.getFrontierBefore()),
                                getSenderLevel(event, findForkPoint(event, current)));
    }

    /** Returns the frontier after the last common levels. A promotion since then was displaced with {@code event}, not revoked. */
    private static int findForkPoint(StateEvent event, StateEvent levels) {
        return Objects.requireNonNullElse(event.skipInLineage(listed -> !levels.hasInLineage(listed)), event)
                .getFrontierAfter();
    }

    private long getSenderLevel(StateEvent event, int frontier) {
        return view.getRoom().getState(frontier).getPowerLevels().getUserLevel(event.getSender());
    }
}
