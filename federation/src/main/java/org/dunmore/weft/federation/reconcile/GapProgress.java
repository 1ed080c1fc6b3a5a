package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;

/** The evidence that a large gap of one room is on its way, as seen from a link that could fetch it too. */
final class GapProgress {
    // A transfer at these rates, in bytes a second, holds off a fetch from a far peer and from a near peer.
    private static final int FAR_PROGRESS_RATE = 3000;
    private static final int NEAR_PROGRESS_RATE = 20_000;

    private static final long NEAR_STALL_MILLIS = 1500;
    private static final long FAR_STALL_MILLIS = 3000;
    private static final long STALL_ROUND_TRIPS = 6;

    /** A neighbor's reported backlog holds off a costly source for this many stall times without a chunk. */
    private static final int BACKLOG_STALL_FACTOR = 3;

    private final RoomReplica replica;
    private final TransferMeter serverTransfer;
    private final TransferMeter transfer = new TransferMeter();
    private long lastBacklogMillis = Scheduler.DISTANT_PAST;
    private long lastGapPackMillis = Scheduler.DISTANT_PAST;

    GapProgress(RoomReplica replica, TransferMeter serverTransfer) {
        this.replica = replica;
        this.serverTransfer = serverTransfer;
    }

    TransferMeter getTransfer() {
        return transfer;
    }

    void sampleBacklog(long now) {
        if (replica.getBacklogCount(null) > 0) {
            lastBacklogMillis = now;
        }
    }

    /** Returns whether reports or bytes suggest a large gap, of which no pack has arrived for {@code silenceMillis}. */
    boolean isUnproven(RoomLink link, long silenceMillis, long now) {
        return now - lastGapPackMillis >= silenceMillis && (isBacklogRecent(link, now) || isProgressing(link, now));
    }

    /** Records a stored pack. A large one that is mostly new shows that a claimed gap exists. */
    void recordImport(int byteCount, boolean useful) {
        if (byteCount >= TransferMeter.MIN_BULK_PACK_BYTES && useful) {
            lastGapPackMillis = replica.getNow();
        }
    }

    /**
     * Returns how long to wait for the next pack of a gap that is on its way through the tree. Lazy links within a
     * site do not wait, and those to a site nearby only briefly, so that a false report delays little.
     */
    long getBacklogWaitMillis(RoomLink link, long now) {
        if (!isBacklogRecent(link, now)) {
            return 0;
        }
        if (isCostly(link)) {
            return BACKLOG_STALL_FACTOR * getCongestedStallMillis(link);
        }
        return link.getPeer().isShared() ? getStallMillis(link) : 0;
    }

    /** A report lapses while its source retransmits, so it counts for a stall time more. */
    boolean isBacklogRecent(RoomLink link, long now) {
        return now - lastBacklogMillis < getCongestedStallMillis(link);
    }

    /** Rooms that catch up together share this server's CPU and that of its neighbors, so their rates count together. */
    boolean isImportingFast(RoomLink link, long now) {
        return replica.hasQueuedPacks()
                || transfer.isFast(now)
                || (serverTransfer.isFast(now) && yieldsToServerLoad(link, now));
    }

    /** A cheap graft in a room without a backlog does not wait for a busy server. */
    boolean yieldsToServerLoad(RoomLink link, long now) {
        return isCostly(link) || isBacklogRecent(link, now);
    }

    boolean isProgressing(RoomLink link, long now) {
        return (!link.getPeer().hasShortRoundTrip() && transfer.isInUsualPause(now))
                || now - transfer.getLastChunkMillis() < getBacklogWaitMillis(link, now)
                || transfer.getRate(getStallMillis(link), now)
                        >= (link.getPeer().isShared() ? FAR_PROGRESS_RATE : NEAR_PROGRESS_RATE);
    }

    /** Returns whether a needless fetch would take a scarce link, or be one of many: last-resort links are numerous. */
    static boolean isCostly(RoomLink link) {
        return link.getMode() == LinkMode.NONE || !link.getPeer().hasShortRoundTrip();
    }

    static long getCongestedStallMillis(RoomLink link) {
        Connection connection = link.getConnection();
        return getStallMillis(link) + (connection == null ? 0 : connection.getCongestionMillis());
    }

    static long getStallMillis(RoomLink link) {
        return (link.getPeer().isShared() ? FAR_STALL_MILLIS : NEAR_STALL_MILLIS)
                + STALL_ROUND_TRIPS * link.getPeer().getRoundTripMillis();
    }
}
