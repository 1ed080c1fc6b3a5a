package org.dunmore.weft.server.client.upgrade;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Derives from the rooms whether a user has yet to be moved to a replacement, so that no data loss repeats a move. */
public record PendingMoves(KeyValueStore store) {
    /** Returns whether {@code userId} is joined to {@code room}, and has yet to answer the copied invite to {@code successor}. */
    public boolean isPending(Room room, Room successor, String userId) {
        return RoomAccess.isJoined(room, userId)
                && !hasAnswered(successor, userId)
                && findInviteMark(successor, userId) != null;
    }

    /** Returns whether {@code content} claims to be that of an invite with which an upgrade moves a joined member. */
    public static boolean isMoveInvite(JsonNode content) {
        return Membership.parse(content.path("membership").stringValue("")) == Membership.INVITE
                && content.path(CopyMark.PROPERTY) instanceof ObjectNode mark
                && !new CopyMark(mark).isPendingInvite();
    }

    /** Returns whether {@code userId} has ever joined or left {@code successor}, declined an invite to it, or been removed by a user. */
    boolean hasAnswered(Room successor, String userId) {
        return successor.getStateGraph().listEventsOfKey(EventTypes.MEMBER, userId).stream()
                .anyMatch(event -> switch (event.getMembership()) {
                    case JOIN -> true;
                    case LEAVE, BAN ->
                        isUserChange(successor, event)
                                && !successor.getCurrentState().isCanceled(event);
                    case INVITE -> Declines.isDeclined(store, event);
                    case KNOCK, NONE -> false;
                });
    }

    /** Returns whether the user's invite to {@code successor} stands for a join, as opposed to an invite that the user has not accepted. */
    boolean hasCopiedJoin(Room successor, String userId) {
        CopyMark mark = findInviteMark(successor, userId);
        return mark != null && !mark.isPendingInvite();
    }

    private @Nullable CopyMark findInviteMark(Room successor, String userId) {
        StateEvent member = successor.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null && member.getMembership() == Membership.INVITE && !Declines.isDeclined(store, member)
                ? CopyMark.findMark(successor, member)
                : null;
    }

    private static boolean isUserChange(Room successor, StateEvent event) {
        CopyMark mark = CopyMark.findMark(successor, event);
        return mark == null || mark.isRepetition();
    }
}
