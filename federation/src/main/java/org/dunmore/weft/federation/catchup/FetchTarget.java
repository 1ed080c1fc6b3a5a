package org.dunmore.weft.federation.catchup;

import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.RateMeter;
import org.dunmore.weft.federation.wire.Message.ChainLength;

/**
 * The events that a peer claims to hold, and how fast this server stores them from any source. Garbage, duplicates and
 * events that the peer lacks are no progress.
 */
public final class FetchTarget implements GapEstimate {
    private final Room room;
    private final RateMeter goodput;
    private List<ChainLength> chainLengths;
    private int measuredLength;
    private long missingCount;
    private long lastProgressMillis;

    FetchTarget(Room room, List<ChainLength> chainLengths, long now) {
        this.room = room;
        this.chainLengths = chainLengths;
        goodput = new RateMeter(now);
        missingCount = countMissingEvents();
        lastProgressMillis = now;
    }

    /** Replaces the claim, and keeps the progress that {@link #measureProgress} has counted. */
    void replaceChainLengths(List<ChainLength> newLengths) {
        chainLengths = newLengths;
        missingCount = countMissingEvents();
    }

    void measureProgress(long windowMillis, long now) {
        long formerCount = missingCount;
        if (measuredLength != room.getLength()) {
            missingCount = countMissingEvents();
        }
        if (missingCount < formerCount) {
            goodput.addCount(formerCount - missingCount, windowMillis, now);
            lastProgressMillis = now;
        }
    }

    @Override
    public long getMissingCount() {
        return missingCount;
    }

    long getLastProgressMillis() {
        return lastProgressMillis;
    }

    long getGoodput(long now) {
        return goodput.getRatePerSecond(now);
    }

    @Override
    public long estimateRemainingMillis(long now) {
        return missingCount * 1000 / Math.max(1, goodput.getRatePerSecond(now));
    }

    private long countMissingEvents() {
        measuredLength = room.getLength();
        return ChainVector.fromRoom(room).countMissing(chainLengths);
    }
}
