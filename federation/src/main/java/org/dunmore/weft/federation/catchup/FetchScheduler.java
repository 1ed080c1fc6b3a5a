package org.dunmore.weft.federation.catchup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a room takes events from a peer outside its tree (docs/dissemination.md#the-fetch-scheduler). Its waits
 * are multiples of the period of the path to that peer, {@link Peer#getPeriodMillis}.
 */
public final class FetchScheduler {
    /** A source is slow if it needs more periods than this. A lost trial takes the link for about one. */
    private static final int SLOW_PERIODS = 14;
    /** No evidence of progress delays a trial for longer, which leaves 20 s of P4's 60 s for the transfer. */
    private static final long MAX_WAIT_MILLIS = 40_000;

    private static final long MAX_STALLED_BACKOFF_MILLIS = 30_000;
    /** A gap of this size takes 4 s on 1 Mbit/s, so other links are tried before its goodput is known. */
    private static final int IMMEDIATE_TRIAL_BYTES = 500_000;
    /** A shorter path leaves slow start at once, so an early trial gains little. */
    private static final int SHORT_ROUND_TRIP_MILLIS = 25;

    /** A relay that is short of CPU pauses for this long between two packs. */
    private static final long RELAY_PAUSE_MILLIS = 3000;

    /** With a longer period, the round trip is short or the queue long, and slow start does not limit a trial. */
    private static final long MAX_FAILOVER_PERIOD_ROUND_TRIPS = 10;

    /** The least turn while a slow link is reported. A pack of 4,096 events takes this long at 200 kbit/s. */
    private static final long SLOW_LINK_TURN_MILLIS = 10_000;

    private static final int SLOW_START_PERIODS = 2;
    private static final int SATURATED_WAIT_FACTOR = 4;
    /** A report of a gap crosses a site's tree within this time. */
    private static final long REPORT_DELAY_MILLIS = 250;

    /** A bridge may be the only path, and its server has already waited for the others of its site. */
    private static final int MAX_BRIDGE_RANK = 2;

    /** What links this server to a candidate, in the order in which candidates are tried. */
    public enum Relation {
        /** The peer is not a member. */
        OFFER,
        /** One of the two has chosen the other as a neighbor. */
        NEIGHBOR,
        /** This server has chosen the peer because the tree does not reach it. */
        BRIDGE,
        /** The two are members and happen to be connected. Such pairs are numerous. */
        CONNECTED,
        /** The peer has a proven fault. It is tried only when nothing else delivers. */
        ON_PROBATION
    }

    /**
     * A peer without a stream, whose events have been missing since it announced them at {@code missingSinceMillis}.
     *
     * @param absenceStartMillis when the peer left the room's tree, or the distant past if it is present
     */
    public record Candidate(
            FetchSource source, Relation relation, int siteRank, long missingSinceMillis, long absenceStartMillis) {}

    /**
     * The state of the room.
     *
     * @param lastStallMillis when this process last resumed after a pause
     * @param lastBusyMillis when this server last lacked the CPU to store what it had received
     * @param relaysBusy whether the {@link TrialBudget} is exhausted
     * @param gapReported whether a stream or a tree neighbor claims that a large gap is on its way
     * @param sourceOverdue whether a peer that was delivering a gap has stopped responding
     * @param siteRank how many reachable members of this server's site rank above it
     * @param unusedSites the sites whose links this server may try beside its present source
     */
    public record RoomState(
            long lastStallMillis,
            long lastBusyMillis,

            boolean relaysBusy,
            boolean gapReported,
            boolean sourceOverdue,
            int siteRank,
            Set<String> unusedSites) {}

    private final Backoff slowTrials = new Backoff(SATURATED_WAIT_FACTOR * MAX_WAIT_MILLIS, 16 * MAX_WAIT_MILLIS);
    private final List<FetchSource> trials = new ArrayList<>();
    private long lastReportMillis = Scheduler.DISTANT_PAST;
    private long lastSlowReportMillis = Scheduler.DISTANT_PAST;
    private long lastGapPackMillis = Scheduler.DISTANT_PAST;
    /** When the present series of reports began. A liar's series is older than the gap, and so delays no trial. */
    private long firstReportMillis = Scheduler.DISTANT_PAST;

    private long gapPackIntervalMillis;
    private int eventBytes = GapSize.TYPICAL_EVENT_BYTES;

    public static boolean hasShortPath(Peer peer) {
        return peer.getMinRoundTripMillis() < SHORT_ROUND_TRIP_MILLIS;
    }

    /** Records a large pack with new events. */
    public void recordGapPack(long now) {
        long intervalMillis = now - lastGapPackMillis;
        gapPackIntervalMillis =
                intervalMillis < MAX_WAIT_MILLIS ? Math.max(intervalMillis, gapPackIntervalMillis / 2) : 0;
        lastGapPackMillis = now;
    }

    /** Records that a stream or a tree neighbor claims that a large gap is on its way, perhaps over a {@code slowLink}. */
    public void recordGapReport(boolean slowLink, long now) {
        lastSlowReportMillis = slowLink ? now : lastSlowReportMillis;
        firstReportMillis = now - lastReportMillis < MAX_WAIT_MILLIS ? firstReportMillis : now;
        lastReportMillis = now;
    }

    /** Returns the size of an event in the last large pack. */
    public int getEventBytes() {
        return eventBytes;
    }

    public void setEventBytes(int byteCount) {
        eventBytes = byteCount;
    }

    public boolean hasRecentGapPack(long now) {
        return now - lastGapPackMillis < MAX_WAIT_MILLIS / 2;
    }

    public long getLastGapPackMillis() {
        return lastGapPackMillis;
    }

    /** Starts the trials that are due. */
    public void startTrials(List<Candidate> candidates, RoomState room, long now) {
        trials.removeIf(source -> !source.isOnTrial());

        candidates.sort(Comparator.comparingInt((Candidate candidate) -> candidate.source.getLossCount())
                .thenComparing(Candidate::relation)
                .thenComparingInt(Candidate::siteRank)
                .thenComparingInt(candidate -> candidate.source.getPeer().getDistanceClass()));
        for (Candidate candidate : candidates) {
            FetchSource source = candidate.source;
            FetchReason reason = isInBackoff(candidate, now) ? null : findReason(candidate, room, now);
            if (reason == FetchReason.UNUSED_LINK) {
                room.unusedSites.remove(source.getPeer().getSite());
                source.startTrial(reason, now);
            } else if (reason != null && !isBlockedByTrial(source, now)) {
                source.startTrial(reason, now);
                trials.add(source);
                if (reason == FetchReason.SLOW_SOURCE && source.getPeer().isShared()) {
                    slowTrials.recordFailure(now);
                }
            }
        }
    }

    /** A lost trial proves no fault, so its backoff ends early while no other source delivers what the peer has announced. */
    private boolean isInBackoff(Candidate candidate, long now) {
        long stalledSinceMillis = Math.max(
                Math.max(candidate.missingSinceMillis, lastGapPackMillis), candidate.source.getLastLossMillis());
        return now < candidate.source.getBackoffEndMillis()
                && (candidate.relation == Relation.ON_PROBATION
                        || now - stalledSinceMillis < MAX_STALLED_BACKOFF_MILLIS);
    }

    /** One trial runs at a time, for a period or while its pack arrives. But a false claim does not delay a source with fewer losses. */
    private boolean isBlockedByTrial(FetchSource source, long now) {
        Peer peer = source.getPeer();
        return trials.stream().anyMatch(trial -> {
            boolean usesLink =
                    trial.isReceiving(now) && trial.getPeer().getSite().equals(peer.getSite());
            return trial.getLossCount() <= source.getLossCount()
                    && now - trial.getTrialStartMillis() < (usesLink ? MAX_WAIT_MILLIS / 2 : peer.getPeriodMillis());
        });
    }

    private @Nullable FetchReason findReason(Candidate candidate, RoomState room, long now) {
        FetchTarget target = candidate.source.measureTarget(now);
        if (isStalled(candidate, target, room, now)) {
            return candidate.relation == Relation.OFFER ? FetchReason.OFFER : FetchReason.STALLED_SOURCE;
        }
        if (candidate.relation == Relation.ON_PROBATION) {
            return null;
        }
        if (target != null
                && now - room.lastBusyMillis >= candidate.source.getPeer().getPeriodMillis() / 2
                && isUnusedLinkWorthTrying(candidate, target, room, now)) {
            return FetchReason.UNUSED_LINK;
        }
        return isSlow(candidate, target, room, now) ? FetchReason.SLOW_SOURCE : null;
    }

    private boolean isStalled(Candidate candidate, @Nullable FetchTarget target, RoomState room, long now) {
        Peer peer = candidate.source.getPeer();
        long periodMillis = peer.getPeriodMillis();
        boolean lastResort = candidate.relation.compareTo(Relation.CONNECTED) >= 0;
        boolean slowLink = hasSlowLink(peer, now);
        if (room.sourceOverdue
                && !slowLink
                && candidate.relation != Relation.ON_PROBATION
                && target != null
                && periodMillis <= MAX_FAILOVER_PERIOD_ROUND_TRIPS * peer.getMinRoundTripMillis()
                && !peer.isOverdue()) {
            // Slow start keeps the trial cheap until the source responds or times out.
            return true;
        }
        // If the tree still reached the peer when the reported gap began, that gap probably has the peer's events.
        boolean coveredByReport =
                slowLink && candidate.absenceStartMillis > firstReportMillis && room.siteRank > MAX_BRIDGE_RANK;
        if (!lastResort
                && !coveredByReport
                && peer.isSoleContact()
                && (!room.gapReported || candidate.source.getLossCount() == 0)) {
            return true;
        }
        long storedMillis =
                target == null ? lastGapPackMillis : Math.min(lastGapPackMillis, target.getLastProgressMillis());
        long progressMillis = candidate.relation == Relation.OFFER
                ? storedMillis
                : Math.max(storedMillis, Math.max(candidate.missingSinceMillis, room.lastBusyMillis));
        int rank = getRank(candidate, room);
        if (slowLink && now - progressMillis < getSlowLinkWaitMillis(coveredByReport ? room.siteRank : rank)) {
            return false;
        }
        long firstTurnMillis =
                progressMillis + (lastResort ? 3 : 1) * periodMillis + (room.relaysBusy ? RELAY_PAUSE_MILLIS : 0);
        double rankLog = StrictMath.log1p(rank) / StrictMath.log(2);
        if (target == null && !((lastResort || rank > MAX_BRIDGE_RANK) && now - lastReportMillis < MAX_WAIT_MILLIS)) {
            // Nobody reports a small gap, so the servers of a site take turns. Twice as many start in each.
            return now >= firstTurnMillis + (rankLog + (room.gapReported ? 1 : 0)) * periodMillis;
        }
        firstTurnMillis += peer.isOverWan() ? 0 : RELAY_PAUSE_MILLIS;
        boolean saturated = peer.isShared() && peer.isPathSaturated();
        if (!room.gapReported
                && now
                        >= Math.max(firstTurnMillis, lastReportMillis)
                                + rankLog * (saturated ? periodMillis : 2 * REPORT_DELAY_MILLIS)) {
            // The first server of the site to subscribe reports the gap to the others.
            return true;
        }
        // A relay passes on only whole packs, and one pack can fill a slow link for long.
        long turnMillis = saturated
                ? Math.max(SATURATED_WAIT_FACTOR * periodMillis, 2 * gapPackIntervalMillis)
                : Math.clamp(2 * gapPackIntervalMillis, periodMillis, SATURATED_WAIT_FACTOR * periodMillis);
        // One more server starts in each turn, since each further stream delays the first pack of all others.
        return now >= firstTurnMillis + turnMillis * ((lastResort ? 3 : 1) + rankLog)
                && now - Math.max(firstReportMillis, storedMillis)
                        >= Math.min(
                                rank * turnMillis,
                                MAX_WAIT_MILLIS / 2 + rank * (saturated ? periodMillis : REPORT_DELAY_MILLIS));
    }

    /** The report may be false, so beyond rank 2 the wait grows only by the time that another report takes. */
    private static long getSlowLinkWaitMillis(int rank) {
        return Math.min(
                (1L + rank) * SLOW_LINK_TURN_MILLIS, 3 * SLOW_LINK_TURN_MILLIS + 2L * rank * REPORT_DELAY_MILLIS);
    }

    private boolean hasSlowLink(Peer peer, long now) {
        return peer.isShared() && now - lastSlowReportMillis < SLOW_LINK_TURN_MILLIS;
    }

    private boolean isUnusedLinkWorthTrying(Candidate candidate, FetchTarget target, RoomState room, long now) {
        Peer peer = candidate.source.getPeer();
        boolean goodputKnown = now - candidate.missingSinceMillis >= peer.getPeriodMillis();
        // Sites on one local network have no links that could differ.
        return peer.isOverWan()
                && room.unusedSites.contains(peer.getSite())
                && !room.relaysBusy
                && target.estimateRemainingMillis(now) > 2 * peer.getPeriodMillis()
                && (goodputKnown
                        || (target.getMissingCount() * eventBytes >= IMMEDIATE_TRIAL_BYTES && !hasShortPath(peer)));
    }

    /** Only a trial tells a trickling source from a slow link, unless the link shows a queue. */
    private boolean isSlow(Candidate candidate, @Nullable FetchTarget target, RoomState room, long now) {
        Peer peer = candidate.source.getPeer();
        long periodMillis = peer.getPeriodMillis();
        long missingMillis = now - candidate.missingSinceMillis;
        long remainingMillis = target == null ? Scheduler.NEVER : target.estimateRemainingMillis(now);
        long turn = 1L + getRank(candidate, room);
        if (remainingMillis <= Math.min(MAX_WAIT_MILLIS, turn * SLOW_PERIODS * periodMillis)
                || (peer.isShared() && now < slowTrials.getEndMillis())) {
            return false;
        }
        if (peer.isShared() && peer.isPathSaturated()) {
            return missingMillis >= SATURATED_WAIT_FACTOR * turn * MAX_WAIT_MILLIS;
        }
        long watchMillis =
                (SLOW_START_PERIODS + turn * turn) * periodMillis + (peer.isOverWan() ? 0 : RELAY_PAUSE_MILLIS);
        if (turn > 1 && hasSlowLink(peer, now)) {
            watchMillis = Math.max(watchMillis, getSlowLinkWaitMillis(1));
        }
        return missingMillis >= turn * turn * MAX_WAIT_MILLIS
                || (target != null
                        && turn <= 2
                        && Math.min(missingMillis, now - room.lastStallMillis) >= watchMillis
                        && now - room.lastBusyMillis >= periodMillis);
    }

    private static int getRank(Candidate candidate, RoomState room) {
        int rank = candidate.source.getPeer().isShared() ? room.siteRank : 0;
        return candidate.relation == Relation.BRIDGE ? Math.min(rank, MAX_BRIDGE_RANK) : rank;
    }
}
