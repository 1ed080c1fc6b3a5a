package org.dunmore.weft.federation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Revocation;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.OriginProbe;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway.RemoteInvite;
import org.dunmore.weft.federation.RoomGateway.RoomStatus;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite;
import org.dunmore.weft.federation.admission.Penalty;
import org.dunmore.weft.federation.archive.ArchiveSettings;
import org.dunmore.weft.federation.archive.Archives;
import org.dunmore.weft.federation.ban.AdvanceBans;
import org.dunmore.weft.federation.bundle.Bundles;
import org.dunmore.weft.federation.bundle.HistoryMail;
import org.dunmore.weft.federation.catchup.SourceStatus;
import org.dunmore.weft.federation.compression.BatchingProtocol;
import org.dunmore.weft.federation.erasure.Eraser;
import org.dunmore.weft.federation.erasure.ForgottenRoomDeleter;
import org.dunmore.weft.federation.gateway.HolderCounter;
import org.dunmore.weft.federation.gateway.JoinFetcher;
import org.dunmore.weft.federation.gateway.JoinPrefetcher;
import org.dunmore.weft.federation.gateway.Offers;
import org.dunmore.weft.federation.gateway.OriginProbes;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.gateway.OwnEventDelivery;
import org.dunmore.weft.federation.gateway.RemovalDelivery;
import org.dunmore.weft.federation.gateway.RemovalSearch;
import org.dunmore.weft.federation.gateway.Requests;
import org.dunmore.weft.federation.gateway.RoomSweeper;
import org.dunmore.weft.federation.invite.Invites;
import org.dunmore.weft.federation.live.MemberAudit;
import org.dunmore.weft.federation.live.TreeDissemination;
import org.dunmore.weft.federation.mailbox.Mailbox;
import org.dunmore.weft.federation.media.MediaFiles;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.receipt.ReceiptExchange;
import org.dunmore.weft.federation.receipt.ReceiptGate;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomComparison;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.reconcile.UnprovenErasures;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.federation.relay.Relays;
import org.dunmore.weft.federation.report.ReportExchange;
import org.dunmore.weft.federation.report.UserDirectory;
import org.dunmore.weft.federation.roombatch.RoomBatches;
import org.dunmore.weft.federation.runtime.DiskState;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.salvage.SalvageImporter;
import org.dunmore.weft.federation.serverlog.LogHost;
import org.dunmore.weft.federation.serverlog.ServerLog;
import org.dunmore.weft.federation.wire.LogMessage;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.HoldersQuery;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Query;
import org.dunmore.weft.federation.wire.Message.RecoveryMessage;
import org.dunmore.weft.federation.wire.Message.RemovalHint;
import org.dunmore.weft.federation.wire.Message.Response;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.dunmore.weft.federation.wire.ReportMessage;
import org.jspecify.annotations.Nullable;

/** One server's federation: its rooms, its peers, and the protocol between them. */
public final class Node implements Protocol, RoomGateway {
    private static final long MAX_POLL_DELAY_MILLIS = 1000;

    /**
     * A peer from which this server takes no events in a room for now.
     *
     * @param evidence what the peer did
     */
    public record Suspension(RoomId roomId, String serverName, long remainingMillis, String evidence) {}

    private final NodeContext context;
    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Requests requests;
    private final HolderCounter holderCounter;
    private final JoinPrefetcher joinPrefetcher;
    private final JoinFetcher joinFetcher;
    private final Invites invites;
    private final Outbox outbox;
    private final Pulls pulls;
    private final OwnEventDelivery ownEvents;
    private final Relays relays;
    private final Offers offers;
    private final AdvanceBans advanceBans;
    private final OriginProbes originProbes;
    private final RemovalSearch removalSearch;
    private final RoomComparison roomComparison;
    private final RoomRecovery recovery;
    private final ReceiptExchange receipts;
    private final Bundles bundles;
    private final HistoryMail historyMail;
    private final LogHost logHost;
    private final ServerLog serverLog;
    private final Mailbox mailbox;
    private final RoomBatches roomBatches;
    private final ReportExchange reports;
    private @Nullable MediaService media;
    private @Nullable Eraser eraser;
    private @Nullable Archives archives;

    public Node(
            ServerIdentity identity,
            TrustRoot trustRoot,
            NodeSettings settings,
            KeyValueStore store,
            TimeSource time,
            RandomGenerator random) {
        scheduler = new Scheduler(time, random);
        ReplicatedStore replicatedStore =
                new ReplicatedStore(store, identity, DataLoss.isStoredSinceUpgrade(store), random::nextLong);
        context = new NodeContext(
                identity,
                trustRoot,
                settings,
                replicatedStore,
                new RoomRegistry(replicatedStore, identity, time::getWallMillis),
                scheduler);
        peers = new PeerManager(context, new PeerListener());
        relays = new Relays(context, peers);
        outbox = new Outbox(scheduler, peers);
        pulls = new Pulls(context, outbox);
        ownEvents = new OwnEventDelivery(context, outbox, peers.getDirectory());
        replicator = new Replicator(
                context,
                peers,
                TreeDissemination.createFactory(context, peers, this::getRoomBatches),
                ownEvents::startDelivery,
                roomId -> getRecovery().isReady(roomId));
        recovery = new RoomRecovery(context, new RecoveryNetwork(scheduler, peers, replicator));
        context.rooms()
                .addAppendListener(
                        room -> ownEvents.handleAppended(requireNonNull(replicator.findReplica(room.getId()))));
        requests = new Requests(scheduler, peers);
        joinPrefetcher = new JoinPrefetcher(context, peers, replicator, requests);
        joinFetcher = new JoinFetcher(context, peers, replicator, joinPrefetcher);
        holderCounter = new HolderCounter(
                scheduler, peers.getDirectory().getPeer(context.getServerName()), replicator, requests);
        invites = new Invites(context, peers, outbox, pulls, this);
        new RemovalDelivery(context, outbox).startDelivery();
        offers = new Offers(context);
        advanceBans = new AdvanceBans(context, peers.getDirectory(), replicator, pulls);
        advanceBans.startPulling();
        receipts = new ReceiptExchange(context, peers, replicator, this::isLogVerified);
        originProbes = new OriginProbes(scheduler, peers, replicator, outbox);
        removalSearch = new RemovalSearch(context, peers, replicator, recovery::isReady);
        roomComparison = new RoomComparison(context, peers, replicator);
        bundles = new Bundles(
                context,
                peers.getDirectory(),
                replicator,
                invites,
                pulls,
                recovery,
                receipts,
                () -> requireNonNull(eraser),
                this::getMailbox);
        logHost = new LogHost(context, peers::isStorageAvailable);
        serverLog = new ServerLog(context, peers, replicator, outbox, recovery);
        mailbox = new Mailbox(context, peers, serverLog, recovery);
        historyMail = new HistoryMail(bundles, mailbox.getTopics());
        invites.startMail(mailbox.getTopics(), historyMail::offerHistory);
        roomBatches = new RoomBatches(
                context, peers, replicator, mailbox.getRoomLane(), receipts, serverLog, recovery::detectReturnedEvents);
        reports = new ReportExchange(context, peers);
        SalvageImporter.startImport(context, replicator, recovery, peers::isStorageAvailable, serverLog);
        RoomSweeper.startSweeping(context, peers::isStorageAvailable);
        peers.publishDescriptor();
        new MemberAudit(context, peers, replicator, roomBatches).scheduleAudit();
        replicator.getReplicas().forEach(ownEvents::startDelivery);
    }

    public Bundles getBundles() {
        return bundles;
    }

    /** Sets the least time between two batches of live events on one connection, which is 0 at first. */
    public void setSendIntervalMillis(long millis) {
        scheduler.setSendIntervalMillis(millis);
    }

    /** See {@link Scheduler#getPollDelayMillis}. */
    public void setPollDelayMillis(long millis) {
        scheduler.setPollDelayMillis(millis);
    }

    /** Returns whether the server appends so often that live events wait for batches. */
    public boolean isBatching() {
        return replicator.isBatching();
    }

    public Relays getRelays() {
        return relays;
    }

    /** See {@link Scheduler#getWorkerCount}. The default is 0, with which the node emits no {@link Effect.Compute}. */
    public void setWorkerCount(IntSupplier supplier) {
        scheduler.setWorkerCount(supplier);
    }

    /** See {@link PeerManager#setPacketRoundTrips}. */
    public void setPacketRoundTrips(LongToIntFunction packetRoundTrips) {
        peers.setPacketRoundTrips(packetRoundTrips);
    }

    /** See {@link PeerManager#setPenaltyListener}. */
    public void setPenaltyListener(Consumer<Penalty> listener) {
        peers.setPenaltyListener(listener);
    }

    public Directory getDirectory() {
        return peers.getDirectory();
    }

    public List<Connection> getConnections() {
        return peers.getConnections();
    }

    public RoomRegistry getRooms() {
        return context.rooms();
    }

    @Override
    public ReplicatedStore getReplicatedStore() {
        return context.store();
    }

    @Override
    public ServerLog getServerLog() {
        return serverLog;
    }

    private boolean isLogVerified() {
        return serverLog.areRowsReady() && !serverLog.mayLackRows() && !serverLog.mayBeRolledBack();
    }

    @Override
    public Mailbox getMailbox() {
        return mailbox;
    }

    private RoomBatches getRoomBatches() {
        return roomBatches;
    }

    @Override
    public BatchProgress getBatchProgress(Room room, int position, String serverName) {
        return roomBatches.getProgress(room, position, serverName);
    }

    @Override
    public ReceiptGate getReceipts() {
        return receipts;
    }

    public ReportExchange getReports() {
        return reports;
    }

    @Override
    public UserDirectory getUserDirectory() {
        return reports.getUserDirectory();
    }

    public JoinFetcher getJoinFetcher() {
        return joinFetcher;
    }

    public LogHost getLogHost() {
        return logHost;
    }

    @Override
    public RoomRecovery getRecovery() {
        return recovery;
    }

    /** Starts to index, serve and fetch attachments. Call it once, before the first poll. */
    public MediaService startMedia(
            MediaFiles files, Function<Room, RoomView> views, LongToIntFunction packetRoundTrips) {
        media = new MediaService(context, peers, replicator, files, views, invites::listInvites, packetRoundTrips);
        return media;
    }

    /** See {@link MediaService#setForgottenCheck}. Call it after {@link #startMedia}. */
    public void setForgottenCheck(BiPredicate<String, Room> check) {
        requireNonNull(media).setForgottenCheck(check);
    }

    /** Starts to serve and fetch evicted history. Call it once, before the first poll. */
    public Archives startArchives(ArchiveSettings settings, Runnable pollRequester) {
        archives = new Archives(context, peers, holderCounter, settings, pollRequester);
        return archives;
    }

    /** Starts to confirm redactions and to erase content. Call it once, before the first poll. */
    public Eraser startEraser(Function<Room, RoomView> views, Duration quarantine) {
        eraser = new Eraser(context, this, outbox, pulls, views, quarantine, peers::isStorageAvailable);
        return eraser;
    }

    /** Starts to delete the rooms that {@code isUnusedByClients} accepts, once other servers need nothing of them. Call it after {@link #startEraser}. */
    public void startDeletingRooms(Predicate<Room> isUnusedByClients) {
        requireNonNull(eraser)
                .startDeletingRooms(new ForgottenRoomDeleter.Usage(
                                isUnusedByClients,
                                consumer -> media == null ? () -> false : media.startUploadScan(consumer))
                        .addCondition(this::hasDeliveredLastEvents)
                        .addCondition(room -> !bundles.getUnjoinedRooms().isRetained(room.getId()))
                        .addCondition(room -> !invites.listInvitedRoomIds().contains(room.getId())));
    }

    /** See {@link OwnEventDelivery#hasDeliveredLastEvents}. */
    public boolean hasDeliveredLastEvents(Room room) {
        return ownEvents.hasDeliveredLastEvents(requireNonNull(replicator.findReplica(room.getId())));
    }

    @Override
    public Set<String> listUnverifiedFiles(Room room, int position, byte[] content) {
        return requireNonNull(media).listUnverifiedFiles(room, position, content);
    }

    @Override
    public void fetchCitedFiles(Room room, int position, Set<String> fileIds, String userId) {
        requireNonNull(media).fetchCitedFiles(room, position, fileIds, userId);
    }

    @Override
    public Set<String> listReportedContacts() {
        return getReports().getConnectedNames();
    }

    @Override
    public List<PeerStatus> getPeerStatuses() {
        return peers.getDirectory().getPeers().stream()
                .filter(peer -> !peer.getName().equals(context.getServerName()))
                .map(peer -> peer.getStatus(scheduler.getNow()))
                .toList();
    }

    /** Returns the peers from which the room is catching up. */
    public List<SourceStatus> getSourceStatuses(RoomId roomId) {
        RoomReplica replica = replicator.findReplica(roomId);
        return replica == null ? List.of() : replica.getSourceStatuses();
    }

    public List<Suspension> getSuspensions() {
        return replicator.getReplicas().stream()
                .flatMap(replica -> replica.getLinks().stream()
                        .filter(link -> link.getState().isSuspended())
                        .map(link -> new Suspension(
                                replica.getRoom().getId(),
                                link.getPeer().getName(),
                                link.getState().getBudget().getSuspendedUntil() - scheduler.getNow(),
                                link.getState().getBudget().getEvidence())))
                .toList();
    }

    /** Returns the events that this server cannot fetch from a peer until {@link #acceptErasureCode}. */
    public List<UnprovenErasures.Refusal> listUnprovenErasures() {
        return replicator.getUnprovenErasures().listRefusals();
    }

    /** Stores an operator's code, and resumes the fetches that needed it. Throws {@link MalformedDataException} for a wrong form. */
    public void acceptErasureCode(String code) {
        replicator.resumeAfterErasureCode(context.rooms().getErasureCodes().acceptCode(code));
    }

    /** Returns false once this server has learned that its own key is revoked or replaced, so that peers refuse it. */
    public boolean isOwnKeyCurrent() {
        return isKeyCurrent(context.identity().certificate());
    }

    @Override
    public boolean isServerRevoked(String serverName) {
        return new RecoveryNetwork(scheduler, peers, replicator).isRevoked(serverName);
    }

    public boolean isKeyCurrent(ServerCertificate certificate) {
        return peers.getDirectory().isCurrent(certificate);
    }

    /** Returns the servers, possibly including this one, whose key two processes have recently used. */
    public List<String> listDuplicatedServers() {
        return peers.getDuplicateKeys().listServerNames();
    }

    /** Stores a revocation and spreads it. Throws {@link MalformedDataException} unless the root key signed it. */
    public void addRevocation(Revocation revocation) {
        peers.getDirectory().addRevocation(revocation);
    }

    @Override
    public void onDialed(long connectionId, int roundTripMillis) {
        peers.handleDialed(connectionId, roundTripMillis);
    }

    @Override
    public void onSecured(long connectionId, ServerCertificate certificate) {
        peers.handleSecured(connectionId, certificate);
    }

    @Override
    public long onAccepted(ServerCertificate certificate, int roundTripMillis, int handshakeMillis) {
        return peers.handleAccepted(certificate, roundTripMillis, handshakeMillis);
    }

    @Override
    public void onFrame(long connectionId, byte[] frame) {
        peers.handleFrame(connectionId, frame);
    }

    @Override
    public void onPartialFrame(long connectionId) {
        peers.handlePartialFrame(connectionId);
    }

    @Override
    public void onWritten(long connectionId, int frameBytes) {
        peers.handleWritten(connectionId, frameBytes);
    }

    @Override
    public void onClosed(long connectionId) {
        peers.handleClosed(connectionId);
    }

    @Override
    public void onSynced(long token) {
        scheduler.completeSync(token);
    }

    public DiskState getDiskState() {
        return scheduler.getDisk();
    }

    @Override
    public void setStorageAvailable(boolean available) {
        peers.setStorageAvailable(available);
    }

    @Override
    public long poll() {
        peers.runInboundWork();
        replicator.publishAppended();
        scheduler.runDueTimers();
        peers.runOutboundWork();
        if (peers.hasWork() || replicator.hasUnpublishedEvents()) {
            return 0;
        }
        return Math.clamp(scheduler.getNextDueMillis() - scheduler.getNow(), 0, MAX_POLL_DELAY_MILLIS);
    }

    @Override
    public List<Effect> drainEffects() {
        return scheduler.drainEffects();
    }

    /** Returns {@code protocol}, which is this node or its decorator, above the layer that codes batches. */
    public BatchingProtocol addBatching(Protocol protocol) {
        return new BatchingProtocol(protocol, peers::findConnection);
    }

    @Override
    public CompletableFuture<Void> prepareSend(RoomId roomId) {
        return recovery.prepareSend(roomId).thenCompose(_ -> awaitReplica(roomId, RoomReplica::prepareSend));
    }

    @Override
    public CompletableFuture<Void> prepareMessage(RoomId roomId) {
        return recovery.prepareClientSend(roomId).thenCompose(_ -> awaitReplica(roomId, RoomReplica::prepareMessage));
    }

    @Override
    public CompletableFuture<Void> prepareClientSend(RoomId roomId) {
        return recovery.prepareClientSend(roomId).thenCompose(_ -> awaitReplica(roomId, RoomReplica::prepareSend));
    }

    private CompletableFuture<Void> awaitReplica(
            RoomId roomId, Function<RoomReplica, CompletableFuture<Void>> preparation) {
        RoomReplica replica = replicator.findReplica(roomId);
        return replica == null ? CompletableFuture.completedFuture(null) : preparation.apply(replica);
    }

    @Override
    public CompletableFuture<Void> prepareJoin(RoomId roomId, String userId, List<String> candidateServers) {
        return bundles.getUnjoinedRooms()
                .trackJoin(
                        roomId,
                        userId,
                        () -> bundles.prepareJoin(roomId, userId)
                                .thenCompose(isPrepared -> isPrepared
                                        ? CompletableFuture.completedFuture(null)
                                        : fetchHistory(roomId, userId, candidateServers))
                                .thenRun(() -> invites.requireWithdrawals(userId, roomId)));
    }

    private CompletableFuture<Void> fetchHistory(RoomId roomId, String userId, List<String> candidateServers) {
        return joinFetcher
                .prepareJoin(
                        roomId,
                        userId,
                        invites.listSourceNames(userId, roomId),
                        Stream.of(
                                        invites.streamWithdrawingServers(userId, roomId),
                                        candidateServers.stream(),
                                        bundles.listMemberNames(roomId).stream())
                                .flatMap(names -> names)
                                .toList())
                .whenComplete((_, failure) -> {
                    if (failure instanceof RemoteFailureException remote
                            && remote.getReason() == RemoteFailureException.Reason.UNREACHABLE) {
                        historyMail.requestHistory(roomId, userId);
                    }
                })
                .thenCompose(_ -> eraser == null
                        ? CompletableFuture.completedFuture(null)
                        : eraser.fetchExpiry(roomId, peers.getConnections()))
                .thenCompose(_ -> invites.findInviteId(userId, roomId)
                        .map(inviteId -> joinFetcher.awaitInvite(roomId, userId, inviteId))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }

    @Override
    public void declineInvite(String userId, RoomId roomId) {
        invites.declineInvite(userId, roomId);
        joinFetcher.cancelJoins(roomId, userId);
    }

    @Override
    public List<RemoteInvite> getInvites(String userId) {
        return invites.listInvites(userId);
    }

    @Override
    public List<RoomId> listInviteRoomIds(String userId) {
        return invites.listRoomIds(userId);
    }

    @Override
    public Set<String> listInvitedUserIds() {
        return invites.listUserIds();
    }

    @Override
    public boolean isInviteWithdrawn(String userId, RoomId roomId) {
        return invites.isInviteWithdrawn(userId, roomId);
    }

    @Override
    public void setAccountPredicate(Predicate<String> hasAccount) {
        invites.setAccountPredicate(hasAccount);
    }

    @Override
    public List<UndeliveredInvite> listUndeliveredInvites(RoomId roomId) {
        return invites.listUndeliveredInvites(roomId);
    }

    @Override
    public ServerIdentity getIdentity() {
        return context.identity();
    }

    @Override
    public TrustRoot getTrustRoot() {
        return context.trustRoot();
    }

    @Override
    public void addInviteListener(Consumer<String> listener) {
        invites.addListener(listener);
    }

    @Override
    public CompletableFuture<byte[]> sendQuery(String serverName, byte[] request) {
        return requests.sendQuery(serverName, request);
    }

    @Override
    public void syncBeforeResponse() {
        requests.syncBeforeResponse();
    }

    @Override
    public void setQueryHandler(BiFunction<String, byte[], byte[]> handler) {
        requests.setQueryHandler(handler);
    }

    @Override
    public OriginProbe createProbe(RoomId roomId, int position, String serverName) {
        return originProbes.createProbe(requireNonNull(context.rooms().findRoom(roomId)), position, serverName);
    }

    @Override
    public CatchUpState getCatchUpState() {
        if (!replicator.mayBeCatchingUp()) {
            return CatchUpState.NONE;
        }
        CatchUpState state = CatchUpState.NONE;
        for (RoomReplica replica : replicator.getReplicas()) {
            if (replica.isCatchingUp()) {
                if (replica.hasQueuedPacks()) {
                    return CatchUpState.IMPORTING;
                }
                state = CatchUpState.RECEIVING;
            }
        }
        return state;
    }

    @Override
    public @Nullable String findAdvanceBanSender(Room room, String userId) {
        return advanceBans.findBanSender(room, userId);
    }

    @Override
    public boolean hasPendingEvents(RoomId roomId) {
        RoomReplica replica = replicator.findReplica(roomId);
        return replica != null && replica.hasPendingEvents();
    }

    @Override
    public RoomStatus getRoomStatus(RoomId roomId) {
        RoomReplica replica = replicator.findReplica(roomId);
        if (replica == null) {
            return new RoomStatus(List.of(), Map.of(), 0);
        }
        Map<String, Long> unlinkedSince = replica.getDissemination().getUnreachableMembers();
        return new RoomStatus(
                List.copyOf(replica.getRoom().getServers().getJoinedServers()),
                roomBatches.selectUnreachableMembers(replica.getRoom(), unlinkedSince),
                replica.getPendingEventCount(),
                !unlinkedSince.isEmpty());
    }

    @Override
    public CompletableFuture<Set<String>> findHolders(RoomId roomId, EventId eventId) {
        return holderCounter.findHolderNames(roomId, eventId);
    }

    private final class PeerListener implements PeerManager.Listener {
        private static final int REQUEST_COST = 200;

        @Override
        public void onConnected(Connection connection) {
            relays.handleConnected(connection);
            logHost.handleConnected(connection);
            serverLog.handleConnected();
            recovery.handleConnected(connection);
            ownEvents.handleConnected(connection);
            invites.handleConnected(connection);
            outbox.handlePeerChanged(connection.getPeer());
        }

        @Override
        public void onHello(Connection connection) {
            relays.handleHello(connection);
            mailbox.handleHello(connection);
            roomBatches.handlePeerChanged(connection.getPeer());
            if (archives != null) {
                archives.handleHello(connection);
            }
            reports.handlePeerChanged();
        }

        @Override
        public void onDisconnected(Connection connection) {
            mailbox.handleDisconnected(connection);
            roomBatches.handlePeerChanged(connection.getPeer());
            relays.handleDisconnected(connection);
            reports.handleDisconnected(connection);
            replicator.handleDisconnected(connection);
            serverLog.handleDisconnected(connection);
            if (media != null) {
                media.handleDisconnected(connection);
            }
        }

        @Override
        public void onPeerChanged(Peer peer) {
            recovery.handlePeerChanged(peer);
            serverLog.handlePeerChanged();
            reports.handlePeerChanged();
            replicator.handlePeerChanged(peer);
            invites.handlePeerChanged(peer);
            mailbox.handlePeerChanged(peer);
            roomBatches.handlePeerChanged(peer);
            outbox.handlePeerChanged(peer);
        }

        @Override
        public long getLastBulkMillis() {
            return replicator.getLastBulkMillis();
        }

        @Override
        public long getLastAppendMillis() {
            return replicator.getLastAppendMillis();
        }

        @Override
        public boolean onStreamMessage(Connection connection, Message message) {
            return message instanceof Message.Relay relay
                    ? relays.routeCircuitMessage(connection, relay.body())
                    : replicator.routeStreamMessage(connection, message);
        }

        @Override
        public long onMessage(Connection connection, Message message) {
            switch (message) {
                case Query query -> {
                    return requests.handleQuery(connection, query);
                }
                case Message.Relay relay -> {
                    return relays.handleMessage(connection, relay.body());
                }
                case Message.Media mediaMessage
                when media != null -> {
                    return media.handleMessage(connection, mediaMessage.body());
                }
                case Message.ServerLog(LogMessage.Request request) -> {
                    return logHost.handleRequest(connection, request);
                }
                case Message.ServerLog(LogMessage.Response response) -> serverLog.handleResponse(connection, response);
                case Message.Archive archiveMessage
                when archives != null -> {
                    return archives.handleMessage(connection, archiveMessage);
                }
                case Message.Mailbox(MailboxMessage body) -> {
                    return mailbox.handleMessage(connection, body);
                }
                case Message.Reports(ReportMessage body) -> {
                    return reports.handleMessage(connection, body);
                }
                case Response response -> requests.handleResponse(connection, response);
                case Message.NearMembersQuery query -> joinPrefetcher.handleQuery(connection, query);
                case HoldersQuery query -> holderCounter.handleQuery(connection, query);
                case Message.InviteMessage invite -> invites.handleMessage(connection, invite);
                case Message.RoomDigests digests -> roomComparison.handleDigests(connection, digests);
                case RemovalHint hint -> removalSearch.handleHint(connection, hint);
                case Message.ErasureRequest request -> requireNonNull(eraser).handleRequest(connection, request);
                case Message.Pull pull -> {
                    return pulls.handleMessage(connection, pull);
                }
                case Message.ReadReceipts readReceipts -> {
                    return receipts.handleMessage(connection, readReceipts);
                }
                case Message.Answer answer -> outbox.handleAnswer(connection, answer);
                case Offer offer -> {
                    offers.answerOffer(connection, offer);
                    replicator.handleMessage(connection, offer);
                }
                case Message.Heads heads -> {
                    originProbes.handleHeads(connection, heads);
                    return replicator.handleMessage(connection, heads);
                }
                case RecoveryMessage recoveryMessage -> {
                    return recovery.handleMessage(connection, recoveryMessage);
                }
                case RoomMessage roomMessage -> {
                    if ((message instanceof Announce || message instanceof Link)
                            && replicator.findReplica(roomMessage.roomId()) == null) {
                        recovery.handleUnknownRoom(connection, roomMessage.roomId());
                    }
                    if (message instanceof Announce announce) {
                        bundles.handleAnnounce(connection.getPeer().getName(), announce);
                    }
                    return replicator.handleMessage(connection, roomMessage);
                }
                default -> {
                    // The rest of a stream that this server has canceled.
                    return message instanceof PackChunk chunk ? chunk.bytes().length / 500 : 0;
                }
            }
            return REQUEST_COST;
        }
    }
}
