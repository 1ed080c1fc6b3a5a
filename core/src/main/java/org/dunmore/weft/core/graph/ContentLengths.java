package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * The mean content length of a room's latest events, from running totals. Reading their rows would load the room's open
 * segment, and the segments of thousands of rooms do not fit in the cache.
 */
public final class ContentLengths {
    private static final int BLOCK_EVENT_COUNT = 16;
    private static final int BLOCK_COUNT = 64;

    // The rows that represent all events from before the start of this process.
    private static final int SAMPLE_COUNT = 4;
    private static final int SAMPLE_STRIDE = 15;

    private final EventLog log;
    private final int initialLength;

    /** A ring with the value of {@link #totalBytes} at the start of each block. Only differences count, so it may overflow. */
    private int[] blockTotals = IntArrays.EMPTY_ARRAY;

    private int totalBytes;
    private int initialMeanLength = -1;

    ContentLengths(EventLog log) {
        this.log = log;
        initialLength = log.getLength();
    }

    /** Returns about the mean content length of the last {@code eventCount} events of {@code room}, or of its last 1,000. */
    public static int estimateMeanLength(Room room, int eventCount) {
        return room.getLog().contentLengths.estimateMeanLength(eventCount);
    }

    void recordEvent(int position, int contentLength) {
        if (position % BLOCK_EVENT_COUNT == 0) {
            int index = position / BLOCK_EVENT_COUNT % BLOCK_COUNT;
            blockTotals = IntArrays.grow(blockTotals, index + 1);
            blockTotals[index] = totalBytes;
        }
        totalBytes += contentLength;
    }

    private int estimateMeanLength(int eventCount) {
        int length = log.getLength();
        if (length == 0) {
            return 0;
        }
        int lastBlock = (length - 1) / BLOCK_EVENT_COUNT;
        int nearestBlock = (length - eventCount + BLOCK_EVENT_COUNT / 2) / BLOCK_EVENT_COUNT;
        int block = Math.clamp(nearestBlock, Math.max(0, lastBlock + 1 - BLOCK_COUNT), lastBlock);
        int startPosition = block * BLOCK_EVENT_COUNT;
        int byteCount = startPosition >= initialLength
                ? totalBytes - blockTotals[block % BLOCK_COUNT]
                : totalBytes + (initialLength - startPosition) * getInitialMeanLength();
        return byteCount / (length - startPosition);
    }

    private int getInitialMeanLength() {
        if (initialMeanLength < 0) {
            int byteCount = 0;
            for (int index = 0; index < SAMPLE_COUNT; index++) {
                byteCount += log.getEvent(Math.max(0, initialLength - 1 - index * SAMPLE_STRIDE))
                        .getLocalPackedBody()
                        .getContentLength();
            }
            initialMeanLength = byteCount / SAMPLE_COUNT;
        }
        return initialMeanLength;
    }
}
