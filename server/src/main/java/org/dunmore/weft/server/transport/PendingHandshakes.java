package org.dunmore.weft.server.transport;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Bounds the number, the age and the rate of inbound connections that have not completed TLS. */
final class PendingHandshakes {
    static final int MAX_COUNT = 512;

    /** Servers behind one NAT share an address, so this is well above 1. */
    static final int MAX_COUNT_PER_ADDRESS = 64;

    /** For each sweep interval. A handshake takes about 3 ms, so one address gets at most 8% of the event loop. */
    static final int MAX_STARTS_PER_ADDRESS = 128;

    /** A proxy that terminates TCP can connect one and a half round trips of up to 30 s before TLS completes. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(50);

    private static final int SWEEP_SECONDS = 5;

    /** In order of arrival. */
    private final Map<PeerConnection, Arrival> arrivals = new LinkedHashMap<>();

    private final Map<InetAddress, Integer> countsByAddress = new HashMap<>();

    private final Map<InetAddress, Integer> recentStartsByAddress = new HashMap<>();

    PendingHandshakes(EventLoop eventLoop) {
        var _ = eventLoop.scheduleWithFixedDelay(this::runSweep, SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
    }

    /** At a limit it aborts the oldest connection, not the new one: idle sockets then cannot lock out real peers. */
    void addConnection(PeerConnection connection) {
        InetAddress address = ((InetSocketAddress) connection.getChannel().remoteAddress()).getAddress();
        if (countsByAddress.getOrDefault(address, 0) >= MAX_COUNT_PER_ADDRESS) {
            abortOldestIf(arrival -> arrival.address().equals(address));
        } else if (arrivals.size() >= MAX_COUNT) {
            abortOldestIf(_ -> true);
        }
        arrivals.put(connection, new Arrival(address, System.nanoTime()));
        countsByAddress.merge(address, 1, Integer::sum);
    }

    /** Counts a start of TLS on {@code connection}, and returns false if its address has exceeded its rate. */
    boolean admitStart(PeerConnection connection) {
        Arrival arrival = arrivals.get(connection);
        return arrival != null
                && recentStartsByAddress.merge(arrival.address(), 1, Integer::sum) <= MAX_STARTS_PER_ADDRESS;
    }

    void removeConnection(PeerConnection connection) {
        Arrival arrival = arrivals.remove(connection);
        if (arrival != null) {
            countsByAddress.computeIfPresent(arrival.address(), (_, count) -> count == 1 ? null : count - 1);
        }
    }

    private void runSweep() {
        recentStartsByAddress.clear();
        long nowNanos = System.nanoTime();
        boolean aborted = true;
        while (aborted) {
            aborted = abortOldestIf(arrival -> nowNanos - arrival.timeNanos() > TIMEOUT_NANOS);
        }
    }

    private boolean abortOldestIf(Predicate<Arrival> condition) {
        for (Map.Entry<PeerConnection, Arrival> entry : arrivals.entrySet()) {
            if (condition.test(entry.getValue())) {
                PeerConnection connection = entry.getKey();
                removeConnection(connection);
                connection.abortConnection();
                return true;
            }
        }
        return false;
    }

    private record Arrival(InetAddress address, long timeNanos) {}
}
