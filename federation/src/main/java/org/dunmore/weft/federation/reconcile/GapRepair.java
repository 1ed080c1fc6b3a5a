package org.dunmore.weft.federation.reconcile;

import java.util.Collection;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when announced events are overdue, and from which one peer to fetch them. */
final class GapRepair {
    private static final Logger LOG = LoggerFactory.getLogger(GapRepair.class);

    private static final long MAX_CONGESTION_DELAY_MILLIS = 4000;
    private static final long SMALL_GAP_POLL_MILLIS = 1000;

    private final RoomReplica replica;
    private final GapProgress progress;
    private final SourceTrials trials;

    GapRepair(RoomReplica replica, Scheduler scheduler, GapProgress progress) {
        this.replica = replica;
        this.progress = progress;
        trials = new SourceTrials(replica, scheduler, progress);
    }

    /** Grafts or resynchronizes links whose announcements are overdue, and returns when to call again. */
    long repairGaps(Collection<RoomLink> links, long now) {
        long nextMillis = Scheduler.NEVER;
        long loadDelay = replica.getLoadBudgets().getGraftDelayMillis(now);
        RoomLink best = null;
        trials.endUselessTrial(now);
        progress.sampleBacklog(now);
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
            if (missingSince != Scheduler.NEVER && progress.isUnproven(link, SmallGapCheck.MIN_DELAY_MILLIS, now)) {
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
                    && now - dueMillis >= progress.getBacklogWaitMillis(link, now)
                    && trials.mayGraft(link, connection, missingSince, now)
                    && (best == null || isPreferred(link, best))) {
                best = link;
            }
        }
        if (best != null && endExpiredGrafts(links, now)) {
            LOG.debug(
                    "Grafting {} from {} in mode {}",
                    replica.getRoom().getId(),
                    best.getPeer().getName(),
                    best.getMode());
            trials.recordGraft(best, now);
            best.getSubscription().startGraft(now);
        }
        return nextMillis;
    }

    /** Without a large gap, a needless graft costs little, and the wait would recur at each hostile relay. */
    private long getCongestionDelayMillis(RoomLink link, Connection connection, long now) {
        long delay = 2 * connection.getCongestionMillis();
        return progress.isBacklogRecent(link, now) ? delay : Math.min(delay, MAX_CONGESTION_DELAY_MILLIS);
    }

    private void checkOwnStream(RoomLink link, long missingSince, long now) {
        link.getSubscription().extendGraft(now);
        if (now - Math.max(missingSince, link.getSubscription().getIdleSinceMillis())
                > 2 * GapProgress.getCongestedStallMillis(link)) {
            link.getSubscription().resynchronizeStream("announced events that it did not deliver");
            if (link.isSuspended()) {
                link.announcedTips.clear();
            }
        }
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
                if (!trials.isGraftExpired(link, now)) {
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
}
