package org.dunmore.weft.federation.invite;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.ForkedInvites;
import org.dunmore.weft.federation.invite.OutboundInvite.Progress;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.jspecify.annotations.Nullable;

/** Builds the messages that tell an invitee's server of an {@link OutboundInvite}. */
final class ReportBuilder {
    private final NodeContext context;

    ReportBuilder(NodeContext context) {
        this.context = context;
    }

    InviteReport buildReport(OutboundInvite invite) {
        return new InviteReport(buildInvite(invite), getVersion(invite), invite.currentId(), invite.redactionCount());
    }

    /** Returns the message for a release without reports, or null if it needs none. */
    @Nullable
    Message buildLegacyMessage(OutboundInvite invite) {
        if (!invite.isPending()) {
            return isAnswered(invite)
                    ? null
                    : new Invite(invite.roomId(), invite.inviteId(), StrippedState.buildForWithdrawal(invite.userId()));
        }
        if (!invite.isWrittenBy(context.getServerName())) {
            return invite.redactionCount() == 0 ? null : new Message.InviteRedaction(buildInvite(invite));
        }
        if (invite.redactionCount() > 0 && invite.progress() != Progress.NEW) {
            return new Message.InviteUpdate(buildInvite(invite));
        }
        return invite.inviteId().equals(invite.currentId()) ? buildInvite(invite) : null;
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
