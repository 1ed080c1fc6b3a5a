package org.dunmore.weft.federation.invite;

import java.util.List;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.Message.InviteStatus;

/** Turns the invite messages of releases without {@link InviteReport}s into reports. */
final class LegacyInbox {
    private final ReportTable table;
    private final InviteInbox inbox;

    LegacyInbox(ReportTable table, InviteInbox inbox) {
        this.table = table;
        this.inbox = inbox;
    }

    /** Such an invite has no version, so every other report decides over it. */
    static InviteReport convertInvite(Invite invite) {
        return new InviteReport(invite, 0, invite.eventId(), 0);
    }

    /** Applies an {@link Invite}, an {@link Message.InviteUpdate} or an {@link Message.InviteRedaction}. */
    InviteStatus applyMessage(String sourceName, Message message, boolean isFromBundle) {
        if (message instanceof Message.InviteRedaction redaction) {
            inbox.redactCopies(redaction.invite(), Integer.MAX_VALUE);
            inbox.removeObsoleteText(redaction.invite());
            return InviteStatus.STORED;
        }
        Invite invite = message instanceof Message.InviteUpdate update ? update.invite() : (Invite) message;
        StoredReport former = inbox.findReport(sourceName, invite);
        if (!StrippedState.isInvite(invite.strippedState().getLast())) {
            return applyWithdrawal(sourceName, former == null ? invite : former.getInvite());
        }
        if (!Identifiers.isUserOfServer(invite.strippedState().getLast().sender(), sourceName)) {
            throw new MalformedDataException("the inviting user does not belong to " + sourceName);
        }
        if (former == null) {
            return addInvite(sourceName, invite);
        }
        // Bundles arrive in any order, so none may bring back an invite or a text that a later one has removed.
        return former.isPending()
                ? inbox.applyReport(
                        sourceName,
                        convertInvite(
                                isFromBundle ? StrippedState.redactDifferences(invite, former.getInvite()) : invite))
                : InviteStatus.DROPPED;
    }

    /** Such a source does not say that an invite replaces its earlier one. */
    private InviteStatus addInvite(String sourceName, Invite invite) {
        List<StoredReport> earlierReports = table.listReports(StrippedState.getInvitee(invite), invite.roomId());
        InviteStatus status = inbox.applyReport(sourceName, convertInvite(invite));
        if (status == InviteStatus.STORED || status == InviteStatus.UNKNOWN_USER) {
            earlierReports.stream()
                    .filter(report -> report.isPending() && report.sourceName().equals(sourceName))
                    .forEach(inbox::deleteReport);
        }
        return status;
    }

    /** A withdrawal decides over the reports so far. */
    private InviteStatus applyWithdrawal(String sourceName, Invite withdrawal) {
        int version = table.listReports(withdrawal).stream()
                .mapToInt(stored -> stored.report().version())
                .max()
                .orElse(0);
        return inbox.applyReport(
                sourceName,
                new StoredReport(sourceName, 0, false, new InviteReport(withdrawal, version, null, 0))
                        .removeDescription()
                        .report());
    }
}
