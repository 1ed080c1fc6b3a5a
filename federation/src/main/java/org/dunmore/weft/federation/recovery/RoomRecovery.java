package org.dunmore.weft.federation.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.salvage.SalvageImporter;
import org.dunmore.weft.federation.wire.Message.InviteDecline;
import org.dunmore.weft.federation.wire.Message.RecoveryMessage;
import org.dunmore.weft.federation.wire.Message.RoomList;
import org.dunmore.weft.federation.wire.Message.RoomListRequest;
import org.dunmore.weft.federation.wire.Message.RoomProof;
import org.dunmore.weft.federation.wire.Message.RoomProofRequest;
import org.dunmore.weft.federation.wire.Message.TagAction;
import org.dunmore.weft.federation.wire.Message.TransactionTags;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Catches up before answering. Any start may be from an old or empty disk, so the server asks its peers which rooms it has
 * written in, fetches what it lacks, and meanwhile makes clients wait. docs/reference/recovery.md gives the rules.
 */
public final class RoomRecovery implements RecoveryGate {
    private static final Logger LOG = LoggerFactory.getLogger(RoomRecovery.class);

    /** How long clients wait for a first answer from a peer, plus {@link #CONTACT_ROUND_TRIPS} once TCP has reached it. */
    private static final long CONTACT_TIMEOUT_MILLIS = 1500;

    /** TCP, TLS, the list, the proof and one to spare. */
    private static final int CONTACT_ROUND_TRIPS = 5;

    private static final int FAR_PEER_ROUND_TRIPS = 3;
    private static final int MAX_ROUND_TRIP_MILLIS = 3000;

    /** The limit on all waiting since the start. Only a room that was provably lost and has come back raises it. */
    private static final long MAX_WAIT_MILLIS = 60_000;

    private static final long WAIT_MILLIS_PER_RESTORED_ROOM = 200;

    /** Every peer that connects within this time of the start is asked for its list. */
    private static final long START_PERIOD_MILLIS = 10_000;

    /** After this time since the start, a peer's claim of further servers no longer prolongs the comparison. */
    private static final long MAX_DIRECTORY_WAIT_MILLIS = 600_000;

    private static final long WAITING_POLL_MILLIS = 20;
    private static final long BACKGROUND_POLL_MILLIS = 500;
    private static final long UNCOMPARED_PEER_POLL_MILLIS = 10_000;

    /** It came with {@link RoomList#DIRECTORY_LOST}. A peer without it may be wiped, and cannot report that. */
    private static final String DIRECTORY_LOST_FEATURE = InviteDecline.FEATURE;

    /** What recovery needs from the rest of the node. */
    public interface Network {
        /** Returns every known server, which may include this one. */
        Collection<Peer> getPeers();

        /** Returns whether the directory has a descriptor of {@code peer} whose key is not revoked. */
        boolean hasCurrentKey(Peer peer);

        /** Returns whether the directory knows {@code serverName}, and its latest key is revoked. */
        boolean isRevoked(String serverName);

        /** Asks for a connection. The request lapses unless it is repeated every second. */
        void requestConnection(Peer peer, boolean urgent);

        /** Fetches the room, which may be unknown so far, at least up to {@code eventId}. The peer holds that event. */
        void fetchRoom(Connection connection, RoomId roomId, EventId eventId);

        /** Returns whether a peer has named more directory records than have arrived. */
        boolean isDirectoryArriving();

        boolean isDialingUnknownSeed();

        /** Returns whether there is a seed, and the server at each seed's address passes {@code predicate}. */
        boolean matchesAllSeeds(Predicate<Peer> predicate);

        boolean isStorageAvailable();

        boolean isReceivingLargeGap();
    }

    private record Waiter(BooleanSupplier condition, long deadlineMillis, CompletableFuture<Boolean> result) {}

    private final NodeContext context;
    private final Scheduler scheduler;
    private final Network network;
    private final RoomCompleteness completeness;
    private final UncomparedPeers uncomparedPeers;
    private final LostDirectory lostDirectory;
    private final RoomLister lister;
    private final LongestRoundTrip longestRoundTrip;
    private final TransactionBackup transactions;
    private final DirectorySweep sweep;
    private final Alarm alarm;
    private final Backoff relistBackoff = new Backoff(10_000, 3_600_000);
    private final long startMillis;
    private final boolean startedWithoutPeers;

    /** Whether the disk may be older than its first contact with another server, so that its directory may lack all peers. */
    private final boolean dependsOnSeeds;

    private final Map<Peer, PeerComparison> comparisons = new LinkedHashMap<>();
    private final Map<Peer, Long> firstKnownMillis = new HashMap<>();

    /** The peers that have {@link #DIRECTORY_LOST_FEATURE}, and have sent a list without {@link RoomList#DIRECTORY_LOST}. */
    private final Set<Peer> peersWithDirectory = new HashSet<>();

    /** The peers whose latest list had that value. */
    private final Set<Peer> peersWithoutDirectory = new LinkedHashSet<>();

    private final List<Waiter> waiters = new ArrayList<>();
    private final AuthoredEvents authoredEvents;

    private @Nullable DataLoss dataLoss;
    private @Nullable SalvageImporter salvageImporter;
    private BooleanSupplier serverLogReturning = () -> false;
    private BooleanSupplier serverLogIncomplete = () -> false;
    private Predicate<Peer> mayHoldEvents = _ -> true;
    private Predicate<RoomId> awaitsServerLog = _ -> false;
    private Predicate<RoomId> importsTail = _ -> false;
    private Runnable lossListener = () -> {};
    private boolean recovering;
    private boolean lossSuspected;
    private boolean hasBundleComparison;
    private boolean waiting = true;

    /** Whether the wait after the start has ended. From then on a held room waits only for events of this server. */
    private boolean serving;

    /** Whether clients wait, without a timeout, because this server cannot store events that it has provably lost. */
    private boolean awaitsStorage;

    private long lastContactMillis;

    /** Until then, a peer that has sent its list may still send the descriptors of servers that the directory lacks. */
    private long directoryDeadlineMillis = Scheduler.DISTANT_PAST;

    private long nextWipedPeerPollMillis = Scheduler.DISTANT_PAST;
    private long lastUpdateMillis;
    private long remainingWaitMillis = MAX_WAIT_MILLIS;

    public RoomRecovery(NodeContext context, Network network) {
        this.context = context;
        this.network = network;
        scheduler = context.scheduler();
        startMillis = scheduler.getNow();
        lastContactMillis = startMillis;
        lastUpdateMillis = startMillis;
        dataLoss = DataLoss.readFrom(context.store());
        recovering = dataLoss != null;
        uncomparedPeers = new UncomparedPeers(context, network);
        authoredEvents = new AuthoredEvents(context.store(), uncomparedPeers);
        if (recovering && !uncomparedPeers.isActive()) {
            uncomparedPeers.startComparison();
        }
        lossSuspected = recovering || (uncomparedPeers.isActive() && !uncomparedPeers.hasTimedOut());
        if (dataLoss != null) {
            LOG.warn(
                    "data_directory lacks data that it once held ({}); comparing every room with other servers",
                    dataLoss.cause());
        }
        network.getPeers().forEach(peer -> firstKnownMillis.put(peer, Scheduler.DISTANT_PAST));
        startedWithoutPeers =
                network.getPeers().stream().allMatch(peer -> peer.getName().equals(context.getServerName()));
        boolean hasSeeds =
                !context.settings().addresses().containsAll(context.settings().seeds());
        lostDirectory = new LostDirectory(context.store(), dataLoss, !startedWithoutPeers);
        dependsOnSeeds = lostDirectory.isLost()
                || (startedWithoutPeers
                        && hasSeeds
                        && (lossSuspected || context.rooms().getRooms().isEmpty()));
        completeness = new RoomCompleteness(context.rooms());
        context.rooms().addDeletionListener(room -> {
            completeness.removeRoom(room.getId());
            authoredEvents.removeRoom(room.getId());
        });
        transactions = new TransactionBackup(context);
        longestRoundTrip = new LongestRoundTrip(context);
        lister = new RoomLister(context);
        alarm = new Alarm(scheduler, this::updateRecovery);
        sweep = new DirectorySweep(context, this, completeness, uncomparedPeers, network);
        alarm.wakeNow();
    }

    @Override
    public boolean isReady(@Nullable RoomId roomId) {
        Room room = roomId == null ? null : context.rooms().findRoom(roomId);
        return isServing(roomId) && (room == null || (room.getRestrictions().isEmpty() && !room.awaitsOwnEvents()));
    }

    @Override
    public boolean isServing(@Nullable RoomId roomId) {
        if (isSalvaging(roomId)) {
            return false;
        }
        if (awaitsStorage
                && (roomId == null || (completeness.isIncomplete(roomId) && !authoredEvents.containsRoom(roomId)))) {
            return false;
        }
        if (!waiting || roomId == null) {
            return !waiting;
        }
        return authoredEvents.containsRoom(roomId)
                || (context.rooms().findRoom(roomId) != null
                        && (serving
                                || !(completeness.isUncompared(roomId)
                                        ? awaitsMember(roomId)
                                        : awaitsOtherHolder(roomId)))
                        // A member that is about to connect may hold the tags of the returned events.
                        && !(completeness.wasIncomplete(roomId) && awaitsContact(scheduler.getNow()))
                        && comparisons.values().stream().noneMatch(comparison -> comparison.isRestoring(roomId)));
    }

    @Override
    public CompletableFuture<Boolean> awaitCondition(BooleanSupplier condition, long timeoutMillis) {
        if (condition.getAsBoolean()) {
            return CompletableFuture.completedFuture(true);
        }
        alarm.wakeAfter(WAITING_POLL_MILLIS);
        waiters.add(new Waiter(condition, scheduler.getNow() + timeoutMillis, new CompletableFuture<>()));
        return waiters.getLast().result;
    }

    /** Completes when an event authored in {@code roomId} will not needlessly fork this server's chain. */
    public CompletableFuture<Void> prepareSend(RoomId roomId) {
        return awaitCondition(() -> isReady(roomId), Scheduler.NEVER).thenRun(() -> {});
    }

    /** Like {@link #prepareSend}, but also completes under pending restrictions. */
    public CompletableFuture<Void> prepareClientSend(RoomId roomId) {
        return awaitCondition(() -> isServing(roomId), Scheduler.NEVER).thenRun(() -> {});
    }

    @Override
    public void recordAuthoredEvent(Room room, StoredEvent event) {
        authoredEvents.recordEvent(room, event);
    }

    @Override
    public boolean isAuthoredSinceStart(Room room, int position) {
        return authoredEvents.containsStateEvent(room.getId(), position);
    }

    @Override
    public boolean isRecovering(RoomId roomId) {
        return recovering
                && (completeness.isUncompared(roomId)
                        || completeness.isIncomplete(roomId)
                        || (context.rooms().findRoom(roomId) == null
                                ? awaitsPeerComparison()
                                : !authoredEvents.containsCreateEvent(roomId) && awaitsServerLog.test(roomId)));
    }

    @Override
    public boolean isIncomplete(RoomId roomId) {
        return completeness.isIncomplete(roomId);
    }

    @Override
    public boolean mayLackEvents(@Nullable RoomId roomId) {
        if (salvageImporter != null && salvageImporter.hasPendingEvents(roomId)) {
            return true;
        }
        return roomId == null
                ? completeness.getIncompleteCount() > 0 || awaitsPeerComparison()
                : completeness.isIncomplete(roomId)
                        || (!authoredEvents.containsCreateEvent(roomId) && awaitsHolder(roomId));
    }

    @Override
    public boolean mayLackRooms() {
        return !uncomparedPeers.hasTimedOut() && hasUncomparedPeer();
    }

    @Override
    public RecoveryStatus getStatus() {
        return new RecoveryStatus(
                dataLoss,
                recovering,
                completeness.getUncomparedCount(),
                completeness.getIncompleteCount(),
                uncomparedPeers.streamPeers().map(Peer::getName).sorted().toList());
    }

    /** Returns the number that a bundle must repeat to show that it was written after the loss, or null if none is needed. */
    public @Nullable Long findLossId() {
        return uncomparedPeers.findLossId();
    }

    /** Records a loss if a bundle of {@code peer} has returned events that this server wrote before its start. */
    public void detectReturnedEvents(Peer peer, RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        if (room != null && completeness.detectReturnedEvents(room)) {
            recordLoss(peer);
        }
    }

    /** Suspects a wipe if the disk knew no peer at the start. A bundle has shown a descriptor of this server from another disk. */
    public void handleDescriptorOfOtherDisk() {
        if (startedWithoutPeers && !lossSuspected) {
            suspectLoss();
        }
    }

    /**
     * Takes a completely imported bundle of {@code peer}, with all its {@code roomIds}, in place of a list. After a loss, only
     * one that repeats its {@code lossId} counts.
     */
    public void recordBundleComparison(Peer peer, @Nullable Long lossId, Collection<RoomId> roomIds) {
        if (!uncomparedPeers.isActive()) {
            hasBundleComparison = true;
        } else if (Objects.equals(findLossId(), lossId)) {
            roomIds.forEach(roomId -> completeness.recordCompared(roomId, peer));
            uncomparedPeers.recordCompared(peer);
            hasBundleComparison = true;
        }
        alarm.wakeNow();
    }

    @Override
    public void recordTransaction(Room room, byte[] transaction, StoredEvent event) {
        transactions.recordTransaction(room, transaction, event);
    }

    @Override
    public @Nullable StoredEvent findRecoveredEvent(Room room, byte[] transaction) {
        return transactions.findRecoveredEvent(room, transaction);
    }

    /** Makes the comparison cover every server, and wait as long as it progresses, on a sign of a loss that is no proof. */
    public void suspectLoss() {
        uncomparedPeers.startComparison();
        resumeComparison();
    }

    /** Returns whether the wait has ended, and what {@code peer} returns is part of the loss for which it did. */
    public boolean isAcceptedLoss(Peer peer) {
        return uncomparedPeers.isAcceptedLoss(peer);
    }

    private void resumeComparison() {
        if (!lossSuspected) {
            lossSuspected = true;
            lastContactMillis = scheduler.getNow();
            network.getPeers().stream().filter(Peer::isConnected).forEach(this::openComparison);
        }
        sweep.resumeSweep();
        alarm.wakeNow();
        lossListener.run();
    }

    /** Sets the test for the servers that may hold lost events. The others are compared too, but delay nothing. */
    public void setHolderPredicate(Predicate<Peer> predicate) {
        mayHoldEvents = predicate;
    }

    /** Sets the test for the held rooms of which the server log may still return events. */
    public void setArchivedRoomPredicate(Predicate<RoomId> predicate) {
        awaitsServerLog = predicate;
    }

    /** Sets the test for the rooms whose latest events are on this disk, in chunks that are being imported. */
    public void setTailImportPredicate(Predicate<RoomId> predicate) {
        importsTail = predicate;
    }

    /** Sets the callback for each change of {@link #findLossId} or {@link #hasTimedOut} that no timer causes. */
    public void setLossListener(Runnable listener) {
        lossListener = listener;
    }

    /** Ends the wait for the uncompared servers, as its timeout does. Returns false if there is no such wait. */
    public boolean acceptLoss() {
        if (!uncomparedPeers.isActive() || uncomparedPeers.hasTimedOut()) {
            return false;
        }
        uncomparedPeers.forceTimeout();
        alarm.wakeNow();
        lossListener.run();
        return true;
    }

    /** Returns whether the servers that have not answered since the latest loss are no longer awaited. */
    public boolean hasTimedOut() {
        return uncomparedPeers.hasTimedOut();
    }

    /** Returns whether a known loss has left this server with an earlier or an empty disk, as opposed to a damaged one. */
    public boolean hasOldDisk() {
        return dataLoss != null && lostDirectory.isOldDisk(dataLoss);
    }

    /** Returns whether {@code peer} is dialed until it has listed its rooms. */
    public boolean isUncompared(Peer peer) {
        return uncomparedPeers.containsPeer(peer);
    }

    /** Returns whether the directory may lack servers that this disk once knew. */
    public boolean mayLackServers() {
        return lostDirectory.isLost() || awaitsDirectory();
    }

    /** The same for the comparison of rooms, which also accepts the directory of a bundle. */
    private boolean awaitsDirectory() {
        return (dependsOnSeeds
                        && !hasBundleComparison
                        && (lostDirectory.isLost() || !hasAnyList())
                        && getUptimeMillis() < UncomparedPeers.TIMEOUT.toMillis())
                || (uncomparedPeers.isActive()
                        && (scheduler.getNow() < directoryDeadlineMillis
                                || (getUptimeMillis() < MAX_DIRECTORY_WAIT_MILLIS && network.isDirectoryArriving())));
    }

    public void handleConnected(Connection connection) {
        Peer peer = connection.getPeer();
        handlePeerChanged(peer);
        longestRoundTrip.recordRoundTrip(Math.min(peer.getRoundTripMillis(), MAX_ROUND_TRIP_MILLIS));
        transactions.handleConnected(connection);
        if (lossSuspected
                || uncomparedPeers.containsPeer(peer)
                || comparisons.containsKey(peer)
                || sweep.hasDialed(peer)
                || getUptimeMillis() < START_PERIOD_MILLIS
                || !hasAnyList()
                || completeness.streamUncomparedMembers().anyMatch(members -> members.contains(peer.getName()))) {
            openComparison(peer).advanceComparison(scheduler.getNow());
            alarm.wakeNow();
        }
    }

    /** Takes note of a server that may be new to the directory. */
    public void handlePeerChanged(Peer peer) {
        if (firstKnownMillis.putIfAbsent(peer, scheduler.getNow()) == null && lossSuspected && waiting) {
            lastContactMillis = scheduler.getNow();
        }
        if ((uncomparedPeers.containsPeer(peer) || context.settings().isBehindNat()) && !sweep.hasDialed(peer)) {
            sweep.resumeSweep();
        }
    }

    /** Reacts to a peer that treats this server as a member of {@code roomId}, which it does not hold. */
    public void handleUnknownRoom(Connection connection, RoomId roomId) {
        openComparison(connection.getPeer()).handleUnknownRoom(roomId);
        alarm.wakeAfter(WAITING_POLL_MILLIS);
    }

    /** Returns the cost. Throws {@link MalformedDataException} for a false proof. */
    public long handleMessage(Connection connection, RecoveryMessage message) {
        Peer peer = connection.getPeer();
        return switch (message) {
            case RoomListRequest request ->
                lister.sendRoomList(
                        connection,
                        request,
                        lostDirectory.isLost()
                                ? RoomList.DIRECTORY_LOST
                                : scheduler.getNow() - requireNonNull(firstKnownMillis.get(peer)));
            case RoomProofRequest request -> lister.sendRoomProof(connection, request.roomId());
            case RoomList page -> {
                if (page.knownForMillis() == RoomList.DIRECTORY_LOST) {
                    peersWithoutDirectory.add(peer);
                } else {
                    peersWithoutDirectory.remove(peer);
                    if (!connection.lacksFeature(DIRECTORY_LOST_FEATURE)) {
                        peersWithDirectory.add(peer);
                    }
                }
                if (page.knownForMillis() > getUptimeMillis() && startedWithoutPeers && !hasAnyList()) {
                    suspectLoss();
                }
                // A peer that an earlier run has compared may know this server only from that run.
                if (page.knownForMillis() > getUptimeMillis() && !uncomparedPeers.isCompared(peer)) {
                    lostDirectory.endWait();
                }
                if (!hasListed(peer)) {
                    directoryDeadlineMillis =
                            Math.max(directoryDeadlineMillis, scheduler.getNow() + getContactTimeoutMillis(peer));
                }
                alarm.wakeNow();
                yield openComparison(peer).handleRoomList(connection, page);
            }
            case TransactionTags tags ->
                tags.action() != TagAction.RETURN || openComparison(peer).acceptTags()
                        ? transactions.handleTags(connection, tags)
                        : tags.tags().length / TransactionTags.TAG_BYTES;
            case RoomProof proof -> openComparison(peer).handleRoomProof(connection, proof);
        };
    }

    @Override
    public boolean isLossSuspected() {
        return lossSuspected;
    }

    /** Sets the server log's replicas, which hold the tags of rooms without another member. */
    public void setReplicas(Collection<Peer> replicas) {
        transactions.setReplicas(Set.copyOf(replicas));
    }

    /** A recovery does not finish while the server log {@code isReturning}, and its loss ID stays while that {@code isIncomplete}. */
    public void setServerLogPredicates(BooleanSupplier isReturning, BooleanSupplier isIncomplete) {
        serverLogReturning = isReturning;
        serverLogIncomplete = isIncomplete;
    }

    /** Returns whether clients wait, and no peer has sent its list since the start. */
    public boolean awaitsFirstList() {
        return waiting && !hasAnyList();
    }

    /** Returns whether clients wait for peers that may be about to connect. */
    public boolean isContactingPeers() {
        return waiting && !serving && (awaitsContact(scheduler.getNow()) || awaitsFarPeer(scheduler.getNow()));
    }

    boolean hasListed(Peer peer) {
        PeerComparison comparison = comparisons.get(peer);
        return comparison != null && comparison.isListed();
    }

    private long getUptimeMillis() {
        return scheduler.getNow() - startMillis;
    }

    public void setSalvageImporter(SalvageImporter importer) {
        salvageImporter = importer;
    }

    @Override
    public boolean isSalvaging(@Nullable RoomId roomId) {
        return (salvageImporter != null && salvageImporter.blocksAnswers(roomId))
                || (roomId != null && importsTail.test(roomId));
    }

    /** Returns whether the room's members and {@code serverNames} have returned all that they hold, or have timed out. */
    public boolean hasComparedHolders(Room room, Set<String> serverNames) {
        return !waiting
                && scheduler.getNow() >= directoryDeadlineMillis
                && (uncomparedPeers.hasTimedOut()
                        || (!completeness.isIncomplete(room.getId())
                                && (!dependsOnSeeds || !awaitsPeerComparison())
                                && uncomparedPeers
                                        .streamPeers()
                                        .map(Peer::getName)
                                        .noneMatch(name -> serverNames.contains(name)
                                                || room.getServers().isJoined(name))));
    }

    /** Records the proven loss of {@code eventId}, and fetches it. */
    void restoreRoom(Connection connection, RoomId roomId, EventId eventId) {
        completeness.recordMissingEvent(roomId, eventId);
        fetchEvent(connection, roomId, eventId);
        recordLoss(connection.getPeer());
    }

    void fetchEvent(Connection connection, RoomId roomId, EventId eventId) {
        network.fetchRoom(connection, roomId, eventId);
    }

    void recordLoss(Peer holder) {
        if (!recovering) {
            LOG.warn(
                    "{} holds events that this server signed and data_directory lacks: the disk is old or was wiped. Fetching rooms from the other servers",
                    holder.getName());
            recovering = true;
            dataLoss = dataLoss != null
                    ? dataLoss
                    : new DataLoss(DataLoss.Cause.MISSING_OWN_EVENTS, scheduler.getWallMillis());
            dataLoss.writeTo(context.store());
            if (isAcceptedLoss(holder)) {
                uncomparedPeers.forceTimeout();
                resumeComparison();
            } else {
                suspectLoss();
            }
        } else if (!waiting) {
            sweep.resumeSweep();
            alarm.wakeNow();
        }
    }

    long getContactDeadlineMillis(Peer peer) {
        return lastContactMillis + getContactTimeoutMillis(peer);
    }

    public static long getContactTimeoutMillis(Peer peer) {
        return CONTACT_TIMEOUT_MILLIS
                + (long) CONTACT_ROUND_TRIPS * Math.min(peer.getRoundTripMillis(), MAX_ROUND_TRIP_MILLIS);
    }

    private boolean hasAnyList() {
        return comparisons.values().stream().anyMatch(PeerComparison::isListed);
    }

    private PeerComparison openComparison(Peer peer) {
        if (lossSuspected && waiting && !comparisons.containsKey(peer)) {
            lastContactMillis = scheduler.getNow();
        }
        return comparisons.computeIfAbsent(
                peer, _ -> new PeerComparison(context, this, completeness, uncomparedPeers, peer));
    }

    private void updateRecovery() {
        long now = scheduler.getNow();
        remainingWaitMillis += WAIT_MILLIS_PER_RESTORED_ROOM * completeness.removeArrivedEvents()
                - (waiting && !awaitsStorage ? now - lastUpdateMillis : 0);
        lastUpdateMillis = now;
        if (awaitsStorage && network.isStorageAvailable()) {
            comparisons.values().forEach(PeerComparison::restartTimeout);
        }
        List.copyOf(comparisons.values()).forEach(comparison -> comparison.advanceComparison(now));
        // Once clients have been answered, only an unrepaired loss makes them wait again.
        waiting = (waiting || recovering)
                && remainingWaitMillis > 0
                && (awaitsContact(now)
                        || awaitsFarPeer(now)
                        || comparisons.values().stream().anyMatch(PeerComparison::isAwaited));
        awaitsStorage =
                (waiting || awaitsStorage) && !network.isStorageAvailable() && completeness.getIncompleteCount() > 0;
        serving |= !waiting;
        if (uncomparedPeers.isActive()) {
            if (uncomparedPeers.hasTimedOut()
                    || network.matchesAllSeeds(seed -> hasListed(seed) && peersWithDirectory.contains(seed))) {
                lostDirectory.endWait();
            }
            recordComparedPeers();
            if (!waiting) {
                pollWipedPeers(now);
                repeatComparisons(now);
                finishIfComplete();
            }
            alarm.wakeAt(now < directoryDeadlineMillis ? directoryDeadlineMillis : now + UNCOMPARED_PEER_POLL_MILLIS);
        }
        if (waiting
                || comparisons.values().stream().anyMatch(PeerComparison::isActive)
                || completeness.getIncompleteCount() > 0) {
            alarm.wakeAfter(waiting ? WAITING_POLL_MILLIS : BACKGROUND_POLL_MILLIS);
        }
        releaseWaiters(now);
    }

    private void recordComparedPeers() {
        comparisons.forEach((peer, comparison) -> {
            if (comparison.isComplete()) {
                uncomparedPeers.recordCompared(peer);
            }
        });
        uncomparedPeers.saveIfDue();
    }

    /** Only a later list shows that a wiped seed has regained its directory. */
    private void pollWipedPeers(long now) {
        if (!lostDirectory.isLost() || peersWithoutDirectory.isEmpty()) {
            return;
        }
        if (now >= nextWipedPeerPollMillis) {
            nextWipedPeerPollMillis = now + UNCOMPARED_PEER_POLL_MILLIS;
            for (Peer peer : peersWithoutDirectory) {
                network.requestConnection(peer, false);
                openComparison(peer).requestList();
            }
        }
        alarm.wakeAt(nextWipedPeerPollMillis);
    }

    /**
     * A member's list may have lacked a room because that member was recovering too. A peer may have listed events that it no
     * longer serves, because it has since learned of this server's removal.
     */
    private void repeatComparisons(long now) {
        if (now >= relistBackoff.getEndMillis()) {
            relistBackoff.recordFailure(now);
            completeness.removeUnsharedRooms();
            Set<String> memberNames =
                    completeness.streamUncomparedMembers().flatMap(Set::stream).collect(Collectors.toSet());
            comparisons.forEach((peer, comparison) -> {
                if (uncomparedPeers.containsPeer(peer)) {
                    comparison.restartIfStalled();
                } else if (recovering && memberNames.contains(peer.getName())) {
                    comparison.requestList();
                }
            });
        }
        alarm.wakeAt(relistBackoff.getEndMillis());
    }

    private void finishIfComplete() {
        if (recovering
                && completeness.getIncompleteCount() == 0
                && !serverLogReturning.getAsBoolean()
                && !awaitsRoomComparison()
                && !awaitsPeerComparison()) {
            LOG.info(
                    "recovery finished: every shared room has been compared with another member. Servers that did not complete the comparison: {}",
                    getStatus().uncomparedServerNames());
            recovering = false;
            DataLoss.deleteFrom(context.store());
        }
        if (!recovering && !hasUncomparedPeer() && !serverLogIncomplete.getAsBoolean()) {
            uncomparedPeers.finishComparison();
            authoredEvents.deleteCreations();
        }
    }

    /** Returns whether an uncompared room has another member that may still answer. */
    private boolean awaitsRoomComparison() {
        return !uncomparedPeers.hasTimedOut()
                && completeness
                        .streamUncomparedMembers()
                        .flatMap(Set::stream)
                        .anyMatch(name -> !name.equals(context.getServerName()) && !network.isRevoked(name));
    }

    private boolean awaitsPeerComparison() {
        return !uncomparedPeers.hasTimedOut()
                && (awaitsDirectory() || uncomparedPeers.streamPeers().anyMatch(mayHoldEvents));
    }

    /** No stored row names the members of a room that is not held, so any server may be one. */
    private boolean awaitsHolder(RoomId roomId) {
        return context.rooms().findRoom(roomId) == null ? mayLackRooms() : awaitsPeerComparison();
    }

    private boolean hasUncomparedPeer() {
        return awaitsDirectory() || uncomparedPeers.streamPeers().findAny().isPresent();
    }

    /**
     * After a loss, the stored members may be outdated, and a member that has confirmed the room may be as stale as this
     * server. So the room also waits for the other peers, while they respond.
     */
    private boolean awaitsOtherHolder(RoomId roomId) {
        if (!lossSuspected) {
            return false;
        }
        long now = scheduler.getNow();
        boolean awaitsNonMembers = getUptimeMillis() < START_PERIOD_MILLIS;
        RoomServers members = requireNonNull(context.rooms().findRoom(roomId)).getServers();
        Predicate<Peer> isRelevant = peer -> awaitsNonMembers || members.isJoined(peer.getName());
        return (awaitsNonMembers && now < lastContactMillis + CONTACT_TIMEOUT_MILLIS)
                || streamConnectingPeers(now).anyMatch(isRelevant)
                || comparisons.entrySet().stream()
                        .anyMatch(entry -> isRelevant.test(entry.getKey())
                                && entry.getValue().isProgressingFor(roomId, now));
    }

    /** Without a suspected loss the stored members are trusted, so a slow or hostile non-member delays no room. */
    private boolean awaitsMember(RoomId roomId) {
        long now = scheduler.getNow();
        RoomServers members = requireNonNull(context.rooms().findRoom(roomId)).getServers();
        Stream<Peer> awaitedPeers = Stream.concat(
                streamConnectingPeers(now),
                comparisons.entrySet().stream()
                        .filter(entry -> entry.getValue().isAwaitedFor(roomId))
                        .map(Map.Entry::getKey));
        return now < lastContactMillis + CONTACT_TIMEOUT_MILLIS
                || awaitedPeers.anyMatch(peer -> lossSuspected || members.isJoined(peer.getName()));
    }

    private boolean awaitsContact(long now) {
        boolean expectsPeer = lossSuspected || completeness.getUncomparedCount() > 0 || !hasAnyList();
        return (expectsPeer && now < lastContactMillis + CONTACT_TIMEOUT_MILLIS)
                || (startedWithoutPeers && !hasAnyList() && network.isDialingUnknownSeed())
                || streamConnectingPeers(now).findAny().isPresent();
    }

    private Stream<Peer> streamConnectingPeers(long now) {
        return sweep.streamUnlistedPeers()
                .filter(peer -> !peer.isUnreachable() && now < getContactDeadlineMillis(peer));
    }

    /**
     * Room lists also wait for a second dial, because the first can time out before the round trip is known, and for a wiped
     * server's directory.
     */
    boolean awaitsFarPeer(long now) {
        return now
                        < lastContactMillis
                                + CONTACT_TIMEOUT_MILLIS
                                + (long) FAR_PEER_ROUND_TRIPS * longestRoundTrip.getMillis()
                && ((startedWithoutPeers && lossSuspected)
                        || sweep.streamUnlistedPeers().findAny().isPresent());
    }

    private void releaseWaiters(long now) {
        List<Waiter> current = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : current) {
            boolean ready = waiter.condition.getAsBoolean();
            if (ready || now >= waiter.deadlineMillis) {
                waiter.result.complete(ready);
            } else {
                waiters.add(waiter);
                alarm.wakeAfter(WAITING_POLL_MILLIS);
            }
        }
    }
}
