package org.dunmore.weft.server.transport;

import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TCP segment sizes for addresses whose path drops large packets without an ICMP error (journal/field-faults.md). By
 * default Linux repeats such a packet forever. Only a dial can set the size, and it then applies in both directions.
 */
final class SegmentLimits {
    static final int UNLIMITED = 0;

    /** Fits IPv6's least MTU of 1,280. */
    static final int FIRST_LIMIT_BYTES = 1200;

    /** Fits an IPv4 MTU of 576. */
    static final int LAST_LIMIT_BYTES = 536;

    /** A cut can stall one connection in the same way. */
    private static final int MIN_STALL_COUNT = 2;

    private static final long LIFETIME_MICROS = TimeUnit.MINUTES.toMicros(10);
    private static final int MAX_ADDRESS_COUNT = 4096;
    private static final Logger LOG = LoggerFactory.getLogger(SegmentLimits.class);

    private record Entry(int limitBytes, int stallCount, long changedMicros) {}

    private static final Entry ABSENT = new Entry(UNLIMITED, 0, 0);

    private final LongSupplier clockMicros;
    private final SequencedMap<InetAddress, Entry> entries = new LinkedHashMap<>();

    SegmentLimits(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
    }

    /** Returns the largest segment for a new connection with {@code address}, or {@link #UNLIMITED}. */
    int getLimitBytes(InetAddress address) {
        return findEntry(address).limitBytes;
    }

    /** Records that a connection with segments of {@code segmentBytes} has ended before its first full one was acknowledged. */
    void recordStall(InetAddress address, int segmentBytes) {
        Entry entry = findEntry(address);
        if (entry.stallCount + 1 < MIN_STALL_COUNT) {
            putEntry(address, entry.limitBytes, entry.stallCount + 1);
        } else if (segmentBytes > LAST_LIMIT_BYTES) {
            lowerLimit(address, segmentBytes > FIRST_LIMIT_BYTES ? FIRST_LIMIT_BYTES : LAST_LIMIT_BYTES);
        }
    }

    /** Records that a connection has ended on which a full segment was acknowledged. */
    void recordDelivery(InetAddress address) {
        entries.computeIfPresent(address, (_, entry) -> new Entry(entry.limitBytes, 0, entry.changedMicros));
    }

    void lowerLimit(InetAddress address, int limitBytes) {
        LOG.info(
                "Limiting TCP segments to {} bytes for {}: larger packets were lost, so the path may have a small MTU and drop ICMP",
                limitBytes,
                address.getHostAddress());
        putEntry(address, limitBytes, 0);
    }

    private Entry findEntry(InetAddress address) {
        Entry entry = entries.get(address);
        return entry == null || clockMicros.getAsLong() - entry.changedMicros >= LIFETIME_MICROS ? ABSENT : entry;
    }

    private void putEntry(InetAddress address, int limitBytes, int stallCount) {
        entries.putLast(address, new Entry(limitBytes, stallCount, clockMicros.getAsLong()));
        if (entries.size() > MAX_ADDRESS_COUNT) {
            entries.pollFirstEntry();
        }
    }
}
