package org.dunmore.weft.federation.invite;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.federation.invite.OutboundInvite.Progress;
import org.dunmore.weft.federation.wire.Message.InviteStatus;

/** Compares the reports that another server holds from this one with the {@link OutboundTable}. */
final class InviteResponder {
    private final OutboundTable table;
    private final ReportBuilder builder;
    private final ReportSender sender;

    InviteResponder(OutboundTable table, ReportBuilder builder, ReportSender sender) {
        this.table = table;
        this.builder = builder;
        this.sender = sender;
    }

    /** Returns the digest of the reports that {@code serverName} has confirmed. */
    long computeDigest(String serverName) {
        return listConfirmedInvites(serverName).stream()
                .mapToLong(invite -> invite.computeHash().getDigestTerm())
                .sum();
    }

    boolean hasDeliveredInvite(String serverName) {
        return !table.listInvites(serverName, Progress.DELIVERED, 1).isEmpty();
    }

    /** Takes {@code request} as the receipt of the reports that it lists, and queues those that it lacks. */
    void applyRequest(String serverName, InviteRequest request) {
        Map<Long, OutboundInvite> invites = mapInvites(serverName);
        Set<OutboundInvite> missingInvites = new LinkedHashSet<>(listConfirmedInvites(serverName));
        for (InviteRequest.Entry entry : request.entries()) {
            OutboundInvite invite = invites.remove(entry.hash().invitePrefix());
            if (invite != null) {
                missingInvites.remove(invite);
                boolean isCurrent = entry.hash().equals(invite.computeHash())
                        && (entry.opposingVersion() == 0 || builder.getVersion(invite) <= entry.opposingVersion());
                storeInvite(invite, isCurrent ? confirmInvite(invite, entry) : invite.markQueued());
            }
        }
        for (OutboundInvite invite : missingInvites) {
            OutboundInvite unreported = invite.withProgress(Progress.UNREPORTED);
            storeInvite(
                    invite,
                    invite.isPending() || request.acceptsEnds()
                            ? unreported.markQueued()
                            : invite.withProgress(Progress.DROPPED));
        }
    }

    /**
     * Returns the reports of {@code request} whose invites this server has lost. With {@code isForBundle}, also the outdated
     * ones from before a restore, which the lower version of a report in a bundle would not replace.
     */
    List<ReportHash> listLostReports(String serverName, InviteRequest request, boolean isForBundle) {
        Map<Long, OutboundInvite> invites = mapInvites(serverName);
        return request.entries().stream()
                .filter(entry -> {
                    OutboundInvite invite = invites.get(entry.hash().invitePrefix());
                    return invite == null
                            || (isForBundle
                                    && !entry.hash().equals(invite.computeHash())
                                    && entry.version() > builder.getVersion(invite));
                })
                .map(InviteRequest.Entry::hash)
                .toList();
    }

    /** A queued report with the same content and a higher version is still due. */
    private OutboundInvite confirmInvite(OutboundInvite invite, InviteRequest.Entry entry) {
        return invite.progress() == Progress.CHANGED
                        && invite.isPending()
                        && entry.version() < builder.getVersion(invite)
                ? invite
                : invite.applyStatus(entry.hasAccount() ? InviteStatus.STORED : InviteStatus.UNKNOWN_USER);
    }

    private void storeInvite(OutboundInvite former, OutboundInvite updated) {
        if (!updated.equals(former)) {
            table.putInvite(updated);
            sender.handleChange(updated);
        }
    }

    private List<OutboundInvite> listConfirmedInvites(String serverName) {
        return table.listInvites(serverName, Progress.DELIVERED, Progress.UNKNOWN_USER, Progress.END_DELIVERED);
    }

    private Map<Long, OutboundInvite> mapInvites(String serverName) {
        Map<Long, OutboundInvite> invites = new HashMap<>();
        table.listInvites(serverName, Progress.values())
                .forEach(invite -> invites.put(invite.computeHash().invitePrefix(), invite));
        return invites;
    }
}
