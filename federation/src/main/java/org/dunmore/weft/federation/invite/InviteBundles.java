package org.dunmore.weft.federation.invite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.invite.OutboundInvite.Progress;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.dunmore.weft.federation.wire.Message.Pull;
import org.jspecify.annotations.Nullable;

/** The part of a bundle that is about invites. */
public final class InviteBundles {
    /** {@code inviteCount} counts the reports that the recipient is not known to hold. */
    public record Contents(List<Message> messages, int inviteCount) {}

    private final Invites invites;

    InviteBundles(Invites invites) {
        this.invites = invites;
    }

    /** Returns the request, the declines and the reports for {@code serverName}. */
    public Contents collectContents(String serverName) {
        invites.indexer.indexChangedRooms();
        List<Message> messages = new ArrayList<>();
        messages.add(invites.pulls.createBundleRequest(serverName));
        messages.addAll(invites.declineSender.listMessages(serverName));
        int inviteCount = 0;
        for (OutboundInvite invite : invites.outbound.listInvites(serverName, Progress.values())) {
            boolean isAnswered = invites.builder.isAnswered(invite);
            if (invite.isQueued() || !isAnswered) {
                messages.add(invites.builder.buildReport(invite));
            }
            if (!isAnswered
                    && (invite.isQueued() || (invite.progress() == Progress.UNREPORTED && !invite.isPending()))) {
                inviteCount++;
            }
        }
        return new Contents(messages, inviteCount);
    }

    /** Takes the request of a bundle as its writer's receipt. */
    public void applyRequest(String writerName, Pull request) {
        invites.responder.applyRequest(writerName, InviteRequest.read(new ByteReader(request.payload())));
    }

    /** Returns null if {@code report} says nothing new. */
    public @Nullable InviteStatus applyReport(String writerName, InviteReport report) {
        if (!invites.inbox.isNewer(writerName, report)) {
            invites.inbox.markImported(writerName, report.invite());
            return null;
        }
        long formerDigest = invites.reports.getUsage(writerName).digest();
        InviteStatus status = invites.inbox.applyReport(writerName, report, true);
        return status == InviteStatus.INBOX_FULL
                        || invites.reports.getUsage(writerName).digest() != formerDigest
                ? status
                : null;
    }

    /** Returns the rooms for which {@code writerName} has reported an invite that its user can still accept. */
    public Set<RoomId> listInvitedRoomIds(String writerName) {
        return streamPendingReports(writerName)
                .filter(report -> invites.findInviteId(report.getUserId(), report.getRoomId())
                        .isPresent())
                .map(StoredReport::getRoomId)
                .collect(Collectors.toSet());
    }

    public boolean hasPendingReport(String writerName, RoomId roomId) {
        return streamPendingReports(writerName)
                .anyMatch(report -> report.getRoomId().equals(roomId));
    }

    public void applyDecline(Message.InviteDecline message) {
        var _ = invites.publisher.publishDecline(message);
    }

    private Stream<StoredReport> streamPendingReports(String writerName) {
        return invites.reports.listReportsOfSource(writerName, true, InviteRequest.MAX_ENTRIES).stream();
    }
}
