package org.dunmore.weft.federation.invite;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.ForkedInvites;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReport;

/** Builds the messages that tell an invitee's server of an {@link OutboundInvite}. */
final class ReportBuilder {
    private final NodeContext context;

    ReportBuilder(NodeContext context) {
        this.context = context;
    }

    InviteReport buildReport(OutboundInvite invite) {
        return new InviteReport(buildInvite(invite), getVersion(invite), invite.currentId(), invite.redactionCount());
    }

    /** See {@link InviteReport#version}. */
    int getVersion(OutboundInvite invite) {
        Room room = getRoom(invite);
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, invite.userId());
        return !invite.isPending()
                        && member != null
                        && member.getId().equals(invite.inviteId())
                        && Declines.isDeclined(context.store(), member)
                ? Integer.MAX_VALUE
                : room.getStateGraph().getCommittedEventCount();
    }

    boolean isAnswered(OutboundInvite invite) {
        return InviteLineage.isAnswered(getRoom(invite), invite.userId(), invite.inviteId());
    }

    Room getRoom(OutboundInvite invite) {
        return requireNonNull(context.rooms().findRoom(invite.roomId()));
    }

    private Invite buildInvite(OutboundInvite invite) {
        Room room = getRoom(invite);
        boolean hasDescription = invite.isPending()
                && (invite.isWrittenBy(context.getServerName())
                        || !new ForkedInvites(room.getStateGraph())
                                .hasForkedInvite(room.getCurrentState(), invite.userId()));
        return new Invite(
                invite.roomId(),
                invite.inviteId(),
                hasDescription
                        ? StrippedState.buildForInvite(context.store(), room, room.findPosition(invite.inviteId()))
                        : List.of(
                                StrippedState.createMemberBody(invite.senderId(), invite.userId(), Membership.INVITE)));
    }
}
