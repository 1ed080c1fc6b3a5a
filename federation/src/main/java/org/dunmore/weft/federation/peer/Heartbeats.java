package org.dunmore.weft.federation.peer;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/** Chooses the connections to ping and those to close as idle (docs/internals/connections.md#heartbeats). */
final class Heartbeats {
    // A heartbeat is about 200 bytes. One in two seconds from each side is 1.6 kbit/s; if metered, 55 bit/s.
    static final long INTERVAL_MILLIS = 2000;
    static final long METERED_INTERVAL_MILLIS = 30_000;

    /** Exceeds the renewal of a directory link. A site's top server has many, and would get half of each neighbor's pings. */
    private static final long ROOMLESS_LAN_SILENCE_MILLIS = 30_000;

    private static final long WAN_SILENCE_MILLIS = 15_000;
    private static final int SILENT_BATCH_INTERVAL_COUNT = 9;
    private static final long METERED_SILENCE_MILLIS = 300_000;
    private static final long MAX_SILENCE_BEHIND_NAT_MILLIS = 45_000;

    private static final long ROUTE_CHECK_INTERVAL_MILLIS = 30_000;
    private static final double PING_ROUNDS_PER_SECOND = 0.1;

    private static final long IDLE_TIMEOUT_MILLIS = 120_000;
    private static final long LAN_IDLE_TIMEOUT_MILLIS = 40_000;

    private static final int MANY_CONNECTIONS_COUNT = 32;
    private static final int MIN_CONNECTION_COUNT = 2;

    private final Scheduler scheduler;
    private final NodeSettings settings;
    private final SiteMap sites;
    private final Collection<Connection> connections;
    private final TokenBucket overdueRounds = new TokenBucket(PING_ROUNDS_PER_SECOND, 1);
    private final TokenBucket failureRounds = new TokenBucket(PING_ROUNDS_PER_SECOND, 1);
    private long lastManyConnectionsMillis = Scheduler.DISTANT_PAST;

    /** {@code connections} is a view of the open connections. */
    Heartbeats(NodeContext context, SiteMap sites, Collection<Connection> connections) {
        scheduler = context.scheduler();
        settings = context.settings();
        this.sites = sites;
        this.connections = connections;
    }

    /** A server with many connections closes every unused one that is cheap to open again, not only the excess. */
    void closeIdleConnections() {
        long now = scheduler.getNow();
        if (connections.size() > MANY_CONNECTIONS_COUNT) {
            lastManyConnectionsMillis = now;
        }
        boolean hasMany = now - lastManyConnectionsMillis < IDLE_TIMEOUT_MILLIS;
        for (Connection connection : List.copyOf(connections)) {
            long timeoutMillis = hasMany && isCheapToReopen(connection.getPeer(), settings.metered())
                    ? LAN_IDLE_TIMEOUT_MILLIS
                    : IDLE_TIMEOUT_MILLIS;
            if (connections.size() > MIN_CONNECTION_COUNT
                    && connection.retainingRoomIds.isEmpty()
                    && now - connection.lastUsedMillis > timeoutMillis) {
                connection.close(false, "unused for " + timeoutMillis + " ms");
            }
        }
    }

    /** Returns how often a connection to {@code peer} must be used so that its other end does not close it as idle. */
    static long getRenewalMillis(Peer peer, boolean selfMetered) {
        return (isCheapToReopen(peer, selfMetered) ? LAN_IDLE_TIMEOUT_MILLIS : IDLE_TIMEOUT_MILLIS) * 2 / 3;
    }

    private static boolean isCheapToReopen(Peer peer, boolean selfMetered) {
        return !peer.isOverWan() && !peer.isMetered() && !selfMetered;
    }

    /** Pings the connection that has been silent for longest, among those that have exceeded their permitted silence. */
    void sendHeartbeat() {
        long now = scheduler.getNow();
        connections.stream()
                .filter(connection -> settings.metered()
                        || now - connection.liveness.getLastHeardMillis() >= getSilenceMillis(connection.getPeer()))
                .min(Comparator.comparingLong(connection -> connection.liveness.getLastHeardMillis()))
                .ifPresent(connection -> connection.checkAlive(INTERVAL_MILLIS));
    }

    /** Pings one busy connection, which gets no heartbeats, in order to notice a change of its route. */
    void checkRoute() {
        long now = scheduler.getNow();
        connections.stream()
                .filter(connection -> isUnmetered(connection) && connection.wasHeardSince(now - INTERVAL_MILLIS))
                .filter(connection -> {
                    Peer peer = connection.getPeer();
                    long intervalMillis =
                            peer.path.isRouteInDoubt() ? 2 * INTERVAL_MILLIS : ROUTE_CHECK_INTERVAL_MILLIS;
                    long sampleMillis = Math.max(connection.openedMillis, connection.liveness.getLastPingMillis());
                    return now - sampleMillis >= intervalMillis * sites.getShareFactor(peer);
                })
                .min(Comparator.comparingLong(connection -> connection.liveness.getLastPingMillis()))
                .ifPresent(Connection::measureQueueDelay);
    }

    /** A split cuts many connections at once, and a silent one would otherwise look alive. */
    void handleFailure() {
        if (settings.metered() && settings.isBehindNat()) {
            // No peer can replace a lost connection, and heartbeats would find only one in each interval.
            connections.forEach(connection -> connection.checkAlive(METERED_INTERVAL_MILLIS));
        } else {
            pingConnections(failureRounds, _ -> true, INTERVAL_MILLIS / 2);
        }
    }

    void handleOverdueLanPeer() {
        pingConnections(overdueRounds, peer -> !peer.isOverWan(), 0);
    }

    /** A relayed connection that waits for credit or for the socket sends its relay nothing that needs a response. */
    void handleLateRelayedPeer() {
        connections.stream()
                .filter(Connection::hasCircuits)
                .forEach(connection -> connection.checkAlive(INTERVAL_MILLIS / 2));
    }

    private void pingConnections(TokenBucket rounds, Predicate<Peer> filter, long silenceMillis) {
        if (rounds.tryAcquire(scheduler.getNow())) {
            connections.stream()
                    .filter(connection -> isUnmetered(connection) && filter.test(connection.getPeer()))
                    .forEach(connection -> connection.checkAlive(silenceMillis));
        }
    }

    private boolean isUnmetered(Connection connection) {
        return !settings.metered() && !connection.getPeer().isMetered();
    }

    private double getSilenceMillis(Peer peer) {
        Connection connection = peer.getConnection();
        boolean servesRoom = connection == null || !connection.retainingRoomIds.isEmpty() || settings.isBehindNat();
        double lanMillis = servesRoom ? 0 : ROOMLESS_LAN_SILENCE_MILLIS;
        double unmeteredMillis = peer.isOverWan() ? WAN_SILENCE_MILLIS * sites.getShareFactor(peer) : lanMillis;
        unmeteredMillis += connection == null ? 0 : SILENT_BATCH_INTERVAL_COUNT * connection.getBatchIntervalMillis();
        double millis = peer.isMetered() ? METERED_SILENCE_MILLIS : unmeteredMillis;
        // A peer that has lost the connection cannot dial a server behind NAT directly, which must notice that itself.
        return settings.isBehindNat() ? Math.min(millis, MAX_SILENCE_BEHIND_NAT_MILLIS) : millis;
    }
}
