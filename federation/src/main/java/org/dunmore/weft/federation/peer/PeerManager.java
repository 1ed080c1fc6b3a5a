package org.dunmore.weft.federation.peer;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.admission.FairQueue;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.Message.DirectorySummary;
import org.dunmore.weft.federation.wire.Message.Hello;
import org.dunmore.weft.federation.wire.Message.Ping;
import org.dunmore.weft.federation.wire.Message.Pong;
import org.dunmore.weft.federation.wire.Message.Unknown;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections of one node: at most one for each peer, kept alive, and served fairly. */
public final class PeerManager {
    private static final Logger LOG = LoggerFactory.getLogger(PeerManager.class);

    /** The cost of a message that needs no look-up. */
    private static final int MESSAGE_COST = 10;

    private static final int CONNECTION_COST = 20_000;
    private static final long SLICE_BUDGET = 2000;
    private static final long FORWARD_DELAY_MILLIS = 200;

    /** Closing resets a connection and discards its unread messages, so the refused server gets this time to read. */
    private static final long REFUSAL_DELAY_MILLIS = 200;

    // A heartbeat is about 200 bytes. One in two seconds from each side is 1.6 kbit/s; if metered, 55 bit/s.
    private static final long HEARTBEAT_INTERVAL_MILLIS = 2000;
    private static final long METERED_HEARTBEAT_INTERVAL_MILLIS = 30_000;
    private static final long METERED_SILENCE_MILLIS = 300_000;
    private static final long MAX_SILENCE_BEHIND_NAT_MILLIS = 45_000;

    private static final long IDLE_TIMEOUT_MILLIS = 120_000;
    /** Longer than the 30 s in which a room renews the use of its links. */
    private static final long SHORT_IDLE_TIMEOUT_MILLIS = 40_000;

    private static final int MANY_CONNECTIONS_COUNT = 32;
    private static final double LINK_SHARE_SERVER_COUNT = 32;
    private static final long FAR_SILENCE_MILLIS = 15_000;
    private static final int MIN_CONNECTION_COUNT = 2;
    private static final long RECONNECTION_MILLIS = 20_000;
    private static final long MAX_BULK_PAUSE_MILLIS = 12_000;
    private static final long CONGESTION_SAMPLE_MILLIS = 100;
    private static final double PING_ROUNDS_PER_SECOND = 0.1;

    /** Receives what concerns rooms and requests. */
    public interface Listener {
        void onConnected(Connection connection);

        void onDisconnected(Connection connection);

        /** Reports a change in a peer's reachability, distance or descriptor. */
        void onPeerChanged(Peer peer);

        /** Returns when part of a large gap last arrived in any room. */
        long getLastBulkMillis();

        /** Takes a message of a stream as soon as it is read, and returns whether it was one. */
        boolean onStreamMessage(Connection connection, Message message);

        /** Handles any other message in the peer's turn, and returns the cost. */
        long onMessage(Connection connection, Message message);
    }

    private final NodeContext context;
    private final Scheduler scheduler;
    private final Listener listener;
    private final Directory directory;
    private final SiteMap sites;
    private final RefusedConnections refusedConnections;
    private final Dialer dialer;
    private final SeedDialer seedDialer;
    private final Long2ObjectLinkedOpenHashMap<Connection> connections = new Long2ObjectLinkedOpenHashMap<>();
    private final FairQueue inboundQueue = new FairQueue();
    private final FairQueue outboundQueue = new FairQueue();
    private final List<byte[]> recordsToForward = new ArrayList<>();
    private final TokenBucket overduePings = new TokenBucket(PING_ROUNDS_PER_SECOND, 1);
    private final TokenBucket failurePings = new TokenBucket(PING_ROUNDS_PER_SECOND, 1);
    private final Alarm forwardAlarm;
    private final Alarm heartbeatAlarm;
    private long lastConnectionId;
    private long lastRecoveryMillis = Scheduler.DISTANT_PAST;
    private long congestionMeasuredMillis = Scheduler.DISTANT_PAST;
    private long maxCongestionMillis;
    private long secondCongestionMillis;
    private boolean storageAvailable = true;

    public PeerManager(NodeContext context, Listener listener) {
        this.context = context;
        this.listener = listener;
        scheduler = context.scheduler();
        directory = new Directory(context, new DirectoryListener());
        sites = new SiteMap(context.getServerName());
        refusedConnections = new RefusedConnections(scheduler);
        dialer = new Dialer(context, this);
        seedDialer = new SeedDialer(context, this);
        forwardAlarm = new Alarm(scheduler, this::forwardRecords);
        heartbeatAlarm = new Alarm(scheduler, this::sendHeartbeat);
        heartbeatAlarm.wakeAfter(HEARTBEAT_INTERVAL_MILLIS);
    }

    /** Publishes this server's descriptor. Call it once the listener can take calls. */
    public void publishDescriptor() {
        directory.publishOwnDescriptor();
    }

    public Directory getDirectory() {
        return directory;
    }

    public SiteMap getSites() {
        return sites;
    }

    public Dialer getDialer() {
        return dialer;
    }

    public List<Connection> getConnections() {
        return List.copyOf(connections.values());
    }

    public void handleDialed(long connectionId, int roundTripMillis) {
        dialer.handleDialed(connectionId, roundTripMillis);
        seedDialer.handleDialed(connectionId, roundTripMillis);
    }

    public void handleSecured(long connectionId, ServerCertificate certificate) {
        Peer expectedPeer = dialer.handleSecured(connectionId);
        int seedRoundTrip = seedDialer.handleSecured(connectionId);
        if (expectedPeer == null && seedRoundTrip < 0) {
            return;
        }
        if (seedRoundTrip >= 0) {
            directory.getPeer(certificate.name()).recordRoundTrip(seedRoundTrip);
        }
        addConnection(connectionId, certificate, true);
        if (expectedPeer != null && !expectedPeer.isConnected()) {
            expectedPeer.handshakeFailed = true;
            expectedPeer.recordFailure(scheduler.getWallMillis());
            notifyReachabilityChanged(expectedPeer);
        }
    }

    public long handleAccepted(ServerCertificate certificate, int roundTripMillis) {
        long connectionId = allocateConnectionId();
        directory.getPeer(certificate.name()).recordRoundTrip(roundTripMillis);
        addConnection(connectionId, certificate, false);
        return connectionId;
    }

    public void handleFrame(long connectionId, byte[] frame) {
        Connection connection = connections.get(connectionId);
        if (connection == null) {
            return;
        }
        try {
            Message message = MessageCodec.decode(frame);
            connection.recordReceived(message, frame.length);
            if (!listener.onStreamMessage(connection, message)) {
                connection.enqueueMessage(message, frame.length);
            }
        } catch (MalformedDataException e) {
            connection.rejectPeer("sent a malformed frame: " + e.getMessage());
        }
    }

    public void handlePartialFrame(long connectionId) {
        Connection connection = connections.get(connectionId);
        if (connection != null) {
            connection.recordPartialFrame();
        }
    }

    public void handleWritten(long connectionId, int frameBytes) {
        Connection connection = connections.get(connectionId);
        if (connection != null) {
            connection.handleWritten(frameBytes);
        }
    }

    public void handleClosed(long connectionId) {
        dialer.handleClosed(connectionId);
        seedDialer.handleClosed(connectionId);
        Connection connection = connections.get(connectionId);
        if (connection != null) {
            // A connection that ends at once was refused; any other may have been closed as idle or replaced.
            boolean refused = scheduler.getNow() - connection.openedMillis
                    < 500 + 2L * connection.getPeer().getRoundTripMillis();
            removeConnection(connection, refused, "closed by the peer");
        }
    }

    public void setStorageAvailable(boolean available) {
        storageAvailable = available;
        connections.values().forEach(Connection::activateWorkers);
    }

    public void runInboundWork() {
        inboundQueue.runSlices(SLICE_BUDGET);
    }

    public void runOutboundWork() {
        outboundQueue.runSlices(4 * SLICE_BUDGET);
    }

    public boolean hasWork() {
        return !inboundQueue.isEmpty() || !outboundQueue.isEmpty();
    }

    /** Returns whether a peer has just come back or a gap is arriving. Links and neighbors may then be overloaded. */
    public boolean isHealing() {
        long now = scheduler.getNow();
        return now - lastRecoveryMillis <= RECONNECTION_MILLIS
                || now - listener.getLastBulkMillis() <= MAX_BULK_PAUSE_MILLIS;
    }

    public boolean isStorageAvailable() {
        return storageAvailable;
    }

    /**
     * Returns by how much to slow the upkeep of peers behind a long round trip. All servers of a site share one link, so
     * each one's part must shrink as the federation grows.
     */
    double getLinkShareFactor() {
        return Math.max(1, directory.getPeers().size() / LINK_SHARE_SERVER_COUNT);
    }

    /**
     * Returns the {@link Connection#getCongestionMillis} of the link that a heal is using, or 0 outside a heal. It is the
     * second highest over a long round trip, since one peer can be late on purpose.
     */
    long getCongestionMillis() {
        measureCongestion(scheduler.getNow());
        return isHealing() ? secondCongestionMillis : 0;
    }

    /** Returns the highest congestion over a long round trip. Use it only where a false value does no harm. */
    long getMaxCongestionMillis() {
        measureCongestion(scheduler.getNow());
        return maxCongestionMillis;
    }

    private void measureCongestion(long now) {
        if (now - congestionMeasuredMillis < CONGESTION_SAMPLE_MILLIS) {
            return;
        }
        congestionMeasuredMillis = now;
        maxCongestionMillis = 0;
        secondCongestionMillis = 0;
        for (Connection connection : connections.values()) {
            long millis = connection.getPeer().hasShortRoundTrip() ? 0 : connection.getCongestionMillis();
            secondCongestionMillis = Math.clamp(millis, secondCongestionMillis, maxCongestionMillis);
            maxCongestionMillis = Math.max(maxCongestionMillis, millis);
        }
    }

    long allocateConnectionId() {
        return ++lastConnectionId;
    }

    void activateInbound(Connection connection) {
        if (connection.inboundWorker.hasWork()) {
            Peer peer = connection.getPeer();
            inboundQueue.activateAccount(
                    peer.inboundAccount, () -> peer.connection == null ? null : peer.connection.inboundWorker);
        }
    }

    void activateOutbound(Connection connection) {
        if (connection.outboundWorker.hasWork()) {
            Peer peer = connection.getPeer();
            outboundQueue.activateAccount(
                    peer.outboundAccount, () -> peer.connection == null ? null : peer.connection.outboundWorker);
        }
    }

    long handleMessage(Connection connection, Message message) {
        long cost = MESSAGE_COST;
        long formerSentBytes = connection.sentControlBytes;
        try {
            cost += switch (message) {
                case Ping _, Pong _, Unknown _ -> 0;
                case Hello hello -> handleHello(connection, hello);
                case DirectoryDigest digest -> directory.handleDigest(connection, digest);
                case DirectorySummary summary -> directory.handleSummary(connection, summary);
                case DirectoryRecords records -> directory.handleRecords(records);
                default -> listener.onMessage(connection, message);
            };
        } catch (MalformedDataException e) {
            connection.rejectPeer("sent an invalid " + message.getClass().getSimpleName() + ": " + e.getMessage());
        }
        connection.chargeOverhead(
                cost + connection.getResponseCost(connection.sentControlBytes - formerSentBytes), "requests");
        return cost;
    }

    private static long handleHello(Connection connection, Hello hello) {
        connection.features = Set.copyOf(hello.features());
        connection.getPeer().reportedSiteName = hello.siteName();
        return hello.features().size();
    }

    private void sendHello(Connection connection) {
        connection.sendMessage(
                new Hello(Protocol.FEATURES, context.settings().site().isEmpty() ? sites.getOwnSiteName() : ""));
    }

    void notifyReachabilityChanged(Peer peer) {
        lastRecoveryMillis = Math.max(lastRecoveryMillis, peer.getRecoveredMillis());
        listener.onPeerChanged(peer);
    }

    void handleOverdue(Connection connection) {
        if (connection.getPeer().hasShortRoundTrip() && !isHealing()) {
            pingPeers(overduePings, Peer::hasShortRoundTrip, 0);
        }
        listener.onPeerChanged(connection.getPeer());
    }

    /** Returns whether the first dial of a seed that the directory lacks has neither completed nor failed. */
    public boolean isDialingUnknownSeed() {
        return seedDialer.isFirstDialPending();
    }

    /** Connects to the seeds, which may have a descriptor that this server lacks. */
    public void requestDirectory() {
        seedDialer.requestConnections();
    }

    void requestDirectory(Peer peer) {
        if (peer.descriptor == null) {
            seedDialer.requestConnections();
        }
    }

    boolean isConnectedToAddress(String address) {
        return connections.values().stream()
                .anyMatch(connection -> connection.getPeer().getAddresses().contains(address));
    }

    void closeConnection(Connection connection, boolean failed, String cause) {
        if (connection.isOpen()) {
            scheduler.emitEffect(new Effect.Close(connection.id));
            removeConnection(connection, failed, cause);
        }
    }

    private void addConnection(long connectionId, ServerCertificate certificate, boolean outbound) {
        long now = scheduler.getNow();
        Peer peer = directory.getPeer(certificate.name());
        Connection existing = peer.connection;
        if (!directory.isCurrent(certificate)) {
            // Without the record, that server could not tell its operator why every peer refuses it.
            DirectoryRecords cause = new DirectoryRecords(List.of(directory.getInvalidatingRecord(certificate)));
            scheduler.emitEffect(new Effect.Send(connectionId, MessageCodec.encode(cause)));
            scheduler.scheduleAction(
                    now + REFUSAL_DELAY_MILLIS, () -> scheduler.emitEffect(new Effect.Close(connectionId)));
            return;
        }
        if (peer.protocolFaults.getEndMillis() > now && peer.hasLongRoundTrip()) {
            refusedConnections.holdConnection(connectionId, peer.getName(), peer.protocolFaults.getEndMillis());
            return;
        }
        if (peer.getName().equals(context.getServerName())
                || peer.protocolFaults.getEndMillis() > now
                || (existing != null && winsSimultaneousOpen(existing, outbound))) {
            scheduler.emitEffect(new Effect.Close(connectionId));
            return;
        }
        if (existing != null) {
            closeConnection(existing, false, "replaced by a newer connection");
        }
        Connection connection = new Connection(connectionId, peer, certificate, outbound, this, scheduler);
        connections.put(connectionId, connection);
        peer.connection = connection;
        LOG.debug("Connected to {}, round trip {} ms", peer.getName(), peer.path.getRoundTripMillis());
        connection.chargeOverhead(CONNECTION_COST, "connections");
        sendHello(connection);
        sendDirectoryDigest(connection);
        listener.onConnected(connection);
        dialer.recordConnected(peer);
    }

    /** If both sides dial at once, both keep the connection that the lower name dialed. Otherwise the newer wins. */
    private boolean winsSimultaneousOpen(Connection existing, boolean newOutbound) {
        Peer peer = existing.getPeer();
        return existing.outbound != newOutbound
                && scheduler.getNow() - existing.openedMillis < 2000 + 4L * peer.getRoundTripMillis()
                && existing.outbound == (context.getServerName().compareTo(peer.getName()) < 0);
    }

    private void removeConnection(Connection connection, boolean failed, String cause) {
        Peer peer = connection.getPeer();
        LOG.debug("Disconnected from {}: {}", peer.getName(), cause);
        connections.remove(connection.id);
        connection.markClosed();
        peer.connection = null;
        dialer.recordDisconnect(peer);
        if (failed) {
            peer.recordFailure(scheduler.getWallMillis());
            pingPeers(failurePings, _ -> true, 1000);
        }
        listener.onDisconnected(connection);
        listener.onPeerChanged(peer);
    }

    /** A split cuts many connections at once, and a silent one would otherwise look alive. */
    private void pingPeers(TokenBucket budget, Predicate<Peer> filter, long silenceMillis) {
        if (!context.settings().metered() && budget.tryAcquire(scheduler.getNow())) {
            connections.values().stream()
                    .filter(connection -> !connection.getPeer().isMetered() && filter.test(connection.getPeer()))
                    .forEach(connection -> connection.checkAlive(silenceMillis));
        }
    }

    private void sendHeartbeat() {
        long now = scheduler.getNow();
        boolean metered = context.settings().metered();
        Connection longestSilent = null;
        for (Connection connection : getConnections()) {
            if (now - connection.lastUsedMillis > getIdleTimeoutMillis(connection.getPeer())) {
                closeConnection(connection, false, "idle");
            } else if ((metered || now - connection.lastHeardMillis >= getPermittedSilence(connection.getPeer()))
                    && (longestSilent == null || connection.lastHeardMillis < longestSilent.lastHeardMillis)) {
                longestSilent = connection;
            }
        }
        if (sites.updateOwnSite(directory.getPeers(), directory::findPeer)
                && context.settings().site().isEmpty()) {
            connections.values().forEach(this::sendHello);
        }
        if (connections.isEmpty()) {
            seedDialer.requestConnections();
        }
        for (Connection connection : connections.values()) {
            if (connection.sentDirectoryDigest != directory.getDigest() && scheduler.drawRandom(metered ? 1 : 5) == 0) {
                sendDirectoryDigest(connection);
            }
        }
        if (longestSilent != null) {
            longestSilent.checkAlive(HEARTBEAT_INTERVAL_MILLIS);
        }
        heartbeatAlarm.wakeAfter(metered ? METERED_HEARTBEAT_INTERVAL_MILLIS : HEARTBEAT_INTERVAL_MILLIS);
    }

    /** A server with many connections keeps an unused one only while it is expensive to open again. */
    private long getIdleTimeoutMillis(Peer peer) {
        if (connections.size() <= MIN_CONNECTION_COUNT) {
            return Scheduler.NEVER;
        }
        return connections.size() > MANY_CONNECTIONS_COUNT && peer.hasShortRoundTrip()
                ? SHORT_IDLE_TIMEOUT_MILLIS
                : IDLE_TIMEOUT_MILLIS;
    }

    private double getPermittedSilence(Peer peer) {
        double distantSilence = peer.hasShortRoundTrip() ? 0 : FAR_SILENCE_MILLIS * getLinkShareFactor();
        double silence = peer.isMetered() ? METERED_SILENCE_MILLIS : distantSilence;
        // A peer that has lost the connection cannot dial a server behind NAT, which must notice that itself.
        return context.settings().isBehindNat() ? Math.min(silence, MAX_SILENCE_BEHIND_NAT_MILLIS) : silence;
    }

    private void sendDirectoryDigest(Connection connection) {
        connection.sentDirectoryDigest = directory.getDigest();
        connection.unansweredDigestCount++;
        connection.sendMessage(new DirectoryDigest(directory.getDigest()));
    }

    private void forwardRecords() {
        connections.values().forEach(connection -> Directory.sendRecords(connection, recordsToForward));
        recordsToForward.clear();
    }

    private final class DirectoryListener implements Directory.Listener {
        @Override
        public void onDescriptorChanged(Peer peer) {
            Connection connection = peer.connection;
            if (connection != null && !directory.isCurrent(connection.certificate)) {
                closeConnection(connection, true, "key replaced by a later generation");
            }
            listener.onPeerChanged(peer);
        }

        @Override
        public void onKeyRevoked(ServerKey key) {
            getConnections().stream()
                    .filter(connection -> connection.certificate.key().equals(key))
                    .forEach(connection -> closeConnection(connection, true, "key revoked"));
        }

        @Override
        public void forwardRecord(byte[] record) {
            recordsToForward.add(record);
            forwardAlarm.wakeAfter(FORWARD_DELAY_MILLIS);
        }
    }
}
