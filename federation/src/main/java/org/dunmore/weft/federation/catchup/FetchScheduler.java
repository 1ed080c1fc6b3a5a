package org.dunmore.weft.federation.catchup;

import java.util.List;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.catchup.FetchPolicy.Relation;
import org.dunmore.weft.federation.catchup.FetchPolicy.Report;
import org.dunmore.weft.federation.catchup.FetchPolicy.Situation;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Measures the progress of one room's gap, and starts the fetches that the {@link FetchPolicy} finds due. */
public final class FetchScheduler {
    /** A relay that is short of CPU pauses for this long between two packs. */
    private static final long RELAY_PAUSE_MILLIS = 3000;

    private static final int MAX_BYPASS_ROUND_TRIP_MILLIS = 20;

    /**
     * A peer without a stream, whose events have been missing since it announced them at {@code missingSinceMillis}.
     *
     * @param atCamp whether the peer is at another site of few servers, which divide a thin uplink among many receivers
     * @param onCampLink see {@link Situation#onCampLink}
     * @param rank see {@link Situation#rank}
     * @param onlyPath whether no other source can be expected to deliver them
     * @param unusedLink whether the room expects a gap from other sites, and not over the link from this peer
     */
    public record Candidate(
            FetchSource source,
            Relation relation,
            boolean atCamp,
            boolean onCampLink,
            int rank,
            long missingSinceMillis,
            boolean onlyPath,
            boolean unusedLink) {}

    private final StoredBacklog.RoomAccount backlogAccount;
    private @Nullable FetchSource lastStartedSource;
    private long lastGapPackMillis = Scheduler.DISTANT_PAST;
    private final Backoff slowFetchBackoff =
            new Backoff(FetchPolicy.SLOW_LINK_TURN_MILLIS, FetchPolicy.MAX_BUSY_WAIT_MILLIS);
    private @Nullable ReportedGap reportedGap;
    private long lastReportMillis = Scheduler.DISTANT_PAST;
    private long lastSlowReportMillis = Scheduler.DISTANT_PAST;
    private long importIdleSinceMillis = Scheduler.DISTANT_PAST;
    private long lastLinkBusyMillis = Scheduler.DISTANT_PAST;
    private long packIntervalMillis;
    private int eventBytes = GapSize.TYPICAL_EVENT_BYTES;

    /** {@code storedBacklog} is shared by all rooms of the server. */
    public FetchScheduler(StoredBacklog storedBacklog) {
        backlogAccount = storedBacklog.new RoomAccount();
    }

    /** Records a stored pack of {@code byteCount} that may have preceded the gaps of other rooms. */
    public void recordBacklogPack(int byteCount, long now) {
        backlogAccount.recordPack(byteCount, now);
    }

    /** Records a large pack with new events. */
    public void recordGapPack(long now) {
        packIntervalMillis = hasRecentGapPack(now) ? Math.max(now - lastGapPackMillis, packIntervalMillis / 2) : 0;
        lastGapPackMillis = now;
    }

    /** Records that a stream or a tree neighbor claims that {@code pendingCount} events are on their way, perhaps over a {@code slowLink}. */
    public void recordGapReport(int roomLength, int pendingCount, boolean slowLink, long now) {
        if (reportedGap == null || now - lastReportMillis >= FetchPolicy.MAX_WAIT_MILLIS) {
            reportedGap = new ReportedGap(roomLength, now);
            backlogAccount.startWait();
        }
        reportedGap.recordProgress(roomLength, pendingCount, now);
        lastSlowReportMillis = slowLink ? now : lastSlowReportMillis;
        lastReportMillis = now;
    }

    /** Returns the size of an event in the last large pack. */
    public int getEventBytes() {
        return eventBytes;
    }

    /** A pack can have less than one byte for each event, and callers divide by {@link #getEventBytes}. */
    public void setEventBytes(int byteCount) {
        eventBytes = Math.max(1, byteCount);
    }

    public boolean hasRecentGapPack(long now) {
        return now - lastGapPackMillis < FetchPolicy.MAX_WAIT_MILLIS;
    }

    public long getLastGapPackMillis() {
        return lastGapPackMillis;
    }

    /**
     * Starts a fetch from the first of {@code candidates} that is due.
     *
     * @param lastBusyMillis when this server last lacked the CPU or the disk to store what it had received
     * @param lastSpuriousFetchMillis when the tree last overtook a fetch on a LAN
     */
    public void startFetch(List<Candidate> candidates, long lastBusyMillis, long lastSpuriousFetchMillis, long now) {
        importIdleSinceMillis = Math.max(importIdleSinceMillis, lastBusyMillis);
        for (Candidate candidate : candidates) {
            FetchReason reason = isInBackoff(candidate, now)
                    ? null
                    : findReason(candidate, lastBusyMillis, lastSpuriousFetchMillis, now);
            if (reason == FetchReason.UNUSED_LINK || (reason != null && !awaitsLastFetch(candidate, now))) {
                candidate.source.startFetch(reason, now);
                lastStartedSource = candidate.source;
                if (reason == FetchReason.SLOW_SOURCE
                        && candidate.source.getPeer().isShared()) {
                    slowFetchBackoff.recordFailure(now);
                }
                return;
            }
        }
    }

    /** A failed fetch proves no fault, so its backoff ends early while no other source delivers what the peer has announced. */
    private boolean isInBackoff(Candidate candidate, long now) {
        long stalledSinceMillis = Math.max(
                Math.max(candidate.missingSinceMillis, lastGapPackMillis), candidate.source.getLastFailureMillis());
        return now < candidate.source.getBackoffEndMillis()
                && (candidate.relation == Relation.ON_PROBATION
                        || now - stalledSinceMillis < FetchPolicy.MAX_WAIT_MILLIS);
    }

    /** A fetch has a period for its first pack, or longer while that arrives. But it delays no source with fewer failures. */
    private boolean awaitsLastFetch(Candidate candidate, long now) {
        FetchSource source = candidate.source;
        FetchSource last = lastStartedSource;
        if (last == null || !last.isUnconfirmed() || last.getFailureCount() > source.getFailureCount()) {
            return false;
        }
        Peer peer = source.getPeer();
        boolean usesLink = last.isReceiving(now) && last.getPeer().getSite().equals(peer.getSite());
        long waitMillis = now - last.getStartMillis();
        if (usesLink && candidate.onCampLink && source.checkLinkBusy(now)) {
            // All candidates are due together, and each further copy would slow those that have begun.
            return waitMillis < FetchPolicy.MAX_BUSY_WAIT_MILLIS;
        }
        return waitMillis
                < (usesLink && !source.hasTarget() ? FetchPolicy.MAX_WAIT_MILLIS / 2 : peer.getPeriodMillis());
    }

    private @Nullable FetchReason findReason(
            Candidate candidate, long lastBusyMillis, long lastSpuriousFetchMillis, long now) {
        Peer peer = candidate.source.getPeer();
        FetchTarget target = candidate.source.measureTarget(now);
        long remainingMillis = target == null ? Scheduler.NEVER : target.estimateRemainingMillis(now);
        // A peer states its chain lengths only to a neighbor, and not again after a reconnection.
        GapEstimate estimate = target != null || getReport(peer, now) == Report.NONE ? target : reportedGap;
        if (estimate != null
                && candidate.unusedLink
                && FetchPolicy.isLinkWorthAdding(
                        estimate.getMissingCount() * eventBytes,
                        estimate.estimateRemainingMillis(now),
                        now - candidate.missingSinceMillis,
                        peer.getPeriodMillis())) {
            return FetchReason.UNUSED_LINK;
        }
        Situation situation = new Situation(
                candidate.relation,
                getReport(peer, now),
                candidate.rank,
                target != null
                        || (estimate != null
                                && peer.isShared()
                                && estimate.getMissingCount() * eventBytes >= GapSize.LARGE_BYTES
                                && estimate.estimateRemainingMillis(now) > FetchPolicy.MAX_WAIT_MILLIS),
                candidate.source.checkLinkBusy(now),
                candidate.onCampLink,
                peer.getPeriodMillis(),
                hasRecentGapPack(now) ? packIntervalMillis : 0);
        lastLinkBusyMillis = situation.linkBusy() ? now : lastLinkBusyMillis;
        boolean largeGap = target != null || (peer.isShared() && now - lastReportMillis < FetchPolicy.MAX_WAIT_MILLIS);
        boolean relayMayPause =
                !peer.isOverWan() && (largeGap || now - lastSpuriousFetchMillis < FetchPolicy.MAX_WAIT_MILLIS);
        // The turn of a slow link is longer than a relay's pause.
        long endMillis = now - (relayMayPause && situation.report() != Report.SLOW_LINK ? RELAY_PAUSE_MILLIS : 0);
        long storedMillis =
                target == null ? lastGapPackMillis : Math.min(lastGapPackMillis, target.getLastProgressMillis());
        long queuedMillis = Math.max(lastBusyMillis, getQueuedUntilMillis(candidate, target, situation.report()));
        long progressMillis = candidate.relation == Relation.OFFER
                ? storedMillis
                : Math.max(storedMillis, Math.max(candidate.missingSinceMillis, queuedMillis));
        if ((candidate.onlyPath && situation.report() != Report.SLOW_LINK)
                || endMillis - progressMillis >= FetchPolicy.getStallTimeoutMillis(situation)) {
            return candidate.relation == Relation.OFFER ? FetchReason.OFFER : FetchReason.STALLED_SOURCE;
        }
        if (target != null && isRelayLagging(candidate, target, situation, now)) {
            return FetchReason.SLOW_SOURCE;
        }
        // On a busy link a gap is slow for as long as others precede it.
        long slowSinceMillis =
                Math.max(candidate.missingSinceMillis, situation.linkBusy() ? queuedMillis : Scheduler.DISTANT_PAST);
        return endMillis - slowSinceMillis >= FetchPolicy.getSlowTimeoutMillis(situation, remainingMillis)
                        && now - queuedMillis >= peer.getPeriodMillis()
                        && (!peer.isShared() || now >= slowFetchBackoff.getEndMillis())
                ? FetchReason.SLOW_SOURCE
                : null;
    }

    /**
     * Returns until when the gaps of other rooms, which share the link and the CPU, explain the wait of a reported gap. A neighbor is
     * the path around a false report, so its own statement gives the gap's size. A peer that is only connected states none.
     */
    private long getQueuedUntilMillis(Candidate candidate, @Nullable FetchTarget target, Report report) {
        if (report == Report.NONE) {
            return Scheduler.DISTANT_PAST;
        }
        GapEstimate estimate = target == null && candidate.relation == Relation.CONNECTED ? reportedGap : target;
        return backlogAccount.getQueuedUntilMillis(
                estimate == null ? 0 : estimate.getMissingCount() * eventBytes, candidate.missingSinceMillis);
    }

    /**
     * A relay that has delivered nothing counts as stalled instead, and between sites so does one without a pack in the last period.
     * A paused relay lets the link's queue drain, so idle time starts after {@code lastLinkBusyMillis}. On a long path, pings do not
     * show a full link.
     */
    private boolean isRelayLagging(Candidate candidate, FetchTarget target, Situation situation, long now) {
        Peer peer = candidate.source.getPeer();
        long idleSinceMillis = Math.max(importIdleSinceMillis, lastLinkBusyMillis);
        return reportedGap != null
                && hasRecentGapPack(now)
                && (!peer.isShared() || now - lastGapPackMillis < peer.getPeriodMillis())
                && peer.getMinRoundTripMillis() < MAX_BYPASS_ROUND_TRIP_MILLIS
                && !candidate.atCamp
                && !hasShortQueue(peer)
                && (!peer.isShared() || now >= slowFetchBackoff.getEndMillis())
                && target.getMissingCount() * eventBytes >= 4L * GapSize.LARGE_BYTES
                && FetchPolicy.isRelayLagging(
                        situation,
                        reportedGap.estimateMillis(target.getMissingCount(), now),
                        now - Math.max(idleSinceMillis, candidate.missingSinceMillis));
    }

    /** A gap can fill a short link with a queue that is under the 20 ms from which a path counts as saturated. */
    private static boolean hasShortQueue(Peer peer) {
        Connection connection = peer.getConnection();
        return connection != null
                && peer.isShared()
                && peer.isOverWan()
                && 2 * connection.getExpectedRoundTripMillis() > 3L * peer.getMinRoundTripMillis();
    }

    /** A report outlasts its end by a period, because a change of the source interrupts it. */
    private Report getReport(Peer peer, long now) {
        if (peer.isShared() && now - lastSlowReportMillis < peer.getPeriodMillis()) {
            return Report.SLOW_LINK;
        }
        return now - lastReportMillis < peer.getPeriodMillis() ? Report.GAP : Report.NONE;
    }
}
