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

    /** A black hole stalls the next connection too, as soon as it repeats the data. */
    private static final long MAX_STALL_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(60);

    private static final long LIFETIME_MICROS = TimeUnit.MINUTES.toMicros(10);
    private static final int MAX_ENTRY_COUNT = 4096;
    private static final Logger LOG = LoggerFactory.getLogger(SegmentLimits.class);

    private record Limit(int segmentBytes, long startMicros) {}

    private final LongSupplier clockMicros;
    private final SequencedMap<InetAddress, Limit> limitsByAddress = new LinkedHashMap<>();
    private final SequencedMap<String, Long> stallMicrosByPeer = new LinkedHashMap<>();
    private final SequencedMap<String, InetAddress> uninformedPeers = new LinkedHashMap<>();

    SegmentLimits(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
    }

    /** Returns the largest segment for a new connection with {@code address}, or {@link #UNLIMITED}. */
    int getLimitBytes(InetAddress address) {
        Limit limit = limitsByAddress.get(address);
        return limit == null || clockMicros.getAsLong() - limit.startMicros >= LIFETIME_MICROS
                ? UNLIMITED
                : limit.segmentBytes;
    }

    /**
     * Records that a connection with segments of {@code segmentBytes} has ended while TCP repeated its largest one. A cut
     * can do that once, so it counts only if the connection was opened after the same peer's last stall.
     */
    void recordStall(String peerName, InetAddress address, int segmentBytes, long openedMicros) {
        long nowMicros = clockMicros.getAsLong();
        Long formerMicros = stallMicrosByPeer.remove(peerName);
        if (formerMicros == null
                || openedMicros < formerMicros
                || nowMicros - formerMicros > MAX_STALL_INTERVAL_MICROS) {
            putEntry(stallMicrosByPeer, peerName, nowMicros);
        } else if (segmentBytes > LAST_LIMIT_BYTES) {
            lowerLimit(address, segmentBytes > FIRST_LIMIT_BYTES ? FIRST_LIMIT_BYTES : LAST_LIMIT_BYTES);
            putEntry(uninformedPeers, peerName, address);
        }
    }

    /**
     * Returns the limit with which {@code peerName} should dial again, or {@link #UNLIMITED}. That costs a handshake, so only
     * the peer whose stalls have set the limit gets it, once.
     */
    int takeRequestedLimit(String peerName, InetAddress address) {
        return uninformedPeers.remove(peerName, address) ? getLimitBytes(address) : UNLIMITED;
    }

    /** Records that a connection has ended on which a full segment was acknowledged. */
    void recordDelivery(String peerName) {
        stallMicrosByPeer.remove(peerName);
    }

    void lowerLimit(InetAddress address, int limitBytes) {
        LOG.info(
                "Limiting TCP segments to {} bytes for {}: larger packets were lost, so the path may have a small MTU and drop ICMP",
                limitBytes,
                address.getHostAddress());
        putEntry(limitsByAddress, address, new Limit(limitBytes, clockMicros.getAsLong()));
    }

    private static <K, V> void putEntry(SequencedMap<K, V> map, K key, V value) {
        map.putLast(key, value);
        if (map.size() > MAX_ENTRY_COUNT) {
            map.pollFirstEntry();
        }
    }
}
