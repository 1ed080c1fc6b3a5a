package org.dunmore.weft.federation.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.reconcile.Subscription;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches a room's history from one candidate server after another, so that a local user can join. */
public final class JoinFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(JoinFetcher.class);

    private static final int MAX_CANDIDATES = 24;

    /** The further candidates that former members name, directly or in their copies of the room. */
    private static final int MAX_REFERRED_CANDIDATES = 32;

    private static final int MAX_WAITING_JOINS = 4096;

    /** How long a join waits for the room's links to bring an invite that its server has delivered directly. */
    private static final long INVITE_TIMEOUT_MILLIS = 15_000;

    /** A longer join is logged, with the ends of its first attempts. */
    private static final long SLOW_JOIN_MILLIS = 10_000;

    private static final int MAX_LOGGED_STEPS = 12;

    private static final long POLL_MILLIS = 50;
    private static final long CHECK_INTERVAL_MILLIS = 1000;

    /** How long a join waits for gossip to name a candidate server, once a peer is connected. */
    private static final long DIRECTORY_TIMEOUT_MILLIS = 4000;

    /** After these times without a connection the next candidate is tried, and the first keeps being dialed. */
    private static final long CONNECT_TIMEOUT_MILLIS = 8000;

    private static final long UNREACHABLE_TIMEOUT_MILLIS = 1000;

    /** How long after its request, or its last new event, a join waits for a source that does not answer at all. */
    private static final long SILENT_SOURCE_TIMEOUT_MILLIS = 15_000;

    /** The same for a source that has answered a dial, as an overloaded one does, or has failed none, and for the directory of a new server. */
    private static final long SLOW_SOURCE_TIMEOUT_MILLIS = 50_000;

    private static final long STALL_TIMEOUT_MILLIS = 15_000;

    /** A source's fetch of evicted history fails no sooner than this. */
    private static final long MIN_FAILED_FETCH_MILLIS = 2000;

    /** A source whose bytes bring no event in this time goes behind the other candidates, and the time doubles. */
    private static final long INITIAL_EVENT_TIMEOUT_MILLIS = 8000;

    /** The largest pack takes 200 s at 256 kbit/s. */
    private static final long MAX_EVENT_TIMEOUT_MILLIS = 256_000;

    /**
     * The limit while a named server that refused is connected: it may have received the room or the invite since. It
     * ends when the doubling reaches {@link #MAX_EVENT_TIMEOUT_MILLIS}, so that a longer pack can arrive.
     */
    private static final long MAX_TIMEOUT_WITH_ALTERNATIVE_MILLIS = 32_000;

    /** How long all sources together may bring no event, plus the time that their bytes take at 8 kbit/s. */
    private static final long EVENTLESS_TIMEOUT_MILLIS = 100_000;

    /**
     * A request gets a retryable error after this long without a new event of its room, or a stored pack of another
     * room from its source, because unverified bytes can extend its fetch.
     */
    private static final long RESPONSE_TIMEOUT_MILLIS = 115_000;

    private static final int SLOW_LINK_BYTES_PER_MILLISECOND = 1;

    /** The limit on the time that other rooms' packs on the same connection add to the wait for an event. */
    private static final long MAX_QUEUE_MILLIS = 900_000;

    /**
     * A running fetch. The room last grew, to {@code roomLength}, or the fetch began, at {@code lastEventMillis}. The
     * source had then sent {@code byteCount}, and {@code otherByteCount} in other rooms' large packs.
     */
    private record Attempt(
            RoomLink link, int number, int roomLength, long lastEventMillis, long byteCount, long otherByteCount) {
        Attempt(RoomLink link, int number, int roomLength, long now) {
            this(
                    link,
                    number,
                    roomLength,
                    now,
                    link.getState().getReceivedByteCount(),
                    link.getSubscription().getOtherPackByteCount());
        }

        long getTransferMillis() {
            return (link.getState().getReceivedByteCount() - byteCount) / SLOW_LINK_BYTES_PER_MILLISECOND;
        }

        boolean hasReceivedBytes() {
            return getTransferMillis() + getQueueMillis() > 0;
        }

        /** A connection carries one large pack at a time. */
        long getQueueMillis() {
            return Math.clamp(
                    (link.getSubscription().getOtherPackByteCount() - otherByteCount) / SLOW_LINK_BYTES_PER_MILLISECOND,
                    0,
                    MAX_QUEUE_MILLIS);
        }
    }

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final JoinPrefetcher prefetcher;
    private final JoinSpace space;

    /** The joins of each room. Only the first fetches: after it, the others usually find the server joined. */
    private final Map<RoomId, ArrayDeque<Join>> joinsByRoom = new HashMap<>();

    private int waitingCount;

    public JoinFetcher(NodeContext context, PeerManager peers, Replicator replicator, JoinPrefetcher prefetcher) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        this.prefetcher = prefetcher;
        space = new JoinSpace(context.scheduler());
        context.rooms().addAppendListener(room -> {
            ArrayDeque<Join> joins = joinsByRoom.get(room.getId());
            if (joins != null) {
                joins.element().checkSpace();
            }
        });
    }

    /** Sets the source of the bytes that histories may still take. */
    public void setSpareBytes(LongSupplier bytes) {
        space.setSpareBytes(bytes);
    }

    /** Asks {@code invitingServers}, whose invites of {@code userId} are pending, and then {@code candidateServers}. */
    public CompletableFuture<Void> prepareJoin(
            RoomId roomId, String userId, List<String> invitingServers, List<String> candidateServers) {
        return fetchHistory(new Join(roomId, userId, invitingServers, candidateServers));
    }

    /** Completes once the room holds the event {@code inviteId} or admits {@code userId} without it, or after a timeout. */
    public CompletableFuture<Void> awaitInvite(RoomId roomId, String userId, EventId inviteId) {
        CompletableFuture<Void> future = new CompletableFuture<>();
        long deadlineMillis = context.scheduler().getNow() + INVITE_TIMEOUT_MILLIS;
        completeWhen(
                future, () -> context.scheduler().getNow() >= deadlineMillis || !lacksInvite(roomId, userId, inviteId));
        return future;
    }

    /** Stops fetching for the waiting joins of {@code userId}, which then fail. */
    public void cancelJoins(RoomId roomId, String userId) {
        joinsByRoom
                .getOrDefault(roomId, new ArrayDeque<>())
                .forEach(join -> join.isCanceled |= join.userId.equals(userId));
    }

    private boolean lacksInvite(RoomId roomId, String userId, EventId inviteId) {
        Room room = context.rooms().findRoom(roomId);
        if (room == null || !isJoined(roomId) || room.findPosition(inviteId) >= 0) {
            return false;
        }
        Membership membership = room.getCurrentState().getMembership(userId);
        return membership != Membership.INVITE
                && membership != Membership.JOIN
                && !room.getCurrentState().getJoinRule().equals("public");
    }

    private void completeWhen(CompletableFuture<Void> future, BooleanSupplier condition) {
        if (condition.getAsBoolean()) {
            future.complete(null);
        } else {
            context.scheduler()
                    .scheduleAction(context.scheduler().getNow() + POLL_MILLIS, () -> completeWhen(future, condition));
        }
    }

    private CompletableFuture<Void> fetchHistory(Join join) {
        if (isJoined(join.roomId)) {
            return CompletableFuture.completedFuture(null);
        }
        for (Join earlier : joinsByRoom.getOrDefault(join.roomId, new ArrayDeque<>())) {
            if (earlier.future.isDone() && !earlier.isCanceled && !earlier.isFinished && earlier.isSameRequest(join)) {
                return earlier.awaitResult();
            }
        }
        if (waitingCount >= MAX_WAITING_JOINS) {
            return CompletableFuture.failedFuture(new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE, MAX_WAITING_JOINS + " joins are already waiting"));
        }
        ArrayDeque<Join> joins = joinsByRoom.computeIfAbsent(join.roomId, _ -> new ArrayDeque<>());
        joins.add(join);
        waitingCount++;
        CompletableFuture<Void> future = join.awaitResult();
        if (joins.size() == 1) {
            join.startJoin();
        }
        return future;
    }

    private boolean isJoined(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return room != null && room.getServers().isJoined(context.getServerName()) && !room.awaitsOwnEvents();
    }

    private final class Join {
        /** The response to the latest request. */
        CompletableFuture<Void> future = new CompletableFuture<>();

        private final RoomId roomId;
        private final String userId;
        private final List<String> invitingServers;
        private final List<String> candidateServers;

        private final long requestMillis;

        /** The time of the request, or the end of the last attempt that brought events. */
        private long progressMillis;

        /** The peers whose connection has timed out for this join, or for one before it, since this join's request. */
        private final Set<Peer> timedOutPeers = new HashSet<>();

        private final ArrayDeque<Peer> candidates = new ArrayDeque<>();

        /** The named servers whose descriptors have not arrived. */
        private final List<String> unknownServers = new ArrayList<>();

        private final Set<Peer> triedPeers = new HashSet<>();
        private final Set<Peer> answeredPeers = new HashSet<>();

        /** The likely sources to which no connection opened, or whose connection broke. */
        private final Set<Peer> unreachedPeers = new LinkedHashSet<>();

        /** The peers whose last answer was that they lack the room or may not serve it. */
        private final Set<Peer> refusingPeers = new HashSet<>();

        /** The servers that admit joins according to a former member. */
        private final Set<Peer> referredPeers = new HashSet<>();

        /** The same request again, before this one asked any server. They share a failure, so retries do not queue. */
        private List<Join> duplicates = List.of();

        private long eventTimeoutMillis = INITIAL_EVENT_TIMEOUT_MILLIS;

        /** The sum of {@link Attempt#getTransferMillis} over the attempts that timed out, also for the preceding join. */
        private long transferMillis;

        /** The sum of {@link Attempt#getQueueMillis} over each source's attempts that timed out. */
        private final Map<Peer, Long> queueMillisBySource = new HashMap<>();

        private boolean anyUnreachable;
        private boolean anyForbidden;
        private boolean forbiddenByNamedServer;
        private boolean forbiddenByInviter;
        private boolean anyTransferBroke;

        /** Whether a named source has responded during an attempt that ended without a status. */
        private boolean anyBusySource;

        private boolean hasPrefetched;
        private boolean isCanceled;
        private boolean isFinished;

        /** A source that has referred the join to itself, as one with a full disk does. */
        private @Nullable Peer fullSource;

        /** A source that was given up in the middle of a pack. */
        private @Nullable Peer slowSource;

        /** The source of the latest attempt. */
        private @Nullable Peer lastSource;

        /** The latest fetch or prefetch, until it is found too large. */
        private JoinSpace.@Nullable Fetch measuredFetch;

        /** Whether the history of some source does not fit on the disk. */
        private boolean lacksSpace;

        private int attemptNumber;
        private final List<String> loggedSteps = new ArrayList<>();

        Join(RoomId roomId, String userId, List<String> invitingServers, List<String> otherServers) {
            this.roomId = roomId;
            this.userId = userId;
            this.invitingServers = invitingServers;
            candidateServers = Stream.concat(invitingServers.stream(), otherServers.stream())
                    .toList();
            requestMillis = context.scheduler().getNow();
            progressMillis = requestMillis;
        }

        CompletableFuture<Void> awaitResult() {
            future = new CompletableFuture<>();
            scheduleResponseCheck(getRoomLength(), context.scheduler().getNow());
            return future;
        }

        /** The room had {@code roomLength} events at the request or at their last arrival, at {@code sinceMillis}. */
        private void scheduleResponseCheck(int roomLength, long sinceMillis) {
            context.scheduler().scheduleAction(context.scheduler().getNow() + CHECK_INTERVAL_MILLIS, () -> {
                long now = context.scheduler().getNow();
                if (future.isDone()) {
                    return;
                }
                if (getRoomLength() > roomLength) {
                    scheduleResponseCheck(getRoomLength(), now);
                } else if (now - Math.max(sinceMillis, getSourcePackMillis()) < RESPONSE_TIMEOUT_MILLIS) {
                    scheduleResponseCheck(roomLength, sinceMillis);
                } else {
                    future.completeExceptionally(new RemoteFailureException(
                            RemoteFailureException.Reason.IN_PROGRESS,
                            "the history of room " + roomId + " is still being fetched; repeat the join"));
                }
            });
        }

        /** Returns when the source of the room's running fetch last delivered a large pack of any room. */
        private long getSourcePackMillis() {
            Peer source = requireNonNull(joinsByRoom.get(roomId)).element().lastSource;
            return source == null ? Scheduler.DISTANT_PAST : source.getLastGapPackMillis();
        }

        void startJoin() {
            long now = context.scheduler().getNow();
            boolean known = candidateServers.stream()
                    .map(peers.getDirectory()::findPeer)
                    .allMatch(Objects::nonNull);
            if (isJoined(roomId)) {
                finishJoin(null);
            } else if (!known
                    && now - requestMillis
                            < (peers.getConnections().stream().noneMatch(Connection::hasReceivedHello)
                                            || peers.getDirectory().awaitsRecords()
                                    ? SLOW_SOURCE_TIMEOUT_MILLIS
                                    : DIRECTORY_TIMEOUT_MILLIS)) {
                peers.requestDirectory();
                peers.requestDigests();
                candidateServers.stream().limit(MAX_CANDIDATES).forEach(peers::requestDescriptor);
                context.scheduler().scheduleAction(now + POLL_MILLIS, this::startJoin);
            } else {
                duplicates = requireNonNull(joinsByRoom.get(roomId)).stream()
                        .skip(1)
                        .filter(this::isSameRequest)
                        .toList();
                recordStep(known ? "started" : "started without a descriptor");
                collectCandidates();
                tryNextCandidate();
            }
        }

        private boolean isSameRequest(Join other) {
            return other.userId.equals(userId) && other.candidateServers.equals(candidateServers);
        }

        private void collectCandidates() {
            RoomReplica replica = replicator.findReplica(roomId);
            Set<Peer> ordered = new LinkedHashSet<>();
            candidateServers.stream()
                    .map(peers.getDirectory()::findPeer)
                    .filter(Objects::nonNull)
                    .forEach(ordered::add);
            candidateServers.stream()
                    .filter(name -> peers.getDirectory().findPeer(name) == null)
                    .distinct()
                    .limit(MAX_CANDIDATES)
                    .forEach(unknownServers::add);
            ordered.addAll(replica == null ? List.of() : replica.listAdmittingPeers());
            peers.getConnections().forEach(connection -> ordered.add(connection.getPeer()));
            ordered.removeIf(peer -> peer.getName().equals(context.getServerName()));
            ordered.stream().limit(MAX_CANDIDATES).forEach(candidates::add);
        }

        /** Puts first the named servers whose descriptors have arrived since {@link #collectCandidates}. */
        private void queueNewlyKnownServers() {
            for (String name : List.copyOf(unknownServers).reversed()) {
                Peer peer = peers.getDirectory().findPeer(name);
                if (peer != null) {
                    unknownServers.remove(name);
                    if (!triedPeers.contains(peer) && !candidates.contains(peer)) {
                        candidates.addFirst(peer);
                    }
                }
            }
        }

        private boolean awaitsDescriptor() {
            return !unknownServers.isEmpty()
                    && !forbiddenByNamedServer
                    && !isLastServer()
                    && peers.getDirectory().awaitsRecords()
                    && context.scheduler().getNow() - requestMillis < SLOW_SOURCE_TIMEOUT_MILLIS;
        }

        private void tryNextCandidate() {
            attemptNumber++;
            queueNewlyKnownServers();
            if (isJoined(roomId)) {
                finishJoin(null);
            } else if (isCanceled) {
                duplicates = List.of();
                finishJoin(new RemoteFailureException(
                        RemoteFailureException.Reason.FORBIDDEN,
                        userId + " left " + roomId + " while this join was waiting"));
            } else if (!peers.isStorageAvailable()) {
                finishJoin(new RemoteFailureException(
                        RemoteFailureException.Reason.DISK_FULL,
                        "this server has no disk space for the history of " + roomId));
            } else if (!candidates.isEmpty()) {
                triedPeers.add(candidates.element());
                unreachedPeers.remove(candidates.element());
                refusingPeers.remove(candidates.element());
                awaitConnection(candidates.remove(), context.scheduler().getNow());
            } else if (mayRetry() || awaitsDescriptor()) {
                unknownServers.forEach(peers::requestDescriptor);
                unreachedPeers.forEach(peer -> peers.getPlanner().requestConnection(peer, DialPriority.REQUIRED));
                unreachedPeers.stream().filter(Peer::isConnected).findFirst().ifPresent(candidates::add);
                context.scheduler().scheduleAction(context.scheduler().getNow() + POLL_MILLIS, this::tryNextCandidate);
            } else if (anyForbidden && awaitsInviteHolder()) {
                finishJoin(new RemoteFailureException(
                        RemoteFailureException.Reason.UNREACHABLE,
                        "no reachable server of room " + roomId + " has the invite of " + userId));
            } else if (anyForbidden) {
                finishJoin(new RemoteFailureException(
                        RemoteFailureException.Reason.FORBIDDEN, userId + " may not join " + roomId));
            } else if (isLastServer()) {
                finishJoin(null);
            } else if (lacksSpace) {
                finishJoin(new RemoteFailureException(
                        RemoteFailureException.Reason.DISK_FULL,
                        "the history of " + roomId + " is larger than the free space on this server's disk"));
            } else if (anyUnreachable || !unknownServers.isEmpty()) {
                finishJoin(
                        new RemoteFailureException(RemoteFailureException.Reason.UNREACHABLE, describeUnreachable()));
            } else {
                finishJoin(new RemoteFailureException(
                        RemoteFailureException.Reason.NOT_FOUND, "no server knows room " + roomId));
            }
        }

        /** Returns whether an inviter's server, or a server that it referred to, has not answered. Other members can lack its invite. */
        private boolean awaitsInviteHolder() {
            return !invitingServers.isEmpty()
                    && !forbiddenByInviter
                    && (!answeredPeers.containsAll(referredPeers)
                            || invitingServers.stream()
                                    .filter(name -> !name.equals(context.getServerName()))
                                    .map(peers.getDirectory()::findPeer)
                                    .anyMatch(peer -> !answeredPeers.contains(peer)));
        }

        private String describeUnreachable() {
            if (slowSource != null) {
                return "the history of room " + roomId + " arrives too slowly from " + slowSource.getName();
            }
            return replicator.getUnprovenErasures().listRefusals().stream()
                    .filter(refusal -> refusal.roomId().equals(roomId) && refusal.millis() >= requestMillis)
                    .findFirst()
                    .map(refusal -> "the operator of " + refusal.peer().getName() + " has erased event "
                            + refusal.eventId() + " of room " + roomId
                            + "; this server's operator must pass its code to \"weft erase --accept\"")
                    .orElse(
                            fullSource == null
                                    ? "no server of room " + roomId + " is reachable"
                                    : fullSource.getName()
                                            + " has no disk space for a join, and no other server of room " + roomId
                                            + " is reachable");
        }

        private boolean mayRetry() {
            // A peer without a failed dial may still wait for its first one, which a full link paces.
            boolean anyAnswered = anyTransferBroke
                    || anyBusySource
                    || unreachedPeers.stream()
                            .anyMatch(peer -> peer.getLastReachedMillis() >= requestMillis || !peer.isUnreachable());
            return !unreachedPeers.isEmpty()
                    && !forbiddenByNamedServer
                    && !isLastServer()
                    && context.scheduler().getNow() - progressMillis
                            < (anyAnswered ? SLOW_SOURCE_TIMEOUT_MILLIS : SILENT_SOURCE_TIMEOUT_MILLIS);
        }

        /** Remembers {@code peer} for a retry, unless it is a candidate only because it happened to be connected. */
        private void recordUnreached(Peer peer) {
            if (listNamedPeers().anyMatch(peer::equals)
                    || referredPeers.contains(peer)
                    || getAdmittingServers().contains(peer.getName())) {
                unreachedPeers.add(peer);
            }
        }

        private Set<String> getAdmittingServers() {
            Room room = context.rooms().findRoom(roomId);
            return room == null ? Set.of() : room.getServers().getAdmittingServers();
        }

        /** The last server of an empty room is told of every later join, so it can join from its own copy. */
        private boolean isLastServer() {
            Room room = context.rooms().findRoom(roomId);
            return room != null
                    && !room.awaitsOwnEvents()
                    && getAdmittingServers().contains(context.getServerName());
        }

        /** Queues and dials the first servers among {@code serverNames} that have not answered. */
        private void addReferrals(Collection<String> serverNames) {
            List<Peer> referred = serverNames.stream()
                    .filter(name -> !name.equals(context.getServerName()))
                    .map(peers.getDirectory()::findPeer)
                    .filter(Objects::nonNull)
                    .toList();
            if (serverNames.stream().map(peers.getDirectory()::findPeer).anyMatch(Objects::isNull)) {
                peers.requestDirectory();
            }
            // The room exists, so a search that ends without a member is worth a retry.
            anyUnreachable |= !serverNames.isEmpty();
            referred.stream()
                    .filter(peer -> !answeredPeers.contains(peer) && !referredPeers.contains(peer))
                    .limit(Math.min(StreamStatus.MAX_REFERRALS, MAX_REFERRED_CANDIDATES - referredPeers.size()))
                    .toList()
                    .forEach(peer -> {
                        referredPeers.add(peer);
                        peers.getPlanner().requestConnection(peer, DialPriority.REQUIRED);
                        if (!candidates.contains(peer)) {
                            candidates.add(peer);
                        }
                    });
        }

        private void awaitConnection(Peer peer, long startMillis) {
            long now = context.scheduler().getNow();
            if (isCanceled) {
                tryNextCandidate();
            } else if (!space.admitsFetch(roomId, peer)) {
                lacksSpace = true;
                tryNextCandidate();
            } else if (peer.isConnected() && !hasPrefetched && prefetcher.mayHelp(peer)) {

                hasPrefetched = true;
                prefetcher.prefetchHistory(roomId, userId, peer, this::measureFetch, () -> {
                    progressMillis = context.scheduler().getNow();
                    awaitConnection(peer, progressMillis);
                });
            } else if (peer.isConnected() && !replicator.openReplica(roomId).isSuspended(peer)) {
                RoomLink link = replicator.openReplica(roomId).getLink(peer);
                Connection connection = requireNonNull(peer.getConnection());
                int startLength = getRoomLength();
                lastSource = peer;
                measureFetch(link);
                replicator.openReplica(roomId).activateLink(peer);
                link.getSubscription().fetchForJoin(userId, status -> {
                    boolean broughtEvents = getRoomLength() > startLength;
                    progressMillis = broughtEvents ? context.scheduler().getNow() : progressMillis;
                    boolean transferBroke = status == null && broughtEvents;
                    anyTransferBroke |= transferBroke;
                    anyBusySource |= status == null
                            && namesPeer(peer)
                            && connection.wasHeardSince(now + peer.getRoundTripMillis() + 1);
                    if (transferBroke || !connection.isOpen()) {
                        recordUnreached(peer);
                    }
                    if (status == null && context.scheduler().getNow() - now > MAX_TIMEOUT_WITH_ALTERNATIVE_MILLIS) {
                        queueAlternatives();
                    }
                    if (status == Status.UNKNOWN_ROOM || status == Status.FORBIDDEN) {
                        refusingPeers.add(peer);
                    }
                    forbiddenByNamedServer |= status == Status.FORBIDDEN && namesPeer(peer);
                    forbiddenByInviter |= status == Status.FORBIDDEN && invitingServers.contains(peer.getName());
                    if (status == Status.UNKNOWN_ROOM) {
                        List<String> referrals = link.getState().getReferrals();
                        if (referrals.contains(peer.getName())) {
                            recordDeferral(peer, context.scheduler().getNow() - now);
                        }
                        addReferrals(referrals);
                    }
                    handleStatus(peer, status);
                });
                scheduleCheck(new Attempt(link, attemptNumber, startLength, now));
            } else if (!peer.isConnected() && timedOutPeers.contains(peer)) {
                recordUnreached(peer);
                handleStatus(peer, null);
            } else if (now - startMillis
                    > (peer.isUnreachable()
                            ? UNREACHABLE_TIMEOUT_MILLIS + 3L * peer.getRoundTripMillis()
                            : CONNECT_TIMEOUT_MILLIS)) {
                requireNonNull(joinsByRoom.get(roomId)).forEach(join -> join.timedOutPeers.add(peer));
                recordUnreached(peer);
                handleStatus(peer, null);
            } else {
                peers.getPlanner().requestConnection(peer, DialPriority.REQUIRED);
                context.scheduler().scheduleAction(now + POLL_MILLIS, () -> awaitConnection(peer, startMillis));
            }
        }

        private void measureFetch(RoomLink link) {
            measuredFetch =
                    new JoinSpace.Fetch(link, getRoomLength(), link.getState().getReceivedByteCount());
        }

        /** Runs inside an append, so the fetch ends from a timer. */
        void checkSpace() {
            JoinSpace.Fetch fetch = measuredFetch;
            RoomReplica replica = replicator.findReplica(roomId);
            if (fetch != null
                    && replica != null
                    && !space.admitsRest(replica.getRoom(), fetch, replica.getPendingEventCount())) {
                measuredFetch = null;
                lacksSpace = true;
                context.scheduler()
                        .scheduleAction(0, () -> fetch.link().getSubscription().endJoinFetch(null));
            }
        }

        /** A full disk refuses at once. A later refusal follows a failed fetch from an archive, which may succeed when repeated. */
        private void recordDeferral(Peer source, long elapsedMillis) {
            if (elapsedMillis < MIN_FAILED_FETCH_MILLIS) {
                fullSource = source;
            } else {
                anyTransferBroke = true;
                recordUnreached(source);
            }
        }

        private void scheduleCheck(Attempt attempt) {
            context.scheduler().scheduleAction(context.scheduler().getNow() + CHECK_INTERVAL_MILLIS, () -> {
                if (attemptNumber == attempt.number) {
                    checkAttempt(attempt, context.scheduler().getNow());
                }
            });
        }

        private void checkAttempt(Attempt attempt, long now) {
            Subscription subscription = attempt.link.getSubscription();
            replicator.openReplica(roomId);
            long eventlessMillis = now - attempt.lastEventMillis;
            boolean stalled =
                    Math.min(eventlessMillis, now - subscription.getIdleSinceMillis()) >= STALL_TIMEOUT_MILLIS;
            if (isCanceled) {
                subscription.endJoinFetch(null);
            } else if (getRoomLength() > attempt.roomLength) {
                progressMillis = now;
                scheduleCheck(new Attempt(attempt.link, attempt.number, getRoomLength(), now));
            } else if (eventlessMillis >= INITIAL_EVENT_TIMEOUT_MILLIS
                    && (isJoined(roomId)
                            || preferNamedCandidate()
                            || (anyForbidden && delaysOtherUser(attempt.link.getPeer()))
                            || stalled
                            || hasTimedOut(attempt, now)
                            || eventlessMillis >= getEventTimeoutMillis(attempt))) {
                requeueSource(attempt, now);
                transferMillis += attempt.getTransferMillis();
                queueMillisBySource.merge(attempt.link.getPeer(), attempt.getQueueMillis(), Long::sum);
                subscription.endJoinFetch(null);
            } else {
                scheduleCheck(attempt);
            }
        }

        private boolean hasTimedOut(Attempt attempt, long now) {
            long attemptMillis = attempt.getTransferMillis()
                    + (attempt.link.getPeer().isOnProbation(now) ? 0 : attempt.getQueueMillis());
            return now - progressMillis >= EVENTLESS_TIMEOUT_MILLIS + getExtensionMillis(now) + attemptMillis;
        }

        /** Only a whole pack can be checked, so a source loses its queue time when one proves invalid. */
        private long getExtensionMillis(long now) {
            return transferMillis
                    + queueMillisBySource.entrySet().stream()
                            .filter(entry -> !entry.getKey().isOnProbation(now))
                            .mapToLong(Map.Entry::getValue)
                            .sum();
        }

        private long getEventTimeoutMillis(Attempt attempt) {
            if (!listAlternatives().isEmpty() && eventTimeoutMillis < MAX_EVENT_TIMEOUT_MILLIS) {
                return Math.min(eventTimeoutMillis, MAX_TIMEOUT_WITH_ALTERNATIVE_MILLIS);
            }
            // A new attempt at the only candidate would discard the part of the pack that has arrived.
            if (!candidates.isEmpty() || isRefusalFinal(attempt) || !attempt.hasReceivedBytes()) {
                return eventTimeoutMillis;
            }
            // Long earlier attempts, also those of the preceding join, count against MAX_QUEUE_MILLIS.
            long earlierAttemptMillis = attempt.lastEventMillis - progressMillis;
            return earlierAttemptMillis < MAX_EVENT_TIMEOUT_MILLIS
                    ? MAX_EVENT_TIMEOUT_MILLIS + attempt.getQueueMillis()
                    : eventTimeoutMillis
                            + Math.clamp(MAX_QUEUE_MILLIS - earlierAttemptMillis, 0, attempt.getQueueMillis());
        }

        /**
         * Returns whether another server's {@code FORBIDDEN} ends the wait for the source of {@code attempt}. A member
         * may lag, so it overrides no pending invite. It overrides a named source only if it is named too and the source
         * is silent, or if it may admit another user who waits.
         */
        private boolean isRefusalFinal(Attempt attempt) {
            Peer source = attempt.link.getPeer();
            boolean overridesSource = !namesPeer(source) || (forbiddenByNamedServer && !attempt.hasReceivedBytes());
            return anyForbidden && ((overridesSource && !awaitsInviteHolder()) || delaysOtherUser(source));
        }

        /** Returns whether another user's waiting join names a server that refused this join, and not {@code source}. */
        private boolean delaysOtherUser(Peer source) {
            List<Peer> alternatives = listAlternatives();
            return requireNonNull(joinsByRoom.get(roomId)).stream()
                    .filter(join -> !join.userId.equals(userId) && !join.namesPeer(source))
                    .anyMatch(join -> alternatives.stream().anyMatch(join::namesPeer));
        }

        private boolean namesPeer(Peer peer) {
            return candidateServers.contains(peer.getName());
        }

        /** Returns the connected named servers that have refused. */
        private List<Peer> listAlternatives() {
            return listNamedPeers()
                    .filter(peer -> peer.isConnected() && refusingPeers.contains(peer))
                    .toList();
        }

        private void queueAlternatives() {
            listAlternatives().stream()
                    .filter(peer -> !candidates.contains(peer))
                    .forEach(candidates::add);
        }

        /** Puts the attempt's source, which may only be slow, behind the other candidates, and doubles its timeout. */
        private void requeueSource(Attempt attempt, long now) {
            if (!isRefusalFinal(attempt)
                    && !hasTimedOut(attempt, now)
                    && now - progressMillis < MAX_EVENT_TIMEOUT_MILLIS) {
                eventTimeoutMillis = Math.min(2 * eventTimeoutMillis, MAX_EVENT_TIMEOUT_MILLIS);
                queueAlternatives();
                candidates.add(attempt.link.getPeer());
            } else if (attempt.hasReceivedBytes()) {
                slowSource = attempt.link.getPeer();
            }
        }

        /**
         * Puts first a server that a waiting join names, if it is untried or has become reachable since its attempt.
         * Returns false if there is none.
         */
        private boolean preferNamedCandidate() {
            unreachedPeers.forEach(peer -> peers.getPlanner().requestConnection(peer, DialPriority.REQUIRED));
            Optional<Peer> named = listNamedPeers()
                    .filter(peer -> !triedPeers.contains(peer) || (unreachedPeers.contains(peer) && peer.isConnected()))
                    .findFirst();
            named.ifPresent(peer -> {
                candidates.remove(peer);
                candidates.addFirst(peer);
            });
            return named.isPresent();
        }

        /** Returns the other servers that this room's waiting joins name. */
        private Stream<Peer> listNamedPeers() {
            return requireNonNull(joinsByRoom.get(roomId)).stream()
                    .flatMap(join -> join.candidateServers.stream())
                    .distinct()
                    .filter(name -> !name.equals(context.getServerName()))
                    .map(peers.getDirectory()::findPeer)
                    .filter(Objects::nonNull);
        }

        private int getRoomLength() {
            Room room = context.rooms().findRoom(roomId);
            return room == null ? 0 : room.getLength();
        }

        private void handleStatus(Peer source, @Nullable Status status) {
            attemptNumber++;
            anyUnreachable |= status == null;
            if (namesPeer(source) || status != Status.UNKNOWN_ROOM) {
                recordStep(source.getName() + " "
                        + (status != null ? status : source.isConnected() ? "stalled" : "not connected"));
            }
            if (status != null) {
                answeredPeers.add(source);
            }
            anyForbidden |= status == Status.FORBIDDEN;
            // Continues from a timer, because the callers of the future append events.
            context.scheduler()
                    .scheduleAction(0, status == Status.CAUGHT_UP ? () -> checkSource(source) : this::tryNextCandidate);
        }

        /**
         * Ends the search if the history from {@code source} is current. It is not if the source has left or lacks events of this server, or if it regards
         * the room as empty although another server has refused the join as a member.
         */
        private void checkSource(Peer source) {
            Room room = context.rooms().findRoom(roomId);
            if (room != null
                    && !room.awaitsOwnEvents()
                    && (room.getServers().isJoined(source.getName())
                            || (!anyForbidden && getAdmittingServers().contains(source.getName())))) {
                finishJoin(null);
            } else {
                addReferrals(getAdmittingServers());
                tryNextCandidate();
            }
        }

        private void recordStep(String description) {
            if (loggedSteps.size() < MAX_LOGGED_STEPS) {
                loggedSteps.add(description + " at " + (context.scheduler().getNow() - requestMillis) + " ms");
            }
        }

        private void finishJoin(@Nullable RemoteFailureException failure) {
            long elapsedMillis = context.scheduler().getNow() - requestMillis;
            if (elapsedMillis >= SLOW_JOIN_MILLIS) {
                LOG.info(
                        "The history of {} {} after {} ms: {}",
                        roomId,
                        failure == null ? "arrived" : "failed",
                        elapsedMillis,
                        loggedSteps);
            }
            isFinished = true;
            if (failure == null) {
                future.complete(null);
            } else {
                future.completeExceptionally(failure);
            }
            ArrayDeque<Join> joins = requireNonNull(joinsByRoom.get(roomId));
            joins.remove();
            waitingCount--;
            if (failure != null) {
                joins.removeAll(new HashSet<>(duplicates));
                waitingCount -= duplicates.size();
            }
            if (joins.isEmpty()) {
                joinsByRoom.remove(roomId);
            } else {
                joins.element().progressMillis = Math.max(joins.element().progressMillis, progressMillis);
                joins.element().transferMillis =
                        Math.min(getExtensionMillis(context.scheduler().getNow()), MAX_EVENT_TIMEOUT_MILLIS);
                context.scheduler().scheduleAction(0, joins.element()::startJoin);
            }
            if (failure != null) {
                duplicates.forEach(duplicate -> duplicate.future.completeExceptionally(failure));
            }
        }
    }
}
