package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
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

    /** Receives the end of each transfer. */
    public interface Listener {
        /**
         * Called in the batch that deletes the transfer.
         *
         * @param coveredLength the room holds all that the source had when it delivered any event below this position.
         *     It is 0 if the transfer ended without that evidence
         */
        void onTransferEnded(Room room, String sourceName, int coveredLength);
    }

    /** Compares the redactions that await evidence with the heads of a bundle. */
    public interface RedactionFinder {
        /**
         * Returns the position of the first redaction that {@code sourceName} delivered and that is not in the past of the
         * stored {@code heads}, or the room's length.
         */
        int findUncoveredPosition(Room room, String sourceName, List<Head> heads);
    }

    /** {@code isRemoval} says that the writer regards this server as removed, and has stated only that removal. */
    private record BundleHeads(Heads heads, boolean isRemoval) {}

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Alarm pollAlarm;
    private final Map<Room, Map<String, Transfer>> transfersByRoom = new LinkedHashMap<>();

    /** The heads of the room that each writer's bundle last started. */
    private final Map<String, BundleHeads> bundleHeadsByWriter = new HashMap<>();

    private Listener listener = (_, _, _) -> {};
    private RedactionFinder redactionFinder = (_, _, _) -> 0;

    public IncompleteTransfers(NodeContext context, PeerManager peers, Replicator replicator) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        pollAlarm = new Alarm(context.scheduler(), this::pollTransfers);
        context.store().scanPrefix(Table.INCOMPLETE_TRANSFERS.createKey(), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            Transfer transfer = addTransfer(
                    requireNonNull(context.rooms().findRoom(Table.getKeyPart(key, 0))),
                    reader.readString(Identifiers.MAX_BYTES, "source name"));
            transfer.missingHeadIds.addAll(reader.readList(Head.MAX_COUNT, "head count", EventId::read));
            transfer.coveredLength = reader.readInt();
            transfer.backlogPosition = reader.readInt();
            transfer.backlogCount = reader.readLong();
            return true;
        });
        context.rooms().addAppendListener(this::recordStreams);
    }

    public void setListener(Listener listener) {
        this.listener = listener;
    }

    public void setRedactionFinder(RedactionFinder redactionFinder) {
        this.redactionFinder = redactionFinder;
    }

    /** Returns whether a server has claimed events of {@code room} that have not arrived, and dials such servers. */
    public boolean hasMissingEvents(Room room) {
        return hasMissingEvents(room, Set.of());
    }

    /** As {@link #hasMissingEvents(Room)}, without the events that one of {@code ignoredNames} refuses to send. */
    public boolean hasMissingEvents(Room room, Set<String> ignoredNames) {
        updateRoom(room, true);
        List<Peer> sources = getTransfers(room).values().stream()
                .filter(transfer -> !(transfer.isRefused && ignoredNames.contains(transfer.sourceName)))
                .map(transfer -> transfer.sourceName)
                .filter(sourceName -> !isRemoved(room, sourceName))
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

    /** Returns the peer or bundle writer whose pack {@code room} is appending, or null if that is unknown. */
    public @Nullable String findSourceName(Room room) {
        RoomReplica replica = replicator.findReplica(room.getId());
        if (replica == null) {
            return null;
        }
        return replica.committingWriterName != null
                ? replica.committingWriterName
                : replica.getImporter().getLastSenderName();
    }

    /**
     * Starts a transfer from {@code sourceName} that only its heads can end. A live pack states no backlog, although any
     * number of later ones may be queued on its connection, and neither does a pack for a removed server.
     */
    public void requireHeads(Room room, String sourceName) {
        addTransfer(room, sourceName).requireHeads();
    }

    /** Returns whether {@code sourceName} has shown that it holds, or may hold, events that {@code room} lacks. */
    public boolean hasUndeliveredEvents(Room room, String sourceName) {
        Transfer transfer = getTransfers(room).get(sourceName);
        return transfer != null && (transfer.hasBacklog() || transfer.isRefused || !transfer.missingHeadIds.isEmpty());
    }

    /** Returns the name of a connected member of {@code room}, or null. */
    public @Nullable String findConnectedMember(Room room) {
        return getReplica(room).getMembers().stream()
                .filter(Peer::isConnected)
                .map(Peer::getName)
                .findFirst()
                .orElse(null);
    }

    /**
     * Records the {@code heads} that precede a room's packs in a bundle. A late bundle ends no partial transfer.
     *
     * @param isRemoval whether the heads are only those of this server's removal
     */
    public void recordBundleHeads(String writerName, Heads heads, boolean isRemoval) {
        bundleHeadsByWriter.put(writerName, new BundleHeads(heads, isRemoval));
        Room room = context.rooms().findRoom(heads.roomId());
        List<EventId> missingIds = room == null ? List.of() : listMissingIds(room, heads);
        if (room != null && room.getLength() > 0 && !missingIds.isEmpty()) {
            addTransfer(room, writerName).addBundleHeadIds(missingIds);
        } else if (room != null && isRemoval && !hasUndeliveredEvents(room, writerName)) {
            Transfer transfer = getTransfers(room).get(writerName);
            if (transfer != null) {
                transfer.isRefused = true;
            }
        } else if (room != null) {
            recordStoredHeads(room, writerName);
        }
    }

    /** A bundle without new events commits no pack, but its heads are evidence too. */
    private void recordStoredHeads(Room room, String writerName) {
        Transfer transfer = getTransfers(room).get(writerName);
        if (transfer != null) {
            transfer.clearBacklogIfInBundle();
        }
        if ((transfer == null || (!transfer.hasBacklog() && transfer.missingHeadIds.isEmpty()))
                && room.getServers().isJoined(context.getServerName())
                && computeBundleCoverage(room, writerName) == room.getLength()) {
            addTransfer(room, writerName).finishTransfer(room.getLength());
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
        // A room has at least one head. A source states none if this server is not joined in the source's state.
        transfer.isRefused = heads.heads().isEmpty();
        if (!transfer.isRefused) {
            List<EventId> missingIds = listMissingIds(transfer.room, heads);
            transfer.backlogCount = 0;
            transfer.storeHeadIds(missingIds, transfer.room.getLength());
            if (missingIds.isEmpty()) {
                transfer.finishTransfer(transfer.room.getLength());
            }
        }
        return 100L * heads.heads().size();
    }

    /** A server that the room does not know is not removed: a join follows all that it cites, so it arrives last. */
    private static boolean isRemoved(Room room, String serverName) {
        return !room.getServers().isJoined(serverName)
                && room.getServers()
                        .streamRemovalPositions(serverName)
                        .findAny()
                        .isPresent();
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
        if (replica.committingWriterName != null) {
            recordBundlePack(room, replica.committingWriterName);
        } else if (replica.getPendingEventCount() > 0 || replica.isReceiving()) {
            for (RoomLink link : replica.getLinks()) {
                InboundStream stream = link.getSubscription().getInbound();
                if (stream != null
                        && hasPendingEvents(stream)
                        && (link.getState().isMember() || stream.getServerName().equals(findSourceName(room)))) {
                    addTransfer(room, link.getPeer().getName()).recordStream(stream);
                }
            }
        }
        List.copyOf(getTransfers(room).values()).stream()
                .filter(Transfer::hasDrainedStream)
                .forEach(Transfer::finishStream);
    }

    /** The room may have been empty at the bundle's heads, or another source may have ended the transfer since. */
    private void recordBundlePack(Room room, String writerName) {
        Transfer transfer = addTransfer(room, writerName);
        BundleHeads bundle = bundleHeadsByWriter.get(writerName);
        if (transfer.missingHeadIds.isEmpty()
                && bundle != null
                && bundle.heads.roomId().equals(room.getId())) {
            transfer.addBundleHeadIds(
                    bundle.heads.heads().stream().map(Head::id).toList());
        } else {
            transfer.addBundleHeadIds(List.of());
        }
    }

    /**
     * Returns whether {@code bundle} states all its writer's heads of {@code room}. Those include one of
     * this server, which an earlier release's unmarked heads of a kick or ban do not.
     */
    private boolean hasCompleteHeads(Room room, BundleHeads bundle) {
        return bundle.heads.roomId().equals(room.getId())
                && !bundle.isRemoval
                && bundle.heads.heads().stream()
                        .map(head -> room.getChains().findOrigin(head.origin()))
                        .anyMatch(origin ->
                                origin != null && origin.getCertificate().name().equals(context.getServerName()));
    }

    /**
     * Returns the position below which the current bundle of {@code writerName} is evidence. A late bundle is none for a
     * redaction that its writer did not hold yet, and delivered in another way.
     */
    private int computeBundleCoverage(Room room, String writerName) {
        List<Head> heads = findStoredBundleHeads(room, writerName);
        return heads == null ? 0 : redactionFinder.findUncoveredPosition(room, writerName, heads);
    }

    /** Returns the heads of the current bundle of {@code writerName} if they are complete and stored, or else null. */
    private @Nullable List<Head> findStoredBundleHeads(Room room, String writerName) {
        BundleHeads bundle = bundleHeadsByWriter.get(writerName);
        return bundle != null
                        && hasCompleteHeads(room, bundle)
                        && listMissingIds(room, bundle.heads).isEmpty()
                ? bundle.heads.heads()
                : null;
    }

    /**
     * Returns whether the past of the stored {@code heads} has {@code minCount} events from {@code startPosition} on. Only
     * the heads' own branches count, so a fork can cause a false negative.
     */
    private static boolean hasEventsInPast(Room room, List<Head> heads, int startPosition, long minCount) {
        Map<Integer, Integer> headPositionsByBranch = new HashMap<>();
        for (Head head : heads) {
            int position = room.findPosition(head.id());
            headPositionsByBranch.merge(room.getEvent(position).getBranchIndex(), position, Math::max);
        }
        long missingCount = minCount;
        for (int position = startPosition;
                missingCount > 0 && missingCount <= room.getLength() - position;
                position++) {
            if (position
                    <= headPositionsByBranch.getOrDefault(
                            room.getEvent(position).getBranchIndex(), -1)) {
                missingCount--;
            }
        }
        return missingCount == 0;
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

        /** The source's heads, without some that the room holds. Empty if they are unknown. */
        final ArrayDeque<EventId> missingHeadIds = new ArrayDeque<>();

        /** The source stated {@link #missingHeadIds} no earlier than it delivered any event below this position. */
        int coveredLength;

        /** The events that the source held and the room lacked at {@link #backlogPosition}, or 0 if none is awaited. */
        long backlogCount;

        /** The room's length when a stream from the source last had pending events. */
        int backlogPosition;

        boolean awaitsHeads;

        /** Whether the source's last answer had no heads. */
        boolean isRefused;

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

        boolean hasBacklog() {
            return backlogCount > 0;
        }

        /** The source may have more than its earlier heads by now. A new stream may not have stated its backlog yet. */
        void recordStream(InboundStream stream) {
            backlogCount = Math.max(
                    Math.max(stream.getPendingEventCount(), stream.getReportedEventCount()),
                    backlogCount - (room.getLength() - backlogPosition));
            backlogPosition = room.getLength();
            storeHeadIds(List.of(), 0);
            streamId = stream.id;
            isRefused = false;
            requestMillis = Scheduler.DISTANT_PAST;
            lastProgressMillis = context.scheduler().getNow();
        }

        void requireHeads() {
            if (!requiresHeads && missingHeadIds.isEmpty()) {
                requestMillis = Scheduler.DISTANT_PAST;
                storeHeadIds(List.of(), 0);
            }
            requiresHeads = true;
            updateTransfer(true);
        }

        /** A bundle that was written before the stream stated its backlog has fewer of the events that the room lacked. */
        void clearBacklogIfInBundle() {
            List<Head> heads = hasBacklog() ? findStoredBundleHeads(room, sourceName) : null;
            if (heads != null && hasEventsInPast(room, heads, backlogPosition, backlogCount)) {
                backlogCount = 0;
            }
        }

        void addBundleHeadIds(List<EventId> headIds) {
            clearBacklogIfInBundle();
            storeHeadIds(
                    Stream.concat(headIds.stream(), missingHeadIds.stream())
                            .distinct()
                            .limit(Head.MAX_COUNT)
                            .toList(),
                    computeBundleCoverage(room, sourceName));
            isRefused = false;
        }

        void storeHeadIds(List<EventId> headIds, int newCoveredLength) {
            missingHeadIds.clear();
            missingHeadIds.addAll(headIds);
            checkedLength = 0;
            coveredLength = newCoveredLength;
            context.store()
                    .put(
                            createKey(),
                            new ByteWriter()
                                    .writeString(sourceName)
                                    .writeList(headIds, EventId::write)
                                    .writeInt(coveredLength)
                                    .writeInt(backlogPosition)
                                    .writeLong(backlogCount)
                                    .toByteArray());
        }

        /** A new stream has no pending events before its first chunk either. */
        boolean hasDrainedStream() {
            InboundStream stream = findStream();
            return stream != null
                    && missingHeadIds.isEmpty()
                    && !hasPendingEvents(stream)
                    && (stream.isCaughtUp() || (streamId != null && streamId == stream.id));
        }

        /** Ends the transfer of a drained stream, unless it {@link #requiresHeads}. */
        void finishStream() {
            if (!requiresHeads) {
                finishTransfer(0);
            } else if (hasBacklog()) {
                backlogCount = 0;
                storeHeadIds(List.of(), 0);
            }
        }

        void updateTransfer(boolean isAwaited) {
            long now = context.scheduler().getNow();
            if (removeStoredHeads()) {
                // A removed server may not read the backlog, and gains no evidence.
                if (!hasBacklog() || !isJoined()) {
                    finishTransfer(Math.max(coveredLength, computeBundleCoverage(room, sourceName)));
                    return;
                }
                storeHeadIds(List.of(), 0);
            }
            if (now - lastProgressMillis >= TIMEOUT.toMillis()) {
                finishTransfer(room.getLength());
                return;
            }
            if ((!requiresHeads && hasDrainedStream()) || (isRefused && missingHeadIds.isEmpty() && !isJoined())) {
                finishTransfer(0);
                return;
            }
            if (requiresHeads && !getSource().isConnected()) {
                peers.getPlanner().requestConnection(getSource(), DialPriority.LAZY);
            }
            Connection connection = getSource().getConnection();
            if (connection != null
                    && (isAwaited || requiresHeads || now - lastProgressMillis >= BACKGROUND_REQUEST_DELAY_MILLIS)
                    && (now - requestMillis >= REQUEST_RETRY_MILLIS || connection.getOpenedMillis() > requestMillis)
                    && now >= getLink().getState().nextHeadsRequestMillis
                    && (requiresHeads || !isRemoved(room, sourceName))
                    && getReplica(room).getPendingEventCount() == 0) {
                awaitsHeads = true;
                requestMillis = now;
                getLink().getState().nextHeadsRequestMillis = now + MIN_REQUEST_INTERVAL_MILLIS;
                connection.sendMessage(new HeadsRequest(room.getId()));
            }
        }

        /** A removed server may not read all that the source holds, so only a joined one gains evidence. */
        void finishTransfer(int endLength) {
            context.store().delete(createKey());
            getTransfers(room).remove(sourceName);
            transfersByRoom.remove(room, Map.of());
            listener.onTransferEnded(room, sourceName, endLength > 0 && isJoined() ? endLength : 0);
        }

        private boolean isJoined() {
            return room.getServers().isJoined(context.getServerName());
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
