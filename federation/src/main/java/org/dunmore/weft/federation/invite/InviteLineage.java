package org.dunmore.weft.federation.invite;

import java.util.Objects;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** What has become of an invite in the lineage of its user's current member event. */
public final class InviteLineage {
    /** Bounds the search, so that repeating an invite costs no quadratic time. */
    private static final int MAX_REPEATED_INVITES = 16;

    private InviteLineage() {}

    /** Returns the first event after {@code inviteId} in that lineage that is no invite. */
    static @Nullable StateEvent findEnd(Room room, String userId, EventId inviteId) {
        return Stream.iterate(
                        findSuccessor(room, userId, inviteId),
                        Objects::nonNull,
                        event -> findSuccessor(room, userId, event.getId()))
                .limit(MAX_REPEATED_INVITES)
                .filter(event -> event.getMembership() != Membership.INVITE)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the user's own join or leave has ended the invite. */
    static boolean isAnswered(Room room, String userId, EventId inviteId) {
        StateEvent end = findEnd(room, userId, inviteId);
        return end != null && end.getSender().equals(userId);
    }

    /** Returns the event of that lineage that directly follows {@code eventId}. */
    public static @Nullable StateEvent findSuccessor(Room room, String userId, EventId eventId) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        int position = room.findPosition(eventId);
        return member == null || position < 0 || !member.hasReplaced(position)
                ? null
                : member.skipInLineage(event -> event.getReplacedEvent() != null
                        && event.getReplacedEvent().getPosition() > position);
    }
}
