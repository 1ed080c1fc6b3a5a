package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message.Heads;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.jspecify.annotations.Nullable;

/**
 * The streams and bundles of which a room has stored only a part. Each is stored in the batch of its first pack, so it
 * outlasts its connection and a restart. It ends when its stream has caught up, or the room holds its source's heads.
 */
public final class IncompleteTransfers {
    /** The running time after which a transfer's source is regarded as lost. */
    public static final Duration TIMEOUT = Duration.ofDays(7);

    private static final long POLL_MILLIS = 1000;

    /** Uses a quarter of the source's limit on requests. */
    private static final long MIN_REQUEST_INTERVAL_MILLIS = 2000;

    private static final long REQUEST_RETRY_MILLIS = 30_000;

    /** Heads can be large, so a request that no erasure awaits stays off the link until a heal is over. */
    private static final long BACKGROUND_REQUEST_DELAY_MILLIS = 60_000;

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Alarm pollAlarm;
    private final Map<Room, Map<String, Transfer>> transfersByRoom = new LinkedHashMap<>();

    /** For each room and peer, the position of the last event that {@link #recordSender} saw from that peer. */
    private final Map<Room, Map<String, Integer>> lastPositionsByRoom = new LinkedHashMap<>();

    public IncompleteTransfers(NodeContext context, PeerManager peers, Replicator replicator) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        pollAlarm = new Alarm(context.scheduler(), this::pollTransfers);
        context.store().scanPrefix(Table.INCOMPLETE_TRANSFERS.createKey(), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            addTransfer(
                            requireNonNull(context.rooms().findRoom(Table.getKeyPart(key, 0))),
                            reader.readString(Identifiers.MAX_BYTES, "source name"))
                    .missingHeadIds
                    .addAll(reader.readList(Head.MAX_COUNT, "head count", EventId::read));
            return true;
        });
        context.rooms().addAppendListener(this::recordStreams);
    }

    /** Returns whether a member has claimed events of {@code room} that have not arrived, and dials such members. */
    public boolean hasMissingEvents(Room room) {
        updateRoom(room, true);
        List<Peer> sources = getTransfers(room).keySet().stream()
                .filter(room.getServers()::isJoined)
                .map(peers.getDirectory()::getPeer)
                .toList();
        sources.forEach(peer -> peers.getPlanner().requestConnection(peer, DialPriority.LAZY));
        return !sources.isEmpty() || getReplica(room).getPendingEventCount() > 0;
    }

    /** Returns whether {@code room} lacks a tip that a connected member announced at or before {@code cutoffMillis}. */
    public boolean hasMissingTips(Room room, long cutoffMillis) {
        long now = context.scheduler().getNow();
        return getReplica(room).getLinks().stream().map(RoomLink::getState).anyMatch(link -> {
            Connection connection = link.getConnection();
            return connection != null
                    && link.isMember()
                    && !link.isSuspended()
                    && link.announcedTips.getMissingSinceMillis(now, now - cutoffMillis, connection) <= cutoffMillis;
        });
    }

    /** Notes the peer that has delivered {@code event}, for {@link #requireSenderHeads}. Call it during the event's append. */
    public void recordSender(Room room, StoredEvent event) {
        RoomReplica replica = replicator.findReplica(room.getId());
        String senderName = replica == null ? null : replica.getImporter().getLastSenderName();
        if (senderName != null && !room.getOrigin(event).getCertificate().name().equals(context.getServerName())) {
            lastPositionsByRoom
                    .computeIfAbsent(room, _ -> new LinkedHashMap<>())
                    .put(senderName, event.getPosition());
        }
    }

    /**
     * Starts a transfer, once, from the peer that delivered the event at {@code position}. A live pack states no backlog,
     * although any number of later ones may be queued on its connection.
     */
    public void requireSenderHeads(Room room, int position) {
        Map<String, Integer> lastPositions = lastPositionsByRoom.getOrDefault(room, Map.of());
        for (String senderName : List.copyOf(lastPositions.keySet())) {
            if (requireNonNull(lastPositions.get(senderName)) >= position) {
                lastPositions.remove(senderName);
                addTransfer(room, senderName).requireHeads();
            }
        }
    }

    /** Records the {@code heads} that precede a room's packs in a bundle. A late bundle ends no transfer. */
    public void recordBundleHeads(String writerName, Heads heads) {
        Room room = context.rooms().findRoom(heads.roomId());
        List<EventId> missingIds = room == null ? List.of() : listMissingIds(room, heads);
        if (room != null && !missingIds.isEmpty()) {
            Transfer transfer = addTransfer(room, writerName);
            transfer.storeHeadIds(Stream.concat(missingIds.stream(), transfer.missingHeadIds.stream())
                    .distinct()
                    .limit(Head.MAX_COUNT)
                    .toList());
        }
    }

    /** Takes the answer to a {@link HeadsRequest}, and returns the cost. */
    public long handleHeads(Connection connection, Heads heads) {
        Room room = context.rooms().findRoom(heads.roomId());
        Transfer transfer = room == null
                ? null
                : getTransfers(room).get(connection.getPeer().getName());
        if (transfer == null || !transfer.awaitsHeads) {
            return 0;
        }
        transfer.awaitsHeads = false;
        transfer.requiresHeads = false;
        List<EventId> missingIds = listMissingIds(transfer.room, heads);
        if (missingIds.isEmpty()) {
            transfer.finishTransfer();
        } else {
            transfer.storeHeadIds(missingIds);
        }
        return 100L * heads.heads().size();
    }

    private static List<EventId> listMissingIds(Room room, Heads heads) {
        return heads.heads().stream()
                .map(Head::id)
                .filter(id -> room.findPosition(id) < 0)
                .toList();
    }

    private RoomReplica getReplica(Room room) {
        return requireNonNull(replicator.findReplica(room.getId()));
    }

    private Map<String, Transfer> getTransfers(Room room) {
        return transfersByRoom.getOrDefault(room, Map.of());
    }

    private Transfer addTransfer(Room room, String sourceName) {
        pollAlarm.wakeAfter(POLL_MILLIS);
        return transfersByRoom
                .computeIfAbsent(room, _ -> new LinkedHashMap<>())
                .computeIfAbsent(sourceName, _ -> new Transfer(room, sourceName));
    }

    private void recordStreams(Room room) {
        RoomReplica replica = getReplica(room);
        if (replica.getPendingEventCount() > 0 || replica.isReceiving()) {
            for (RoomLink link : replica.getLinks()) {
                InboundStream stream = link.getSubscription().getInbound();
                if (stream != null && hasPendingEvents(stream)) {
                    addTransfer(room, link.getPeer().getName()).recordStream(stream);
                }
            }
        }
        List.copyOf(getTransfers(room).values()).stream()
                .filter(Transfer::hasDrainedStream)
                .forEach(Transfer::finishTransfer);
    }

    /** A stream's reported count omits its backlog after a pack of duplicates. */
    private static boolean hasPendingEvents(InboundStream stream) {
        return stream.getReportedEventCount() > 0 || stream.getBacklogCount() > 0;
    }

    private void pollTransfers() {
        List.copyOf(transfersByRoom.keySet()).forEach(room -> updateRoom(room, false));
        if (!transfersByRoom.isEmpty()) {
            pollAlarm.wakeAfter(POLL_MILLIS);
        }
    }

    private void updateRoom(Room room, boolean isAwaited) {
        if (peers.isStorageAvailable()) {
            List.copyOf(getTransfers(room).values()).forEach(transfer -> transfer.updateTransfer(isAwaited));
        }
    }

    private final class Transfer {
        final Room room;
        final String sourceName;

        /** The source's heads that the room lacked at {@link #checkedLength}. Empty if they are unknown. */
        final ArrayDeque<EventId> missingHeadIds = new ArrayDeque<>();

        boolean awaitsHeads;

        /** Whether a stream without pending events is no sufficient evidence. */
        boolean requiresHeads;

        private long lastProgressMillis = context.scheduler().getNow();

        /** When the source was last asked for the present {@link #missingHeadIds}. */
        private long requestMillis = Scheduler.DISTANT_PAST;

        private int checkedLength;

        /** The ID of the last stream that had pending events, or null if this process has had none. */
        private @Nullable Integer streamId;

        Transfer(Room room, String sourceName) {
            this.room = room;
            this.sourceName = sourceName;
        }

        /** The source may have more than its earlier heads by now. */
        void recordStream(InboundStream stream) {
            if (streamId == null || !missingHeadIds.isEmpty()) {
                storeHeadIds(List.of());
            }
            streamId = stream.id;
            requestMillis = Scheduler.DISTANT_PAST;
            lastProgressMillis = context.scheduler().getNow();
        }

        void requireHeads() {
            requiresHeads = true;
            requestMillis = Scheduler.DISTANT_PAST;
            storeHeadIds(List.of());
            updateTransfer(true);
        }

        void storeHeadIds(List<EventId> headIds) {
            missingHeadIds.clear();
            missingHeadIds.addAll(headIds);
            checkedLength = room.getLength();
            context.store()
                    .put(
                            createKey(),
                            new ByteWriter()
                                    .writeString(sourceName)
                                    .writeList(headIds, EventId::write)
                                    .toByteArray());
        }

        /** A new stream has no pending events before its first chunk either. */
        boolean hasDrainedStream() {
            InboundStream stream = findStream();
            return stream != null
                    && !requiresHeads
                    && missingHeadIds.isEmpty()
                    && !hasPendingEvents(stream)
                    && (stream.isCaughtUp() || (streamId != null && streamId == stream.id));
        }

        void updateTransfer(boolean isAwaited) {
            long now = context.scheduler().getNow();
            if (hasDrainedStream() || removeStoredHeads() || now - lastProgressMillis >= TIMEOUT.toMillis()) {
                finishTransfer();
                return;
            }
            Connection connection = getSource().getConnection();
            if (connection != null
                    && (isAwaited || requiresHeads || now - lastProgressMillis >= BACKGROUND_REQUEST_DELAY_MILLIS)
                    && (now - requestMillis >= REQUEST_RETRY_MILLIS || connection.getOpenedMillis() > requestMillis)
                    && now >= getLink().getState().nextHeadsRequestMillis
                    && room.getServers().isJoined(sourceName)
                    && getReplica(room).getPendingEventCount() == 0) {
                awaitsHeads = true;
                requestMillis = now;
                getLink().getState().nextHeadsRequestMillis = now + MIN_REQUEST_INTERVAL_MILLIS;
                connection.sendMessage(new HeadsRequest(room.getId()));
            }
        }

        void finishTransfer() {
            context.store().delete(createKey());
            getTransfers(room).remove(sourceName);
            transfersByRoom.remove(room, Map.of());
        }

        /** Returns whether the last missing head has arrived. */
        private boolean removeStoredHeads() {
            if (missingHeadIds.isEmpty() || checkedLength == room.getLength()) {
                return false;
            }
            checkedLength = room.getLength();
            while (!missingHeadIds.isEmpty() && room.findPosition(missingHeadIds.element()) >= 0) {
                missingHeadIds.remove();
            }
            return missingHeadIds.isEmpty();
        }

        private Peer getSource() {
            return peers.getDirectory().getPeer(sourceName);
        }

        private @Nullable InboundStream findStream() {
            return getSource().isConnected() ? getLink().getSubscription().getInbound() : null;
        }

        private RoomLink getLink() {
            return getReplica(room).getLink(getSource());
        }

        private byte[] createKey() {
            return Table.INCOMPLETE_TRANSFERS
                    .startKey()
                    .writeInt(room.getNumber())
                    .writeString(sourceName)
                    .toByteArray();
        }
    }
}
