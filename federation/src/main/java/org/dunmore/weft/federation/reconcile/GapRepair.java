package org.dunmore.weft.federation.reconcile;

import java.util.Collection;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.jspecify.annotations.Nullable;

/** Decides when announced events are overdue, and from which one peer to fetch them. */
final class GapRepair {
    private static final int SLOT_MILLIS = 250;
    private static final int SLOT_COUNT = 64;

    /** Smaller packs are live traffic, which says nothing about a gap. */
    private static final int MIN_BULK_PACK_BYTES = 4096;

    // A transfer at these rates, in bytes a second, holds off a fetch from a far peer, a near peer, and any peer for
    // long.
    private static final int FAR_PROGRESS_RATE = 3000;
    private static final int NEAR_PROGRESS_RATE = 20_000;
    private static final int FAST_PROGRESS_RATE = 200_000;

    // The bytes may be useless, so they hold off another source for a limited time.
    private static final long MAX_DEFERRAL_MILLIS = 50_000;
    private static final long TRIAL_INTERVAL_MILLIS = 10_000;
    private static final int LAZY_SPREAD_FACTOR = 2;

    // A transfer holds off connections to other sources. A slow one may be a trickle, so it does that with pauses.
    private static final long HOLD_OFF_MILLIS = 25_000;
    private static final long HOLD_OFF_PAUSE_MILLIS = 15_000;

    private final RoomReplica replica;
    private final long[] slotNumbers = new long[SLOT_COUNT];
    private final int[] slotBytes = new int[SLOT_COUNT];

    /** Only a trial of another source tells a source that trickles from a slow link. */
    private final Backoff trials = new Backoff(TRIAL_INTERVAL_MILLIS, MAX_DEFERRAL_MILLIS);

    /** The far source on trial, and the rate at which the room received before the trial. */
    private @Nullable RoomLink trialLink;

    private long rateBeforeTrial;
    private long lastUselessTrialMillis = Scheduler.DISTANT_PAST;

    private long transferStartMillis;
    private long transferBytes;
    private int lastPackLength;
    private long lastChunkMillis = Scheduler.DISTANT_PAST;
    private long lastBulkMillis = Scheduler.DISTANT_PAST;

    GapRepair(RoomReplica replica) {
        this.replica = replica;
    }

    void recordChunk(PackChunk chunk, long now) {
        if (chunk.packLength() >= MIN_BULK_PACK_BYTES
                && (chunk.backlogCount() > 0 || chunk.packLength() > PackChunk.MAX_BYTES)) {
            long number = now / SLOT_MILLIS;
            int slot = (int) (number % SLOT_COUNT);
            slotBytes[slot] = (slotNumbers[slot] == number ? slotBytes[slot] : 0) + chunk.bytes().length;
            slotNumbers[slot] = number;
            if (now - lastChunkMillis > HOLD_OFF_PAUSE_MILLIS) {
                transferStartMillis = now;
                transferBytes = 0;
            }
            transferBytes += chunk.bytes().length;
            lastPackLength = chunk.packLength();
            lastChunkMillis = now;
            if ((now - transferStartMillis) % (HOLD_OFF_MILLIS + HOLD_OFF_PAUSE_MILLIS) < HOLD_OFF_MILLIS
                    || getBulkRate(HOLD_OFF_PAUSE_MILLIS, now) >= FAST_PROGRESS_RATE / 2) {
                lastBulkMillis = now;
            }
        }
    }

    long getLastBulkMillis() {
        return lastBulkMillis;
    }

    /** Grafts or resynchronizes links whose announcements are overdue, and returns when to call again. */
    long update(Collection<RoomLink> links, long now) {
        long nextMillis = Scheduler.NEVER;
        RoomLink best = null;
        endUselessTrial(now);
        for (RoomLink link : links) {
            Connection connection = link.getConnection();
            if (connection == null) {
                continue;
            }
            long delay = replica.getRights().isJoined(link.getPeer().getName())
                    ? replica.getDissemination().getRepairDelayMillis(link) * (1000 + link.jitterPermille / 2) / 1000
                            + replica.getDissemination().getRepairSpreadMillis(link) * link.jitterPermille / 1000
                    : 0;
            long missingSince = link.announcedTips.getMissingSinceMillis(now - delay, connection);
            long dueMillis = Math.max(missingSince + delay, link.getBudget().getSuspendedUntil());
            nextMillis = Math.min(nextMillis, Math.max(dueMillis, now + RoomReplica.BUSY_INTERVAL_MILLIS));
            if (now < dueMillis) {
                continue;
            }
            if (link.getInbound() != null) {
                checkOwnStream(link, missingSince, now);
            } else if (!link.isGrafted()
                    && !link.isEager()
                    && !isDeferred(link, now - getDeferralStartMillis(link, missingSince), now)
                    && (best == null || isPreferred(link, best))) {
                best = link;
            }
        }
        if (best != null && makeWay(links, now)) {
            if (isProgressing(best, now)) {
                trials.recordFailure(now);
                trialLink = best.getPeer().hasShortRoundTrip() ? null : best;
                rateBeforeTrial = getBulkRate(TRIAL_INTERVAL_MILLIS, now);
            }
            best.graft(now);
        }
        return nextMillis;
    }

    /** If a second source does not raise the rate, the link is the limit, and the two only share it. */
    private void endUselessTrial(long now) {
        RoomLink link = trialLink;
        if (link != null && now - link.lastGraftMillis >= getStallMillis(link)) {
            trialLink = null;
            if (link.isGrafted() && 2 * getBulkRate(getStallMillis(link), now) < 3 * rateBeforeTrial) {
                lastUselessTrialMillis = now;
                link.restartStream();
            }
        }
    }

    private void checkOwnStream(RoomLink link, long missingSince, long now) {
        link.extendGraft(now);
        if (now - Math.max(missingSince, link.getIdleSinceMillis()) > 2 * getStallMillis(link)) {
            link.resynchronize("announced events that it did not deliver");
            if (link.isSuspended()) {
                link.announcedTips.clear();
            }
        }
    }

    /**
     * A transfer over a slow link may outlast {@link #MAX_DEFERRAL_MILLIS}, and all servers of a site then have overdue
     * tips. A trial by one of them serves all, so they spread theirs: by the room's size, or less with a lazy link.
     */
    private long getDeferralStartMillis(RoomLink link, long missingSince) {
        if (link.getPeer().hasShortRoundTrip()) {
            return missingSince;
        }
        // Only new events take a transfer beyond one progress credit.
        int lazyFactor = transferBytes > RoomBudget.PROGRESS_CREDIT_BYTES ? LAZY_SPREAD_FACTOR : 0;
        long spreadMillis = MAX_DEFERRAL_MILLIS
                * (link.getMode() == LinkMode.NONE ? replica.getMembers().size() : lazyFactor);
        return Math.max(Math.max(missingSince, link.lastGraftMillis), lastUselessTrialMillis)
                + spreadMillis * link.jitterPermille / 1000;
    }

    private boolean isDeferred(RoomLink link, long missingMillis, long now) {
        if (missingMillis >= MAX_DEFERRAL_MILLIS) {
            return false;
        }
        if (replica.hasQueuedPacks() || getBulkRate(getStallMillis(link), now) >= FAST_PROGRESS_RATE) {
            return true;
        }
        return isProgressing(link, now) && (!link.getPeer().hasShortRoundTrip() || now < trials.getEndMillis());
    }

    private boolean isProgressing(RoomLink link, long now) {
        // A trial slows a long transfer for seconds. If that counted as a stall, every server would add its own stream.
        long transferMillis = lastChunkMillis - transferStartMillis;
        long pauseMillis = transferMillis > SLOT_COUNT * SLOT_MILLIS ? HOLD_OFF_PAUSE_MILLIS : 0;
        // A relay passes on only whole packs, and one that its source cannot divide may take many seconds.
        long packMillis = transferBytes == 0 ? 0 : transferMillis * lastPackLength / transferBytes;
        return (!link.getPeer().hasShortRoundTrip() && now - lastChunkMillis < Math.max(pauseMillis, 2 * packMillis))
                || getBulkRate(getStallMillis(link), now)
                        >= (link.getPeer().isFar() ? FAR_PROGRESS_RATE : NEAR_PROGRESS_RATE);
    }

    /** Ends a graft that has had its time to catch up, and returns false if one is still entitled to it. */
    private boolean makeWay(Collection<RoomLink> links, long now) {
        for (RoomLink link : links) {
            Connection connection = link.getConnection();
            if (connection != null && link.isEager()) {
                connection.checkAlive(RoomReplica.BUSY_INTERVAL_MILLIS);
            }
            InboundStream stream = link.getInbound();
            if (link.isGrafted() && (stream == null || !stream.isCaughtUp())) {
                if (now - link.lastGraftMillis < getStallMillis(link)
                        || isDeferred(link, now - link.lastGraftMillis, now)
                        || (now - link.lastGraftMillis < TRIAL_INTERVAL_MILLIS && isProgressing(link, now))) {
                    return false;
                }
                link.restartStream();
            }
        }
        return true;
    }

    /** Prefers the link that has waited longest for a turn, so that a false claim delays the others only once. */
    private static boolean isPreferred(RoomLink link, RoomLink other) {
        return link.lastGraftMillis != other.lastGraftMillis
                ? link.lastGraftMillis < other.lastGraftMillis
                : link.getPeer().getDistanceClass() < other.getPeer().getDistanceClass();
    }

    private static long getStallMillis(RoomLink link) {
        return (link.getPeer().isFar() ? 3000 : 1500) + 6L * link.getPeer().getRoundTripMillis();
    }

    private long getBulkRate(long windowMillis, long now) {
        int slotCount = (int) Math.min(SLOT_COUNT, windowMillis / SLOT_MILLIS);
        long bytes = 0;
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            bytes += now / SLOT_MILLIS - slotNumbers[slot] < slotCount ? slotBytes[slot] : 0;
        }
        return bytes * 1000 / ((long) slotCount * SLOT_MILLIS);
    }
}
