package org.dunmore.weft.federation.reconcile;

import java.util.Collection;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when announced events are overdue, and from which one peer to fetch them. */
final class GapRepair {
    private static final Logger LOG = LoggerFactory.getLogger(GapRepair.class);

    // A transfer at these rates, in bytes a second, holds off a fetch from a far peer and from a near peer.
    private static final int FAR_PROGRESS_RATE = 3000;
    private static final int NEAR_PROGRESS_RATE = 20_000;

    private static final long MAX_CONGESTION_DELAY_MILLIS = 4000;
    private static final long NEAR_STALL_MILLIS = 1500;
    private static final long FAR_STALL_MILLIS = 3000;
    private static final long STALL_ROUND_TRIPS = 6;

    // The bytes may be useless, so they hold off another source for a limited time.
    private static final long MAX_DEFERRAL_MILLIS = 50_000;
    private static final long TRIAL_INTERVAL_MILLIS = 10_000;
    private static final long SMALL_GAP_POLL_MILLIS = 1000;
    private static final int LAZY_SPREAD_FACTOR = 2;
    /** A trial puts about 48 KB on the link, so it waits this many times the link's congestion delay longer. */
    private static final int CONGESTED_TRIAL_FACTOR = 40;
    /** A neighbor's reported backlog holds off a costly source for this many stall times without a chunk. */
    private static final int BACKLOG_STALL_FACTOR = 3;

    private final RoomReplica replica;
    private final Scheduler scheduler;
    private final TransferMeter serverTransfer;
    private final TransferMeter transfer = new TransferMeter();
    /** Only a trial of another source tells a source that trickles from a slow link. */
    private final Backoff trials = new Backoff(TRIAL_INTERVAL_MILLIS, MAX_DEFERRAL_MILLIS);

    /** The source on trial, and how the room received before the trial. */
    private @Nullable RoomLink trialLink;

    private long rateBeforeTrial;
    private boolean fastBeforeTrial;
    private long lastBacklogMillis = Scheduler.DISTANT_PAST;
    private long lastGapPackMillis = Scheduler.DISTANT_PAST;
    private long lastUselessTrialMillis = Scheduler.DISTANT_PAST;

    GapRepair(RoomReplica replica, Scheduler scheduler, TransferMeter serverTransfer) {
        this.scheduler = scheduler;
        this.serverTransfer = serverTransfer;
        this.replica = replica;
    }

    void recordChunk(PackChunk chunk, long now) {
        transfer.recordChunk(chunk, now);
    }

    /** Records a stored pack. A large one that is mostly new shows that a claimed gap exists. */
    void recordImport(int byteCount, int eventCount, int newCount) {
        if (byteCount >= TransferMeter.MIN_BULK_PACK_BYTES && 2 * newCount >= eventCount) {
            lastGapPackMillis = scheduler.getNow();
        }
    }

    long getLastBulkMillis() {
        return transfer.getLastHoldOffMillis();
    }

    /** Grafts or resynchronizes links whose announcements are overdue, and returns when to call again. */
    long repairGaps(Collection<RoomLink> links, long now) {
        long nextMillis = Scheduler.NEVER;
        long loadDelay = replica.getLoadBudgets().getGraftDelayMillis(now);
        RoomLink best = null;
        endUselessTrial(now);
        if (replica.getBacklogCount(null) > 0) {
            lastBacklogMillis = now;
        }
        for (RoomLink link : links) {
            Connection connection = link.getConnection();
            if (connection == null) {
                continue;
            }
            long delay = replica.isMember(link.getPeer().getName())
                    ? replica.getDissemination().getRepairDelayMillis(link)
                            + getCongestionDelayMillis(link, connection, now)
                            + loadDelay
                    : 0;
            long missingSince = link.announcedTips.getMissingSinceMillis(
                    now, Math.min(delay, SmallGapCheck.MIN_DELAY_MILLIS), connection);
            if (missingSince != Scheduler.NEVER
                    && now - lastGapPackMillis >= SmallGapCheck.MIN_DELAY_MILLIS
                    && (isBacklogRecent(link, now) || isProgressing(link, now))) {
                link.smallGapCheck.requestHeads(connection, missingSince, now);
                nextMillis = Math.min(nextMillis, now + SMALL_GAP_POLL_MILLIS);
            }
            long dueMillis = Math.max(missingSince + delay, link.getBudget().getSuspendedUntil());
            nextMillis = Math.min(nextMillis, Math.max(dueMillis, now + RoomReplica.BUSY_INTERVAL_MILLIS));
            if (now < dueMillis) {
                continue;
            }
            if (link.getSubscription().getInbound() != null) {
                checkOwnStream(link, missingSince, now);
            } else if (!link.getSubscription().isGrafted()
                    && !link.isEager()
                    && now - dueMillis >= getBacklogWaitMillis(link, now)
                    && !isDeferred(link, now - getDeferralStartMillis(link, connection, missingSince), now)
                    && (best == null || isPreferred(link, best))) {
                best = link;
            }
        }
        if (best != null && endExpiredGrafts(links, now)) {
            graftLink(best, now);
        }
        return nextMillis;
    }

    /** Without a large gap, a needless graft costs little, and the wait would recur at each hostile relay. */
    private long getCongestionDelayMillis(RoomLink link, Connection connection, long now) {
        long delay = 2 * connection.getCongestionMillis();
        return isBacklogRecent(link, now) ? delay : Math.min(delay, MAX_CONGESTION_DELAY_MILLIS);
    }

    private void graftLink(RoomLink link, long now) {
        long rate = transfer.getRate(TRIAL_INTERVAL_MILLIS, now);
        LOG.debug(
                "Grafting {} from {} in mode {}, while {} bytes a second arrive",
                replica.getRoom().getId(),
                link.getPeer().getName(),
                link.getMode(),
                rate);
        fastBeforeTrial = isImportingFast(link, now);
        if (fastBeforeTrial || isProgressing(link, now)) {
            trials.recordFailure(now);
            if (fastBeforeTrial) {
                lastUselessTrialMillis = now;
            }
            trialLink = link.getPeer().hasShortRoundTrip() && !fastBeforeTrial ? null : link;
            rateBeforeTrial = Math.max(rate, transfer.getMeanRate());
        }
        link.getSubscription().startGraft(now);
    }

    /**
     * If a second source is not faster than the first was alone, the two only share the link. Beside a fast source, a
     * trial only fetches what that one may be withholding.
     */
    private void endUselessTrial(long now) {
        RoomLink link = trialLink;
        if (link != null && now - link.getSubscription().lastGraftMillis >= getStallMillis(link)) {
            trialLink = null;
            InboundStream stream = link.getSubscription().getInbound();
            long rate = stream == null ? 0 : stream.getReceivedBytes() * 1000 / getStallMillis(link);
            if (link.getSubscription().isGrafted() && (fastBeforeTrial || rate <= rateBeforeTrial)) {
                lastUselessTrialMillis = now;
                link.getSubscription().restartStream();
            }
        }
    }

    private void checkOwnStream(RoomLink link, long missingSince, long now) {
        link.getSubscription().extendGraft(now);
        if (now - Math.max(missingSince, link.getSubscription().getIdleSinceMillis())
                > 2 * getCongestedStallMillis(link)) {
            link.getSubscription().resynchronizeStream("announced events that it did not deliver");
            if (link.isSuspended()) {
                link.announcedTips.clear();
            }
        }
    }

    /**
     * Returns how long to wait for the next pack of a gap that is on its way through the tree. Lazy links within a
     * site do not wait, and those to a site nearby only briefly, so that a false report delays little.
     */
    private long getBacklogWaitMillis(RoomLink link, long now) {
        if (!isBacklogRecent(link, now)) {
            return 0;
        }
        if (isCostly(link)) {
            return BACKLOG_STALL_FACTOR * getCongestedStallMillis(link);
        }
        return link.getPeer().isFar() ? getStallMillis(link) : 0;
    }

    /** A report lapses while its source retransmits, so it counts for a stall time more. */
    private boolean isBacklogRecent(RoomLink link, long now) {
        return now - lastBacklogMillis < getCongestedStallMillis(link);
    }

    /**
     * A transfer over a slow link may outlast {@link #MAX_DEFERRAL_MILLIS}, and all servers of a site then have overdue
     * tips. A trial by one of them serves all, so they spread theirs: by the room's size, or less with a lazy link.
     */
    private long getDeferralStartMillis(RoomLink link, Connection connection, long missingSince) {
        if (link.getPeer().hasShortRoundTrip()) {
            return Math.max(missingSince, lastUselessTrialMillis);
        }
        // Only new events take a transfer beyond one progress credit.
        int lazyFactor = transfer.getTransferBytes() > RoomBudget.PROGRESS_CREDIT_BYTES ? LAZY_SPREAD_FACTOR : 0;
        long spreadMillis = MAX_DEFERRAL_MILLIS
                * (link.getMode() == LinkMode.NONE ? replica.getMembers().size() : lazyFactor);
        return Math.max(Math.max(missingSince, link.getSubscription().lastGraftMillis), lastUselessTrialMillis)
                + (long) (spreadMillis * link.getJitter())
                + CONGESTED_TRIAL_FACTOR * connection.getCongestionMillis();
    }

    private boolean isDeferred(RoomLink link, long missingMillis, long now) {
        if (missingMillis >= MAX_DEFERRAL_MILLIS) {
            return false;
        }
        // A stall of this process looks like a stall of its source.
        boolean stalled = scheduler.hasStalledSince(now - getStallMillis(link));
        if (isImportingFast(link, now) || (stalled && yieldsToServerLoad(link, now))) {
            return true;
        }
        return isProgressing(link, now) && (isCostly(link) || now < trials.getEndMillis());
    }

    /** Rooms that catch up together share this server's CPU and that of its neighbors, so their rates count together. */
    private boolean isImportingFast(RoomLink link, long now) {
        return replica.hasQueuedPacks()
                || transfer.isFast(now)
                || (serverTransfer.isFast(now) && yieldsToServerLoad(link, now));
    }

    /** A cheap graft in a room without a backlog does not wait for a busy server. */
    private boolean yieldsToServerLoad(RoomLink link, long now) {
        return isCostly(link) || isBacklogRecent(link, now);
    }

    private boolean isProgressing(RoomLink link, long now) {
        return (!link.getPeer().hasShortRoundTrip() && transfer.isInUsualPause(now))
                || now - transfer.getLastChunkMillis() < getBacklogWaitMillis(link, now)
                || transfer.getRate(getStallMillis(link), now)
                        >= (link.getPeer().isFar() ? FAR_PROGRESS_RATE : NEAR_PROGRESS_RATE);
    }

    /** Ends a graft that has had its time to catch up, and returns false if one is still entitled to it. */
    private boolean endExpiredGrafts(Collection<RoomLink> links, long now) {
        for (RoomLink link : links) {
            Connection connection = link.getConnection();
            if (connection != null && link.isEager()) {
                connection.checkAlive(RoomReplica.BUSY_INTERVAL_MILLIS);
            }
            InboundStream stream = link.getSubscription().getInbound();
            if (link.getSubscription().isGrafted() && (stream == null || !stream.isCaughtUp())) {
                if (now - link.getSubscription().lastGraftMillis < getStallMillis(link)
                        || isDeferred(link, now - link.getSubscription().lastGraftMillis, now)
                        || (now - link.getSubscription().lastGraftMillis < TRIAL_INTERVAL_MILLIS
                                && isProgressing(link, now))) {
                    return false;
                }
                link.getSubscription().restartStream();
            }
        }
        return true;
    }

    /** Prefers the link that has waited longest for a turn, so that a false claim delays the others only once. */
    private static boolean isPreferred(RoomLink link, RoomLink other) {
        return link.getSubscription().lastGraftMillis != other.getSubscription().lastGraftMillis
                ? link.getSubscription().lastGraftMillis < other.getSubscription().lastGraftMillis
                : link.getPeer().getDistanceClass() < other.getPeer().getDistanceClass();
    }

    /** Returns whether a needless fetch would take a scarce link, or be one of many: last-resort links are numerous. */
    private static boolean isCostly(RoomLink link) {
        return link.getMode() == LinkMode.NONE || !link.getPeer().hasShortRoundTrip();
    }

    private static long getCongestedStallMillis(RoomLink link) {
        Connection connection = link.getConnection();
        return getStallMillis(link) + (connection == null ? 0 : connection.getCongestionMillis());
    }

    private static long getStallMillis(RoomLink link) {
        return (link.getPeer().isFar() ? FAR_STALL_MILLIS : NEAR_STALL_MILLIS)
                + STALL_ROUND_TRIPS * link.getPeer().getRoundTripMillis();
    }
}
