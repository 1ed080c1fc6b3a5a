package org.dunmore.weft.federation.invite;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.PullTopic;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.Pull;
import org.dunmore.weft.federation.wire.Message.PullStep;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.jspecify.annotations.Nullable;

/** The pull of invites. One covers all rooms of a source; its answer lists the lost reports, and the missing ones follow it. */
final class InvitePulls implements PullTopic {
    private static final RoomId ALL_ROOMS = new RoomId(EventId.ZERO);
    private static final long MIN_CONFLICT_DELAY_MILLIS = 5000;
    private static final long MAX_CONFLICT_DELAY_MILLIS = 12 * 3_600_000L;
    private static final int CONFLICT_DELAY_FACTOR = 3;
    private static final double SCANS_PER_SECOND = 0.1;
    private static final int SCAN_BURST = 8;

    private final Scheduler scheduler;
    private final Directory directory;
    private final Pulls pulls;
    private final ReportTable table;
    private final InviteInbox inbox;
    private final InviteResponder responder;
    private final BooleanSupplier isReady;
    private final Map<String, TokenBucket> scanBudgets = new HashMap<>();

    /** The number of the latest conflict of each source whose report another one has overridden. */
    private final Map<String, Integer> conflictNumbers = new HashMap<>();

    InvitePulls(
            Scheduler scheduler,
            Directory directory,
            Pulls pulls,
            ReportTable table,
            InviteInbox inbox,
            InviteResponder responder,
            BooleanSupplier isReady) {
        this.scheduler = scheduler;
        this.directory = directory;
        this.pulls = pulls;
        this.table = table;
        this.inbox = inbox;
        this.responder = responder;
        this.isReady = isReady;
    }

    void requestPull(String sourceName) {
        pulls.requestPull(PullSubject.INVITES, new PullTarget(ALL_ROOMS, sourceName));
    }

    void notifyRecipient(String serverName) {
        pulls.notifyChange(PullSubject.INVITES, new PullTarget(ALL_ROOMS, serverName));
    }

    /** Every restore or wipe is followed by new connections, so each starts with a comparison of the reports in both directions. */
    void sendDigests(Connection connection) {
        long sentDigest = responder.computeDigest(connection.getPeer().getName());
        long heldDigest = table.getUsage(connection.getPeer().getName()).digest();
        if (sentDigest != 0 || heldDigest != 0) {
            connection.sendMessage(new Pull(
                    ALL_ROOMS,
                    PullSubject.INVITES,
                    PullStep.NOTICE,
                    new ByteWriter().writeLong(sentDigest).writeLong(heldDigest).toByteArray()));
        }
    }

    /** Asks the sources that disagree with the deciding one among {@code reports} again, because a heal can prove them right. */
    void resolveConflicts(List<StoredReport> reports) {
        for (StoredReport report : reports) {
            if (findOpposingVersion(report, reports) > 0) {
                scheduleConflictPull(
                        report.sourceName(),
                        conflictNumbers.merge(report.sourceName(), 1, Integer::sum),
                        MIN_CONFLICT_DELAY_MILLIS);
            }
        }
    }

    Pull createBundleRequest(String sourceName) {
        return new Pull(
                ALL_ROOMS,
                PullSubject.INVITES,
                PullStep.REQUEST,
                buildRequest(sourceName).encode());
    }

    /** Includes the recipients of pending invites, to which a rollback may have left no trace of this server. */
    @Override
    public Collection<PullTarget> listTargets() {
        Set<String> serverNames = new TreeSet<>();
        for (String sourceName : table.listSourceNames()) {
            table.listReportsOfSource(sourceName, true, InviteRequest.MAX_ENTRIES)
                    .forEach(pending -> table.listReports(pending.getInvite())
                            .forEach(report -> serverNames.add(report.sourceName())));
        }
        directory.getPeers().stream()
                .map(Peer::getName)
                .filter(responder::hasDeliveredInvite)
                .forEach(serverNames::add);
        return serverNames.stream().map(name -> new PullTarget(ALL_ROOMS, name)).toList();
    }

    @Override
    public boolean handleNotice(PullTarget source, ByteReader notice) {
        if (notice.getRemaining() == 0 || !tryAcquireScan(source)) {
            return true;
        }
        boolean differs =
                notice.readLong() != table.getUsage(source.serverName()).digest();
        if (notice.readLong() != responder.computeDigest(source.serverName())) {
            notifyRecipient(source.serverName());
        }
        return differs;
    }

    @Override
    public byte @Nullable [] createRequest(PullTarget source) {
        return source.roomId().equals(ALL_ROOMS)
                ? buildRequest(source.serverName()).encode()
                : null;
    }

    @Override
    public byte @Nullable [] answerRequest(PullTarget requester, ByteReader payload) {
        if (!isReady.getAsBoolean() || !tryAcquireScan(requester)) {
            return null;
        }
        InviteRequest request = InviteRequest.read(payload);
        responder.applyRequest(requester.serverName(), request);
        return encodeAnswer(responder.listLostReports(requester.serverName(), request, false));
    }

    @Override
    public List<byte[]> answerBundleRequest(PullTarget requester, ByteReader payload) {
        return List.of(
                encodeAnswer(responder.listLostReports(requester.serverName(), InviteRequest.read(payload), true)));
    }

    @Override
    public boolean applyAnswer(PullTarget source, ByteReader answer) {
        Set<ReportHash> lostReports =
                new HashSet<>(answer.readList(InviteRequest.MAX_ENTRIES, "report count", ReportHash::read));
        if (!lostReports.isEmpty()) {
            listReports(source.serverName()).stream()
                    .filter(report -> lostReports.contains(report.computeHash()))
                    .forEach(inbox::deleteReport);
        }
        return false;
    }

    /** A small message makes this server read all invites of its sender, and can make it send them again. */
    private boolean tryAcquireScan(PullTarget peer) {
        return scanBudgets
                .computeIfAbsent(peer.serverName(), _ -> new TokenBucket(SCANS_PER_SECOND, SCAN_BURST))
                .tryAcquire(scheduler.getNow());
    }

    private void scheduleConflictPull(String sourceName, int conflictNumber, long delayMillis) {
        scheduler.scheduleAction(scheduler.getNow() + delayMillis, () -> {
            if (conflictNumbers.getOrDefault(sourceName, 0) == conflictNumber
                    && buildRequest(sourceName).entries().stream().anyMatch(entry -> entry.opposingVersion() > 0)) {
                requestPull(sourceName);
                if (CONFLICT_DELAY_FACTOR * delayMillis < MAX_CONFLICT_DELAY_MILLIS) {
                    scheduleConflictPull(sourceName, conflictNumber, CONFLICT_DELAY_FACTOR * delayMillis);
                }
            }
        });
    }

    private InviteRequest buildRequest(String sourceName) {
        return new InviteRequest(
                listReports(sourceName).stream()
                        .map(stored -> new InviteRequest.Entry(
                                stored.computeHash(),
                                stored.report().version(),
                                findOpposingVersion(stored, table.listReports(stored.getInvite())),
                                inbox.hasAccount(stored.getUserId())))
                        .toList(),
                table.getUsage(sourceName).endedCount() < InviteInbox.MAX_ENDED_COUNT);
    }

    private List<StoredReport> listReports(String sourceName) {
        return Stream.of(true, false)
                .flatMap(isPending ->
                        table.listReportsOfSource(sourceName, isPending, InviteRequest.MAX_ENTRIES / 2).stream())
                .toList();
    }

    private static int findOpposingVersion(StoredReport report, List<StoredReport> reports) {
        StoredReport latest = Collections.max(reports, StoredReport.PRECEDENCE);
        return latest.isPending() == report.isPending() ? 0 : latest.report().version();
    }

    private static byte[] encodeAnswer(List<ReportHash> lostReports) {
        return new ByteWriter().writeList(lostReports, ReportHash::write).toByteArray();
    }
}
