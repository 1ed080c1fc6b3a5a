package org.dunmore.weft.federation.serverlog;

import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Decides when one replica gets its next batch of chunks. After a split those are mostly the tails of rooms, whose events are
 * crossing the same link as a gap, so they yield to gaps. Rows never wait for this class.
 */
final class ChunkPacer {
    /** The gaps of a heal are known within this time of the first contact. */
    private static final long GAP_DISCOVERY_MILLIS = 5000;

    /** A transfer of gaps has pauses of up to this length. */
    private static final long GAP_PAUSE_MILLIS = 15_000;

    /** The minimum share of chunks that a replica at this site holds, so that no peer can stop them with an endless gap. */
    private static final long COPIED_INTERVAL_MILLIS = 300_000;

    /** For this long after a heal, a queue on the link counts as a gap. Later it may be permanent. */
    private static final long FOREIGN_GAP_MILLIS = 600_000;

    // Chunks that have no such copy use the link for a fifth of the time. Without a gap, all use it for half of the
    // time.
    private static final int PAUSE_FACTOR = 4;
    private static final long MAX_PAUSE_MILLIS = 30_000;

    private final Scheduler scheduler;
    private final Peer peer;
    private long yieldEndMillis = Scheduler.DISTANT_PAST;
    private long waitStartMillis = Scheduler.NEVER;
    private long responseMillis = Scheduler.DISTANT_PAST;
    private long writeDurationMillis;
    private long refusalEndMillis = Scheduler.DISTANT_PAST;

    ChunkPacer(Scheduler scheduler, Peer peer) {
        this.scheduler = scheduler;
        this.peer = peer;
    }

    /** Records that a gap is using the link to the peer. */
    void recordGap() {
        yieldEndMillis = scheduler.getNow() + GAP_PAUSE_MILLIS;
    }

    /** Returns whether the gap of another server of this site may be using the link. It pings ahead of the next write. */
    private boolean checkForeignGap() {
        Connection connection = peer.getConnection();
        if (connection == null || scheduler.getNow() - peer.getRecoveredMillis() > FOREIGN_GAP_MILLIS) {
            return false;
        }
        connection.measureQueueDelay();
        return peer.isPathSaturated();
    }

    /** Returns the earliest time for chunks that are waiting. {@code hasSiteCopy} says that a replica at this site takes them. */
    long computeAvailableMillis(boolean hasSiteCopy) {
        waitStartMillis = Math.min(waitStartMillis, scheduler.getNow());
        if (!peer.isShared()) {
            return refusalEndMillis;
        }
        if (checkForeignGap()) {
            recordGap();
        }
        long endMillis = Math.max(yieldEndMillis, peer.getRecoveredMillis() + GAP_DISCOVERY_MILLIS);
        long shareMillis = hasSiteCopy ? waitStartMillis + COPIED_INTERVAL_MILLIS : getPauseEndMillis(PAUSE_FACTOR);
        return Math.max(Math.max(refusalEndMillis, getPauseEndMillis(1)), Math.min(endMillis, shareMillis));
    }

    private long getPauseEndMillis(int factor) {
        return responseMillis + Math.min(MAX_PAUSE_MILLIS, factor * writeDurationMillis);
    }

    /** Records the response to a write of chunks that was sent at {@code sentMillis}. */
    void recordWrite(long sentMillis) {
        waitStartMillis = Scheduler.NEVER;
        responseMillis = scheduler.getNow();
        writeDurationMillis = responseMillis - sentMillis;
    }

    /** Records that the peer has had no space for chunks. */
    void recordRefusal(long pauseMillis) {
        refusalEndMillis = scheduler.getNow() + pauseMillis;
    }
}
