package org.dunmore.weft.federation.invite;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.invite.InviteSelector.State;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.jspecify.annotations.Nullable;

/** Stores what other servers report about the invites of local users, within each server's quota. */
final class InviteInbox {
    /** Beyond this many for one source, the oldest is deleted unless it contradicts a pending invite. */
    static final int MAX_ENDED_COUNT = 256;

    /** Further invites from that server wait in its queue. */
    private static final int MAX_BYTES_PER_SOURCE = 1 << 20;

    /** Invites of users without an account are dropped beyond this, so that they cannot use up the whole limit. */
    private static final int MAX_UNKNOWN_USER_BYTES_PER_SOURCE = MAX_BYTES_PER_SOURCE / 2;

    private final NodeContext context;
    private final ReportTable table;
    private final InviteSelector selector;
    private final Consumer<Invite> changeListener;
    private Predicate<String> accountPredicate = _ -> true;

    InviteInbox(NodeContext context, ReportTable table, InviteSelector selector, Consumer<Invite> changeListener) {
        this.context = context;
        this.table = table;
        this.selector = selector;
        this.changeListener = changeListener;
    }

    void setAccountPredicate(Predicate<String> predicate) {
        accountPredicate = predicate;
    }

    boolean hasAccount(String userId) {
        return accountPredicate.test(userId);
    }

    /** Replaces the report of the authenticated server {@code sourceName}. */
    InviteStatus applyReport(String sourceName, InviteReport report) {
        return applyReport(sourceName, report, false);
    }

    InviteStatus applyReport(String sourceName, InviteReport report, boolean isImported) {
        StoredReport former = findReport(sourceName, report.invite());
        if (!StrippedState.isInvite(report.invite().strippedState().getLast())) {
            throw new MalformedDataException("the last stripped event of a report is not an invite");
        }
        boolean isPending = report.currentId() != null;
        boolean keepsState = former != null && former.isPending() == isPending;
        StoredReport stored = new StoredReport(
                sourceName,
                former != null && keepsState ? former.number() : table.getNextNumber(),
                isImported || (former != null && former.isImported()),
                report);
        InviteStatus status = isPending ? checkQuota(stored, keepsState ? former : null) : InviteStatus.WITHDRAWN;
        if (status != InviteStatus.DROPPED && status != InviteStatus.INBOX_FULL) {
            if (stored.isFromInviter()) {
                selector.inheritDecline(stored);
            }
            table.putReport(isPending ? stored : stored.removeDescription());
            removeObsoleteText(report.invite());
            evictEndedReports(sourceName);
        }
        return status;
    }

    /** Returns whether {@code report}, from a bundle that may be late, is newer than the stored one of {@code sourceName}. */
    boolean isNewer(String sourceName, InviteReport report) {
        StoredReport former = findReport(sourceName, report.invite());
        return former == null
                || StoredReport.PRECEDENCE
                                .thenComparingInt(stored -> stored.report().redactionCount())
                                .compare(new StoredReport(sourceName, 0, true, report), former)
                        > 0;
    }

    /** Throws {@link MalformedDataException} unless {@code invite} is about a local user. */
    @Nullable
    StoredReport findReport(String sourceName, Invite invite) {
        if (!Identifiers.isUserOfServer(StrippedState.getInvitee(invite), context.getServerName())) {
            throw new MalformedDataException("the last stripped event is not a member event of a local user");
        }
        return table.listReports(invite).stream()
                .filter(report -> report.sourceName().equals(sourceName))
                .findAny()
                .orElse(null);
    }

    void markImported(String sourceName, Invite invite) {
        StoredReport stored = findReport(sourceName, invite);
        if (stored != null && !stored.isImported()) {
            applyReport(sourceName, stored.report(), true);
        }
    }

    /** Keeps the invites ended that the deleted copy {@code room} has ended, as this server's own reports. A source that has left never learns of the end. */
    void recordEndedInvites(Room room) {
        table.listSourceNames().stream()
                .flatMap(name -> table.listReportsOfSource(name, true, InviteRequest.MAX_ENTRIES).stream())
                .filter(report -> report.getRoomId().equals(room.getId()) && InviteSelector.isEndedByCopy(room, report))
                .forEach(report -> applyReport(
                        context.getServerName(),
                        new InviteReport(
                                report.getInvite(),
                                Math.max(
                                        report.report().version(),
                                        room.getStateGraph().getCommittedEventCount()),
                                null,
                                0)));
    }

    void deleteReport(StoredReport report) {
        table.deleteReport(report);
        changeListener.accept(report.getInvite());
    }

    /** Removes the text that {@code version} lacks from the stored copies up to {@code maxVersion}, whose sources may never learn of a redaction. */
    private void redactCopies(Invite version, int maxVersion) {
        table.listReports(version).stream()
                .filter(report -> report.report().version() <= maxVersion)
                .forEach(report -> table.putReport(
                        report.withInvite(StrippedState.redactDifferences(report.getInvite(), version))));
    }

    /** Deletes the description of an invite that has ended, and the text that a source has reported as redacted. */
    void removeObsoleteText(Invite invite) {
        List<StoredReport> reports = table.listReports(invite);
        if (reports.isEmpty()) {
            return;
        }
        State state = selector.computeState(reports);
        for (StoredReport stored : reports) {
            if (state == State.ENDED || state == State.DECLINED) {
                table.putReport(stored.removeDescription());
            } else if (stored.report().redactionCount() > 0
                    && stored.getInvite().strippedState().size() > 1) {
                redactCopies(stored.getInvite(), stored.report().version());
            }
        }
        changeListener.accept(invite);
    }

    private InviteStatus checkQuota(StoredReport report, @Nullable StoredReport replaced) {
        InviteStatus success = hasAccount(report.getUserId()) ? InviteStatus.STORED : InviteStatus.UNKNOWN_USER;
        int byteCount = table.getUsage(report.sourceName()).pendingBytes();
        if (replaced != null && report.encode().length <= replaced.encode().length) {
            return success;
        }
        if (success == InviteStatus.UNKNOWN_USER
                && replaced == null
                && byteCount >= MAX_UNKNOWN_USER_BYTES_PER_SOURCE) {
            return InviteStatus.DROPPED;
        }
        return byteCount >= MAX_BYTES_PER_SOURCE ? InviteStatus.INBOX_FULL : success;
    }

    /** Examines two reports for each new one, so that those that were once needed do not accumulate. */
    private void evictEndedReports(String sourceName) {
        int excessCount = Math.min(2, table.getUsage(sourceName).endedCount() - MAX_ENDED_COUNT);
        for (StoredReport oldest :
                excessCount > 0 ? table.listReportsOfSource(sourceName, false, excessCount) : List.<StoredReport>of()) {
            if (isContradicted(oldest)) {
                table.putReport(
                        new StoredReport(sourceName, table.getNextNumber(), oldest.isImported(), oldest.report()));
            } else {
                table.deleteReport(oldest);
            }
        }
    }

    private boolean isContradicted(StoredReport ended) {
        Room room = context.rooms().findRoom(ended.getRoomId());
        StateEvent member = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, ended.getUserId());
        return (member != null && member.getId().equals(ended.getInviteId()))
                || table.listReports(ended.getInvite()).stream().anyMatch(StoredReport::isPending);
    }
}
