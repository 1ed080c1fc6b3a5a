package org.dunmore.weft.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Measures the events that this host's servers confirmed in rooms that a cut divided. Thread-safe. */
public final class GapMeter {
    private static final int ZSTD_LEVEL = 3;

    /** Twice the window of zstd level 3, so that compressing in blocks costs under 1%. */
    private static final int BLOCK_BYTES = 4 << 20;

    /**
     * The events of one split.
     *
     * @param liveEventCount the events confirmed in the straddling rooms while they were not divided
     * @param straddlingRoomCount the rooms that were divided at some time
     * @param origins the part of the missing events that each server confirmed
     */
    public record Gap(
            long missingEventCount,
            long bodyBytes,
            long compressedBodyBytes,
            long liveEventCount,
            int straddlingRoomCount,
            List<Origin> origins) {
        private static final int COPY_BYTES_PER_EVENT = 18;
        private static final double PERMITTED_COPIES = 1.25;
        private static final int PERMITTED_BYTES_PER_ROOM = 5000;
        private static final int PERMITTED_BYTES_PER_LIVE_EVENT = 500;

        /** Returns the limit on the size of one copy. */
        public long getCopyBytes() {
            return compressedBodyBytes + COPY_BYTES_PER_EVENT * missingEventCount;
        }

        /** Returns the part of {@link #getCopyBytes} that did not originate on {@code servers}. All text compresses alike. */
        public double getCopyBytesFromOutside(Set<Integer> servers) {
            double compressionRatio = (double) compressedBodyBytes / Math.max(1, bodyBytes);
            return origins.stream()
                    .filter(origin -> !servers.contains(origin.server))
                    .mapToDouble(
                            origin -> compressionRatio * origin.bodyBytes + COPY_BYTES_PER_EVENT * origin.eventCount)
                    .sum();
        }

        /** Returns the limit on the bytes over a healed link. */
        public double getPermittedBytes() {
            return PERMITTED_COPIES * getCopyBytes()
                    + PERMITTED_BYTES_PER_ROOM * straddlingRoomCount
                    + PERMITTED_BYTES_PER_LIVE_EVENT * liveEventCount;
        }
    }

    /** One server's part of a gap. {@code bodyBytes} is before compression. */
    public record Origin(int server, long eventCount, long bodyBytes) {
        private Origin addEvents(Origin other) {
            return new Origin(server, eventCount + other.eventCount, bodyBytes + other.bodyBytes);
        }
    }

    private final Population population;
    private final Map<Integer, Origin> origins = new TreeMap<>();
    private final ByteArrayOutputStream block = new ByteArrayOutputStream();
    private final BitSet dividedRooms = new BitSet();
    private final BitSet straddlingRooms = new BitSet();
    private long missingEventCount;
    private long bodyBytes;
    private long compressedBodyBytes;
    private long liveEventCount;

    public GapMeter(Population population) {
        this.population = population;
    }

    public synchronized void changeTopology(Topology topology) {
        for (Population.Room room : population.rooms()) {
            dividedRooms.set(room.index(), topology.findGroups(room.servers()).size() > 1);
        }
        straddlingRooms.or(dividedRooms);
    }

    public synchronized void recordEvent(int room, int server, String body) {
        if (dividedRooms.get(room)) {
            missingEventCount++;
            byte[] line = (body + "\n").getBytes(UTF_8);
            block.writeBytes(line);
            origins.merge(server, new Origin(server, 1, line.length), Origin::addEvents);
        } else if (straddlingRooms.get(room)) {
            liveEventCount++;
        }
    }

    /** Compresses the buffered bodies if they fill a block. Separate from recording, to stay off the event loops. */
    void compressFullBlock() {
        compressBlock(BLOCK_BYTES);
    }

    /** Returns the gap since the last reset. Resets the meter unless a room is still divided. */
    public Gap takeGap() {
        compressBlock(1);
        synchronized (this) {
            Gap gap = new Gap(
                    missingEventCount,
                    bodyBytes,
                    compressedBodyBytes,
                    liveEventCount,
                    straddlingRooms.cardinality(),
                    List.copyOf(origins.values()));
            if (dividedRooms.isEmpty()) {
                missingEventCount = bodyBytes = compressedBodyBytes = liveEventCount = 0;
                straddlingRooms.clear();
                origins.clear();
            }
            return gap;
        }
    }

    private void compressBlock(int minimumBytes) {
        byte[] bodies;
        synchronized (this) {
            if (block.size() < minimumBytes) {
                return;
            }
            bodies = block.toByteArray();
            block.reset();
        }
        int compressedBytes = Zstd.compress(bodies, ZSTD_LEVEL).length;
        synchronized (this) {
            bodyBytes += bodies.length;
            compressedBodyBytes += compressedBytes;
        }
    }
}
