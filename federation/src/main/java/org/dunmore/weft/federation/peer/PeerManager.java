package org.dunmore.weft.federation.peer;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.admission.FairQueue;
import org.dunmore.weft.federation.admission.Penalty;
import org.dunmore.weft.federation.link.BatchInterval;
import org.dunmore.weft.federation.link.LinkSchedulers;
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
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.federation.wire.RoomVersionFeatures;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the connections of one node, at most one for each peer, and routes their input (docs/internals/connections.md). */
public final class PeerManager {
    private static final Logger LOG = LoggerFactory.getLogger(PeerManager.class);

    /** The cost of a message that needs no look-up. */
    private static final int MESSAGE_COST = 10;

    private static final int CONNECTION_COST = 20_000;
    private static final long OUTBOUND_BUDGET = 4 * InboundScheduler.SLICE_BUDGET;

    /** A smaller pack probably holds live events, which may not have crossed a WAN. */
    private static final int MIN_GAP_PACK_BYTES = 8192;

    /** Receives what concerns rooms and requests. */
    public interface Listener {
        void onConnected(Connection connection);

        /** Reports that the features of {@code connection} have arrived. */
        void onHello(Connection connection);

        void onDisconnected(Connection connection);

        /** Reports a change in a peer's reachability, distance or descriptor. */
        void onPeerChanged(Peer peer);

        /** Returns when part of a large gap last arrived in any room. */
        long getLastBulkMillis();

        long getLastAppendMillis();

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
    private final ConnectionAdmission admission;
    private final DuplicateKeys duplicateKeys;
    private final DirectoryGossip gossip;
    private final DescriptorQueries descriptorQueries;
    private final Heartbeats heartbeats;
    private final Dialer dialer;
    private final UplinkMonitor uplink;
    private final ConnectionPlanner planner;
    private final Seeds seeds;
    private final FeaturePredictor featurePredictor = new FeaturePredictor();
    private final DirectoryLinks directoryLinks;
    private final NearSourceFinder nearSources;
    private final Long2ObjectLinkedOpenHashMap<Connection> connections = new Long2ObjectLinkedOpenHashMap<>();
    private final InboundScheduler inbound;
    private final FairQueue outboundQueue = new FairQueue();
    private final Connection.Owner connectionOwner = new ConnectionOwner();
    private final List<Runnable> storageListeners = new ArrayList<>();
    private final Alarm heartbeatAlarm;
    private final Alarm probeAlarm;
    private final LinkSchedulers linkSchedulers;
    private LongToIntFunction packetRoundTrips = _ -> -1;
    private Consumer<Penalty> penaltyListener = _ -> {};
    private boolean storageAvailable = true;

    public PeerManager(NodeContext context, Listener listener) {
        this.context = context;
        this.listener = listener;
        scheduler = context.scheduler();
        inbound = new InboundScheduler(scheduler);
        linkSchedulers = new LinkSchedulers(scheduler);
        directory = new Directory(context, new DirectoryListener());
        StoredRoomVersions.loadMissingVersions(context.store(), directory);
        sites = new SiteMap(context.getServerName());
        admission = new ConnectionAdmission(context, directory);
        duplicateKeys = new DuplicateKeys(context);
        gossip = new DirectoryGossip(context, directory, connections.values(), this::isSeed);
        descriptorQueries = new DescriptorQueries(scheduler, directory, connections.values(), this::isSeed);
        heartbeats = new Heartbeats(context, sites, connections.values());
        uplink = new UplinkMonitor(directory.getPeers(), listener::getLastBulkMillis);
        planner = new ConnectionPlanner(
                scheduler,
                directory.getPeer(context.getServerName()),
                directory.getPeers(),
                context.settings().metered(),
                sites,
                uplink,
                new PlannerListener());
        dialer = planner.getDialer();
        seeds = new Seeds(context, planner, connections.values(), directory.getPeers());
        directoryLinks = new DirectoryLinks(context, directory, gossip, planner, uplink, seeds, connections.values());
        nearSources = new NearSourceFinder(context, directory, planner);
        heartbeatAlarm = new Alarm(scheduler, this::runUpkeep);
        heartbeatAlarm.wakeAfter(Heartbeats.INTERVAL_MILLIS);
        probeAlarm = new Alarm(scheduler, this::probeSilentPeers);
        probeAlarm.wakeAfter(Heartbeats.INTERVAL_MILLIS);
    }

    /** Publishes this server's descriptor. Call it once the listener can take calls. */
    public void publishDescriptor() {
        directory.publishOwnDescriptor();
    }

    public Directory getDirectory() {
        return directory;
    }

    public DuplicateKeys getDuplicateKeys() {
        return duplicateKeys;
    }

    /** {@code value} maps a connection ID to TCP's round trip in milliseconds, or to -1 for a relayed connection. */
    public void setPacketRoundTrips(LongToIntFunction value) {
        packetRoundTrips = value;
    }

    /** {@code value} receives each refusal, and for each connection at most one throttle a minute. */
    public void setPenaltyListener(Consumer<Penalty> value) {
        penaltyListener = value;
    }

    public SiteMap getSites() {
        return sites;
    }

    public ConnectionPlanner getPlanner() {
        return planner;
    }

    public List<Connection> getConnections() {
        return List.copyOf(connections.values());
    }

    public void handleDialed(long connectionId, int roundTripMillis) {
        dialer.handleDialed(connectionId, roundTripMillis);
    }

    public void handleSecured(long connectionId, ServerCertificate certificate) {
        Dialer.CompletedDial dial = dialer.handleSecured(connectionId);
        if (dial == null) {
            return;
        }
        Peer peer = directory.getPeer(certificate.name());
        Peer expectedPeer = dial.peer().isSeedPlaceholder() ? peer : dial.peer();
        if (dial.peer().isSeedPlaceholder()) {
            peer.recordRoundTrip(dial.peer().getRoundTripMillis(), scheduler.getNow());
        }
        peer.path.recordTlsHandshake((int) dial.handshakeMillis());
        peer.updateDistance();
        uplink.recordHandshake(peer, dial.handshakeMillis());
        seeds.recordOwner(dial.address(), peer);
        addConnection(connectionId, certificate, true);
        if (!expectedPeer.isConnected() && !expectedPeer.getName().equals(context.getServerName())) {
            expectedPeer.handshakeFailed = true;
            planner.recordFailure(expectedPeer, scheduler.getNow());
        }
    }

    public long handleAccepted(ServerCertificate certificate, int roundTripMillis, int handshakeMillis) {
        long connectionId = dialer.allocateConnectionId();
        Peer peer = directory.getPeer(certificate.name());
        peer.path.recordTlsHandshake(handshakeMillis);
        peer.recordRoundTrip(roundTripMillis, scheduler.getNow());
        if (peer.isConnected()) {
            admission.deferConnection(connectionId, certificate);
        } else {
            addConnection(connectionId, certificate, false);
        }
        return connectionId;
    }

    public void handleFrame(long connectionId, byte[] frame) {
        Connection connection = connections.get(connectionId);
        ServerCertificate certificate = connection == null ? admission.removeDeferredConnection(connectionId) : null;
        if (certificate != null) {
            addConnection(connectionId, certificate, false);
            connection = connections.get(connectionId);
        }
        if (connection == null) {
            return;
        }
        try {
            Message message = MessageCodec.decode(frame);
            connection.recordReceived(message, frame.length);
            if (message instanceof Message.PackChunk chunk && chunk.packLength() >= MIN_GAP_PACK_BYTES) {
                uplink.recordPackBytes(chunk.bytes().length, scheduler.getNow());
            }
            if (!listener.onStreamMessage(connection, message)) {
                connection.enqueueMessage(message, frame.length);
            }
        } catch (MalformedDataException e) {
            connection.rejectPeer("sent a malformed frame: " + e.getMessage());
        }
    }

    public @Nullable Connection findConnection(long connectionId) {
        return connections.get(connectionId);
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
        admission.removeDeferredConnection(connectionId);
        Connection connection = connections.get(connectionId);
        if (connection != null) {
            // A connection that ends at once was refused; any other may have been closed as idle or replaced.
            boolean refused = scheduler.getNow() - connection.openedMillis
                    < 500 + 2L * connection.getPeer().getRoundTripMillis();
            connection.getPeer().handshakeFailed = refused;
            removeConnection(connection, refused, "closed by the peer");
        }
    }

    public void setStorageAvailable(boolean available) {
        storageAvailable = available;
        storageListeners.forEach(Runnable::run);
    }

    /** Runs {@code storageListener} after each {@link #setStorageAvailable}. */
    public void addStorageListener(Runnable storageListener) {
        storageListeners.add(storageListener);
    }

    public void runInboundWork() {
        inbound.runTurns();
    }

    public void runOutboundWork() {
        outboundQueue.runSlices(OUTBOUND_BUDGET);
    }

    public boolean hasWork() {
        return inbound.hasWork() || !outboundQueue.isEmpty();
    }

    /** Returns whether a peer has just come back or a gap is arriving. Links and neighbors may then be overloaded. */
    public boolean isHealing() {
        return uplink.isHealing(scheduler.getNow());
    }

    /** Returns whether other work should wait: in the first part of a heal, and after that only while it fills a link. */
    public boolean yieldsToHeal() {
        return uplink.isEarlyInHeal(scheduler.getNow()) || (isHealing() && hasFullLink());
    }

    /** Returns whether gaps have lately filled the link of any direct connection over a WAN. */
    public boolean hasFullLink() {
        return connections.values().stream()
                .filter(connection -> connection.getPeer().isOverWan()
                        && !connection.getPeer().isRelayed())
                .anyMatch(connection -> connection.getBatchIntervalMillis() > 0
                        || Double.isFinite(linkSchedulers.getBytesPerSecond(
                                connection.getPeer().getLinkName())));
    }

    /** Returns whether part of a large gap has lately arrived in any room. */
    public boolean isReceivingGap() {
        return uplink.isReceivingGap(scheduler.getNow());
    }

    /** Returns when the first peer of the latest heal came back. */
    public long getHealStartMillis() {
        return uplink.getHealStartMillis();
    }

    public boolean isStorageAvailable() {
        return storageAvailable;
    }

    private long handleMessage(Connection connection, Message message) {
        long cost = MESSAGE_COST;
        long formerSentBytes = connection.sentControlBytes;
        try {
            cost += switch (message) {
                case Pong _ -> {
                    connection.getPeer().updateDistance();
                    yield 0;
                }
                case Ping _, Message.LinkControl _, Unknown _ -> 0;
                case Hello hello -> handleHello(connection, hello);
                case DirectoryDigest digest -> gossip.handleDigest(connection, digest);
                case DirectorySummary summary -> gossip.handleSummary(connection, summary);
                case Message.DescriptorQuery query -> descriptorQueries.handleQuery(connection, query);
                case DirectoryRecords records -> directory.handleRecords(connection, records);
                default -> listener.onMessage(connection, message);
            };
        } catch (MalformedDataException e) {
            connection.rejectPeer("sent an invalid " + message.getClass().getSimpleName() + ": " + e.getMessage());
        }
        connection.chargeOverhead(
                cost + connection.getResponseCost(connection.sentControlBytes - formerSentBytes), "requests");
        return cost;
    }

    private long handleHello(Connection connection, Hello hello) {
        Hello.Run sentRun = duplicateKeys.describeRun(connection.getPeer());
        duplicateKeys.handleRun(connection.getPeer(), hello.run());
        if (!sentRun.equals(duplicateKeys.describeRun(connection.getPeer()))) {
            sendHello(connection);
        }
        boolean isFirstHello = !connection.hasReceivedHello();
        connection.setFeatures(featurePredictor.recordFeatures(connection.getPeer(), hello.features()));
        connection.getPeer().reportedSiteName = hello.siteName();
        connection.getPeer().runId = hello.run().id();
        boolean isFirstRelease = connection.getPeer().release == null;
        connection.getPeer().release = Release.fromHello(hello);
        List<RoomVersion> missingVersions = RoomVersionFeatures.listMissingVersions(hello.features());
        if (!missingVersions.isEmpty()
                && (isFirstRelease || connection.getPeer().missingRoomVersions.isEmpty())) {
            LOG.warn(
                    "{} runs Weft {} and this server {}: it lacks {} of this server's room versions {}",
                    connection.getPeer().getName(),
                    connection.getPeer().release,
                    Release.CURRENT,
                    missingVersions.stream().map(RoomVersion::getIdentifier).toList(),
                    RoomVersion.listIdentifiers());
        }
        connection.getPeer().missingRoomVersions = missingVersions;
        if (storageAvailable) {
            StoredRoomVersions.storeMissingVersions(
                    context.store(), connection.getPeer().getName(), missingVersions);
        }
        if (isFirstHello && connection.isOpen()) {
            listener.onHello(connection);
        }
        return hello.features().size();
    }

    private void sendHello(Connection connection) {
        connection.sendMessage(new Hello(
                Protocol.FEATURES,
                context.settings().site().isEmpty() ? sites.getOwnSiteName() : "",
                duplicateKeys.describeRun(connection.getPeer()),
                Release.CURRENT));
    }

    /** Returns whether there is a seed, and the server at each seed's address passes {@code predicate}. */
    public boolean matchesAllSeeds(Predicate<Peer> predicate) {
        return seeds.matchesAllSeeds(predicate);
    }

    /** See {@link Seeds#isCrowdedSeed}. */
    public boolean isCrowdedSeed(Peer peer) {
        return seeds.isCrowdedSeed(peer);
    }

    /** Returns whether the first dial of a seed has neither completed nor failed. */
    public boolean isDialingUnknownSeed() {
        return seeds.isFirstDialPending();
    }

    /**
     * Connects to the seeds, which may have a descriptor that this server lacks. Returns whether a seed that may be
     * reachable is not connected yet.
     */
    public boolean requestDirectory() {
        seeds.requestConnections();
        return seeds.hasReachableUnconnectedSeed();
    }

    /** Asks the connected seeds, or other peers, for the descriptors that they have not passed on yet. */
    public void requestDigests() {
        gossip.requestDigests();
    }

    /** Returns whether a dial of a seed's address has reached {@code peer}. */
    public boolean isSeed(Peer peer) {
        return seeds.isSeed(peer);
    }

    /** See {@link DescriptorQueries#requestDescriptor}. */
    public void requestDescriptor(String serverName) {
        descriptorQueries.requestDescriptor(serverName);
    }

    private void addConnection(long connectionId, ServerCertificate certificate, boolean outbound) {
        if (!admission.admitConnection(connectionId, certificate, outbound)) {
            return;
        }
        Peer peer = directory.getPeer(certificate.name());
        if (peer.connection != null) {
            peer.connection.close(false, "replaced by a newer connection");
        }
        ResponseTimeout timeout = new ResponseTimeout(
                peer.path, PeerCounts.countPeers(directory.getPeers()).getSmallerSideCount(), scheduler.getNow());
        timeout.setRetrySlackMillis(peer.retrySlackMillis);
        if (outbound && seeds.isSeed(peer)) {
            timeout.setBusyPeerCheck(directory::isIncomplete);
        }
        Connection connection =
                new Connection(connectionId, peer, certificate, outbound, timeout, connectionOwner, scheduler);
        connections.put(connectionId, connection);
        peer.connection = connection;
        connection.predictedFeatures = featurePredictor.predictFeatures(peer);
        LOG.debug("Connected to {}, round trip {} ms", peer.getName(), peer.path.getRoundTripMillis());
        connection.chargeOverhead(CONNECTION_COST, "connections");
        sendHello(connection);
        if (peer.path.getSuspectedDelayMillis() > 0) {
            // A prompt pong shows that a loss or a busy peer delayed TLS, and restores the short timeouts.
            connection.sendMessage(new Ping());
        }
        gossip.sendDigest(connection);
        listener.onConnected(connection);
        planner.recordConnected(peer);
    }

    private void removeConnection(Connection connection, boolean failed, String cause) {
        Peer peer = connection.getPeer();
        LOG.debug("Disconnected from {}: {}", peer.getName(), cause);
        connections.remove(connection.id);
        connection.markClosed();
        gossip.handleDisconnected(connection);
        peer.connection = null;
        peer.retrySlackMillis = failed && !peer.isRelayed() ? connection.liveness.computeRetrySlackMillis() : 0;
        planner.recordDisconnected(peer);
        if (failed) {
            peer.recordFailure(scheduler.getNow(), scheduler.getWallMillis());
            heartbeats.handleFailure();
        }
        listener.onDisconnected(connection);
        listener.onPeerChanged(peer);
    }

    private void runUpkeep() {
        heartbeats.closeIdleConnections();
        if (sites.updateOwnSite(directory.getPeers(), directory::findPeer)
                && context.settings().site().isEmpty()) {
            connections.values().forEach(this::sendHello);
        }
        if (!yieldsToHeal() && sites.isAtHub(directory.getPeers(), scheduler.getNow())) {
            directory.markAsHub();
        }
        if (connections.isEmpty()) {
            seeds.requestConnections();
        }
        proposeBatchIntervals();
        gossip.sendChangedDigests();
        // A renewal demands a response, as a ping does.
        if (!directoryLinks.renewLinks() || !context.settings().metered()) {
            heartbeats.sendHeartbeat();
        }
        if (scheduler.getNow() - listener.getLastAppendMillis() < Heartbeats.INTERVAL_MILLIS && !yieldsToHeal()) {
            heartbeats.checkRoute();
        }
        for (Connection connection : connections.values()) {
            if (connection.getPeer().path.mayHaveProxy()
                    && !connection.liveness.awaitsPong()
                    && !connection.getPeer().path.needsHandshakeSample()
                    && !yieldsToHeal()) {
                connection.measureQueueDelay();
            }
            if (connection.getPeer().path.needsHandshakeSample()
                    && !connection.getPeer().isRelayed()
                    && !connection.getPeer().getAddresses().isEmpty()) {
                planner.requestProbe(connection.getPeer(), DialPriority.REQUIRED);
            }
        }
        heartbeatAlarm.wakeAfter(
                context.settings().metered() ? Heartbeats.METERED_INTERVAL_MILLIS : Heartbeats.INTERVAL_MILLIS);
    }

    private void probeSilentPeers() {
        for (Connection connection : connections.values()) {
            if (connection.needsProbe()) {
                planner.requestProbe(connection.getPeer(), DialPriority.REQUIRED);
            }
        }
        probeAlarm.wakeAfter(Heartbeats.INTERVAL_MILLIS);
    }

    private void proposeBatchIntervals() {
        connections.values().stream()
                .filter(connection -> connection.getPeer().isOverWan())
                .collect(
                        Collectors.groupingBy(connection -> connection.getPeer().getLinkName()))
                .forEach((linkName, linkConnections) -> {
                    long linkMillis = BatchInterval.computeMillis(
                            linkConnections.size(), linkSchedulers.getBytesPerSecond(linkName));
                    for (Connection connection : linkConnections) {
                        // A server without a transfer of its own knows only the queue that the others cause.
                        long queueMillis = connection.getPeer().path.getRecentQueueDelayMillis(scheduler.getNow());
                        long delayMillis = Math.max(2 * queueMillis, connection.liveness.getCongestionMillis() / 2);
                        connection.proposeBatchInterval(Math.max(linkMillis, delayMillis), isHealing());
                    }
                });
    }

    private final class ConnectionOwner implements Connection.Owner {
        @Override
        public int getConnectionCount() {
            return connections.size();
        }

        @Override
        public long handleMessage(Connection connection, Message message) {
            return PeerManager.this.handleMessage(connection, message);
        }

        @Override
        public void handleOverdueChanged(Connection connection) {
            if (connection.isOverdue() && !connection.getPeer().isOverWan() && !yieldsToHeal()) {
                heartbeats.handleOverdueLanPeer();
            }
            if (connection.isLate()) {
                connection.checkAlive(0);
                Peer peer = connection.getPeer();
                LOG.debug(
                        "{} is late: no response in {} ms",
                        peer.getName(),
                        scheduler.getNow() - connection.getUnansweredSinceMillis());
                if (peer.isRelayed()) {
                    heartbeats.handleLateRelayedPeer();
                }
                if (peer.isShared()
                        && !peer.isMetered()
                        && !context.settings().metered()
                        && !peer.getSite().isEmpty()) {
                    long healStartMillis =
                            uplink.isReconnecting(scheduler.getNow()) ? getHealStartMillis() : Scheduler.NEVER;
                    SiteSilence.markSilentSite(peer, connections.values(), healStartMillis);
                }
            }
            listener.onPeerChanged(connection.getPeer());
        }

        @Override
        public void handlePenalty(Penalty penalty) {
            penaltyListener.accept(penalty);
        }

        @Override
        public void removeConnection(Connection connection, boolean failed, String cause) {
            PeerManager.this.removeConnection(connection, failed, cause);
        }

        @Override
        public FairQueue getInboundQueue() {
            return inbound.liveQueue;
        }

        @Override
        public FairQueue getGapQueue() {
            return inbound.gapQueue;
        }

        @Override
        public FairQueue getOutboundQueue() {
            return outboundQueue;
        }

        @Override
        public int getOwnSiteSize() {
            return sites.getOwnSiteSize();
        }

        @Override
        public int getSiteSize(Peer peer) {
            return sites.getSiteSize(peer);
        }

        @Override
        public LinkSchedulers getLinkSchedulers() {
            return linkSchedulers;
        }

        @Override
        public boolean isHealing() {
            return PeerManager.this.isHealing();
        }

        @Override
        public int measurePacketRoundTripMillis(long connectionId) {
            Connection connection = connections.get(connectionId);
            return connection == null || connection.getPeer().isProxied()
                    ? -1
                    : packetRoundTrips.applyAsInt(connectionId);
        }
    }

    private final class PlannerListener implements ConnectionPlanner.Listener {
        @Override
        public void onReachabilityChanged(Peer peer) {
            if (!peer.isSeedPlaceholder()) {
                listener.onPeerChanged(peer);
            }
        }

        @Override
        public void onDescriptorMissing() {
            seeds.requestConnections();
        }

        @Override
        public long getLastAppendMillis() {
            return listener.getLastAppendMillis();
        }
    }

    private final class DirectoryListener implements Directory.Listener {
        @Override
        public void onDescriptorChanged(Peer peer) {
            Connection connection = peer.connection;
            if (connection != null && !directory.isCurrent(connection.certificate)) {
                connection.close(true, "key replaced by a later generation");
            }
            nearSources.handleDescriptor();
            listener.onPeerChanged(peer);
        }

        @Override
        public void onKeyRevoked(ServerKey key) {
            getConnections().stream()
                    .filter(connection -> connection.certificate.key().equals(key))
                    .forEach(connection -> connection.close(true, "key revoked"));
        }

        @Override
        public void forwardRecord(byte[] record) {
            gossip.forwardRecord(record);
        }

        @Override
        public boolean tryRequestBuckets(Connection connection) {
            return gossip.tryRequestBuckets(connection);
        }
    }
}
