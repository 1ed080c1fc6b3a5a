package org.dunmore.weft.federation.reconcile;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.RequestLimit;
import org.dunmore.weft.federation.admission.UnknownRoomLimits;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.UnknownRoom;
import org.jspecify.annotations.Nullable;

/** The replicas of all rooms, and the routing of peers' messages to them. */
public final class Replicator {
    /** How long a room without events is kept for a fetch to start. */
    private static final long EMPTY_ROOM_MILLIS = 30_000;

    private static final int UNKNOWN_ROOM_COST = 20;

    private final NodeContext context;
    private final PeerManager peers;
    private final Function<RoomReplica, Dissemination> disseminationFactory;
    private final Consumer<RoomReplica> joinListener;
    private final Predicate<RoomId> authoringGate;
    private final SharedResources shared;
    private final Map<RoomId, RoomReplica> replicas = new LinkedHashMap<>();
    private final Set<RoomReplica> appendedReplicas = new LinkedHashSet<>();
    private final Map<RoomId, Long> fetchDeadlines = new HashMap<>();
    private final Map<Connection, UnknownRoomLimits> unknownRoomLimits = new HashMap<>();
    private long lastAppendMillis = Scheduler.DISTANT_PAST;

    /** {@code joinListener} is called when this server gains its first or loses its last joined user in a room.
     * {@code authoringGate} is false while a room may lack events of this server, so that a merge event would fork its chain. */
    public Replicator(
            NodeContext context,
            PeerManager peers,
            Function<RoomReplica, Dissemination> disseminationFactory,
            Consumer<RoomReplica> joinListener,
            Predicate<RoomId> authoringGate) {
        this.authoringGate = authoringGate;
        this.context = context;
        this.peers = peers;
        this.disseminationFactory = disseminationFactory;
        this.joinListener = joinListener;
        shared = new SharedResources(context);
        context.rooms().getRooms().forEach(room -> addReplica(room, room.getLength()));
        context.rooms().addAppendListener(this::handleAppended);
        context.rooms().addDeletionListener(this::removeReplica);
        peers.addStorageListener(this::handleStorageChanged);
    }

    public @Nullable RoomReplica findReplica(RoomId roomId) {
        return replicas.get(roomId);
    }

    /** Returns the record for {@code serverName}, which begins at the first call, or null if the room has no replica. */
    public @Nullable DeliveredEvents trackDeliveries(RoomId roomId, String serverName) {
        RoomReplica replica = findReplica(roomId);
        return replica == null ? null : replica.getImporter().trackDeliveries(serverName);
    }

    public Collection<RoomReplica> getReplicas() {
        return Collections.unmodifiableCollection(replicas.values());
    }

    /** Returns the replica of a room that is about to be fetched. It is discarded if no event arrives. */
    public RoomReplica openReplica(RoomId roomId) {
        removeFinishedFetches();
        fetchDeadlines.put(roomId, context.scheduler().getNow() + EMPTY_ROOM_MILLIS);
        RoomReplica replica = replicas.get(roomId);
        return replica != null ? replica : addReplica(context.rooms().openRoom(roomId), 0);
    }

    /** Returns whether {@code userId} belongs to {@code peer} and could join the room of {@code replica} now. */
    public boolean mayJoin(RoomReplica replica, Peer peer, String userId) {
        return replica.getLocalRoom().admitsJoin(peer.getName(), userId);
    }

    public UnprovenErasures getUnprovenErasures() {
        return shared.unprovenErasures;
    }

    /** Ends the suspensions for packs that omitted the content of {@code eventId}, whose code the operator has accepted. */
    public void resumeAfterErasureCode(EventId eventId) {
        for (UnprovenErasures.Refusal refusal : shared.unprovenErasures.removeRefusals(eventId)) {
            RoomReplica replica = replicas.get(refusal.roomId());
            if (replica != null) {
                replica.getLink(refusal.peer()).getState().getBudget().liftSuspension(refusal.evidence());
                replica.handlePeerChanged(refusal.peer());
            }
        }
    }

    public long getLastAppendMillis() {
        return lastAppendMillis;
    }

    public boolean isBatching() {
        return shared.appendRate.isBusy(context.scheduler().getNow());
    }

    /** Returns when part of a large gap last arrived in any room. */
    public long getLastBulkMillis() {
        return shared.lastGapPackMillis;
    }

    /** Returns false, without visiting a room, only if {@link RoomReplica#isCatchingUp} is false for every replica. */
    public boolean mayBeCatchingUp() {
        return context.scheduler().getNow() - shared.lastGapPackMillis < UpdateTimer.BUSY_INTERVAL_MILLIS
                || shared.streams.buffers.hasBufferedBytes();
    }

    public void publishAppended() {
        if (appendedReplicas.isEmpty()) {
            return;
        }
        for (RoomReplica replica : List.copyOf(appendedReplicas)) {
            if (replica.publishAppended()) {
                appendedReplicas.remove(replica);
            }
        }
    }

    public boolean hasUnpublishedEvents() {
        return !appendedReplicas.isEmpty();
    }

    public void handlePeerChanged(Peer peer) {
        List.copyOf(replicas.values()).forEach(replica -> replica.handlePeerChanged(peer));
    }

    public void handleDisconnected(Connection connection) {
        shared.removeConnection(connection);
        unknownRoomLimits.remove(connection);
        handlePeerChanged(connection.getPeer());
    }

    public boolean routeStreamMessage(Connection connection, Message message) {
        return shared.streams.routeMessage(connection, message);
    }

    /** Handles a message for a room's link with the sender, and returns the cost. */
    public long handleMessage(Connection connection, RoomMessage message) {
        RoomReplica replica = replicas.get(message.roomId());
        if (replica != null) {
            return replica.handleMessage(connection, message);
        }
        RequestLimit limit = unknownRoomLimits
                .computeIfAbsent(connection, _ -> new UnknownRoomLimits())
                .getLimit(message.roomId());
        if (!limit.admitMessage(
                message,
                connection.getPeer().isOverWan(),
                false,
                context.scheduler().getNow())) {
            connection.rejectPeer("sent too many requests about the unknown room " + message.roomId());
            return UNKNOWN_ROOM_COST;
        }
        switch (message) {
            case Subscribe subscribe -> {
                connection.sendMessage(new StreamStatus(subscribe.streamId(), Status.UNKNOWN_ROOM));
                connection.sendMessage(new UnknownRoom(message.roomId()));
            }
            case Announce _, Link _, HeadsRequest _ -> connection.sendMessage(new UnknownRoom(message.roomId()));
            default -> {}
        }
        return UNKNOWN_ROOM_COST;
    }

    private void handleStorageChanged() {
        boolean isAvailable =
                peers.isStorageAvailable() && !context.scheduler().getDisk().isShortOfSpace();
        if (isAvailable != shared.isStorageAvailable()) {
            shared.storageOutageEndMillis = isAvailable ? context.scheduler().getNow() : Scheduler.NEVER;
            List.copyOf(replicas.values()).forEach(RoomReplica::handleStorageChanged);
        }
    }

    private void removeFinishedFetches() {
        long now = context.scheduler().getNow();
        fetchDeadlines.entrySet().removeIf(fetch -> {
            RoomReplica replica = replicas.get(fetch.getKey());
            return fetch.getValue() <= now
                    || (replica != null && replica.getRoom().getLength() > 0 && !replica.isReceiving());
        });
    }

    private void handleAppended(Room room) {
        RoomReplica replica = replicas.get(room.getId());
        if (replica == null) {
            replica = addReplica(room, 0);
        }
        replica.getLocalRoom().sendLimit().handleAppended();
        appendedReplicas.add(replica);
        lastAppendMillis = context.scheduler().getNow();
    }

    private void removeReplica(Room room) {
        RoomReplica replica = replicas.remove(room.getId());
        if (replica != null) {
            appendedReplicas.remove(replica);
            replica.discardLinks();
        }
    }

    private RoomReplica addReplica(Room room, int durableLength) {
        RoomReplica replica = new RoomReplica(new ReplicaOwner(), context, peers, shared, room, durableLength);
        replicas.put(room.getId(), replica);
        return replica;
    }

    private final class ReplicaOwner implements RoomReplica.Owner {
        @Override
        public Dissemination createDissemination(RoomReplica replica) {
            return disseminationFactory.apply(replica);
        }

        @Override
        public boolean mayAuthor(Room room) {
            return authoringGate.test(room.getId());
        }

        @Override
        public void notifyJoinChanged(RoomReplica replica) {
            joinListener.accept(replica);
        }

        @Override
        public void notifyPeerChanged(Peer peer) {
            handlePeerChanged(peer);
        }

        @Override
        public boolean discardIfUnused(RoomReplica emptyReplica) {
            long now = context.scheduler().getNow();
            if (fetchDeadlines.getOrDefault(emptyReplica.getRoom().getId(), 0L) > now
                    || shared.storageOutageEndMillis > now - EMPTY_ROOM_MILLIS
                    || emptyReplica.isReceiving()) {
                return false;
            }
            if (replicas.remove(emptyReplica.getRoom().getId(), emptyReplica)) {
                context.rooms().closeIfEmpty(emptyReplica.getRoom());
            }
            return true;
        }
    }
}
