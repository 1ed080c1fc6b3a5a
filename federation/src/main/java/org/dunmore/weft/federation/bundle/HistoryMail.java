package org.dunmore.weft.federation.bundle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.mailbox.PayloadTopics;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.InviteeHistory;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends a camp's room through the mailbox to the server of an invited user, who can then accept while the camp is offline
 * (docs/spec/invites.md#through-homes). That server keeps the parts in its {@link StagedRooms}.
 */
public final class HistoryMail implements PayloadTopics.Topic {
    /** The key ends with a server's name, and the value is a {@link Transfer}. */
    private static final int TRANSFER_ROW = 1;

    // The first byte of a reference and of its content. A room ID follows.
    private static final int PART = 0;
    private static final int REQUEST = 1;

    /** Two seconds of an uplink of 64 kbit/s. */
    private static final int PART_CONTENT_BYTES = 16 << 10;

    private static final int PART_EVENT_COUNT = 256;
    private static final int MAX_PART_BYTES = 256 << 10;
    private static final int MAX_HISTORY_BYTES = 1 << 20;

    /** The limit if a member at a larger site can serve the history. */
    private static final int MAX_OPTIONAL_HISTORY_BYTES = 32 << 10;

    /** The events after an offer that are sent too, so that the invitee can read the first messages. */
    private static final int MAX_LATER_EVENT_COUNT = 100;

    private static final long UPDATE_DELAY_MILLIS = 1000;
    private static final long FULL_QUEUE_RETRY_MILLIS = 60_000;
    private static final long REQUEST_INTERVAL_MILLIS = 3_600_000;

    // A hostile invitee could otherwise have a history sent again and again.
    private static final double ANSWERED_REQUESTS_PER_SECOND = 1.0 / 600;
    private static final int ANSWERED_REQUEST_BURST_COUNT = 8;

    /** The log is queued up to {@code queuedLength}. Events from {@code maxLength} on start no further part. */
    private record Transfer(RoomId roomId, String serverName, int queuedLength, int maxLength) {
        static Transfer decode(byte[] value) {
            ByteReader in = new ByteReader(value);
            return new Transfer(RoomId.read(in), in.readTrustedString(), in.readVarint(), in.readVarint());
        }

        byte[] encode() {
            ByteWriter out = new ByteWriter();
            roomId.write(out);
            return out.writeString(serverName)
                    .writeVarint(queuedLength)
                    .writeVarint(maxLength)
                    .toByteArray();
        }
    }

    private final Bundles bundles;
    private final NodeContext context;
    private final PayloadTopics mailbox;
    private final Alarm alarm;
    private final Map<RoomId, Set<String>> serverNamesByRoom = new HashMap<>();
    private final Set<RoomId> changedRoomIds = new LinkedHashSet<>();
    private final Map<RoomId, Long> requestMillisByRoom = new HashMap<>();
    private final Map<String, TokenBucket> requestBudgets = new HashMap<>();

    public HistoryMail(Bundles bundles, PayloadTopics mailbox) {
        this.bundles = bundles;
        this.mailbox = mailbox;
        context = bundles.context;
        alarm = new Alarm(context.scheduler(), this::updateTransfers);
        context.store().scanPrefix(Table.MAILED_INVITES.createKey(), (key, value) -> {
            if (Table.getKeyPart(key, 1) == TRANSFER_ROW) {
                Transfer transfer = Transfer.decode(value);
                addTransfer(transfer.roomId, transfer.serverName, UPDATE_DELAY_MILLIS);
            }
            return true;
        });
        context.rooms().addAppendListener(room -> {
            if (serverNamesByRoom.containsKey(room.getId())) {
                scheduleUpdate(room.getId(), UPDATE_DELAY_MILLIS);
            }
        });
        context.rooms().addDeletionListener(room -> serverNamesByRoom.remove(room.getId()));
        mailbox.addTopic(PayloadTopics.Kind.HISTORY, this);
    }

    /** Queues what {@code serverName} has not been sent of {@code room}, and then its next events. */
    public void offerHistory(Room room, String serverName) {
        Transfer former = findTransfer(room, serverName);
        startTransfer(room, serverName, former == null ? 0 : former.queuedLength);
    }

    /** Asks the inviter's camp for the history, after the join of {@code userId} has reached no server of the room. */
    public void requestHistory(RoomId roomId, String userId) {
        List<String> sourceNames = bundles.invites.listSourceNames(userId, roomId);
        Peer source = sourceNames.isEmpty() ? null : bundles.directory.findPeer(sourceNames.getFirst());
        if (source == null || !mailbox.isCamp(source) || !mailbox.usesHomes(source)) {
            return;
        }
        long now = context.scheduler().getNow();
        Long lastMillis = requestMillisByRoom.get(roomId);
        // The camp may be absent for days, and then answers the request that waits.
        boolean isDue = lastMillis == null
                || (now - lastMillis >= REQUEST_INTERVAL_MILLIS
                        && !mailbox.isPending(PayloadTopics.Kind.HISTORY, source.getName()));
        if (isDue && trySend(source.getName(), startReference(REQUEST, roomId))) {
            requestMillisByRoom.put(roomId, now);
        }
    }

    @Override
    public byte[] buildContent(String destination, byte[] reference) {
        ByteReader in = new ByteReader(reference);
        if (in.readByte() == REQUEST) {
            return reference;
        }
        RoomId roomId = RoomId.read(in);
        int startPosition = in.readVarint();
        int eventCount = in.readVarint();
        InviteeHistory history = openHistory(roomId, destination);
        if (history == null) {
            return new byte[0];
        }
        InviteeHistory.Range range =
                eventCount == 0 ? null : history.readRange(startPosition, eventCount, Integer.MAX_VALUE);
        return new HistoryPart(
                        roomId,
                        startPosition,
                        listLargeSiteMembers(history.getRoom()),
                        bundles.eraser.get().encodeExpiry(roomId),
                        range == null || range.encodedPack().length > MAX_PART_BYTES
                                ? new byte[0]
                                : range.encodedPack())
                .write(new ByteWriter().writeByte(PART))
                .toByteArray();
    }

    @Override
    public void applyContent(String origin, byte[] content) {
        ByteReader in = new ByteReader(content);
        int type = in.readByte();
        if (type == PART) {
            HistoryPart part = HistoryPart.read(in);
            if (bundles.inviteBundles.hasPendingReport(origin, part.roomId())) {
                bundles.stagedRooms.addPart(origin, part);
                // The user may have accepted before the last parts, which the origin would repeat only after the join's
                // arrival.
                RoomReplica replica = bundles.replicator.findReplica(part.roomId());
                if (replica != null && replica.isJoined() && replica.isMember(origin)) {
                    var _ = bundles.stagedRooms.importRoom(part.roomId());
                }
            }
        } else if (type == REQUEST) {
            InviteeHistory history = openHistory(RoomId.read(in), origin);
            if (history != null
                    && requestBudgets
                            .computeIfAbsent(
                                    origin,
                                    _ -> new TokenBucket(ANSWERED_REQUESTS_PER_SECOND, ANSWERED_REQUEST_BURST_COUNT))
                            .tryAcquire(context.scheduler().getNow())) {
                startTransfer(history.getRoom(), origin, 0);
            }
        }
    }

    private void startTransfer(Room room, String serverName, int queuedLength) {
        putTransfer(
                room, new Transfer(room.getId(), serverName, queuedLength, room.getLength() + MAX_LATER_EVENT_COUNT));
        addTransfer(room.getId(), serverName, 0);
    }

    private void addTransfer(RoomId roomId, String serverName, long delayMillis) {
        serverNamesByRoom.computeIfAbsent(roomId, _ -> new TreeSet<>()).add(serverName);
        scheduleUpdate(roomId, delayMillis);
    }

    private void scheduleUpdate(RoomId roomId, long delayMillis) {
        changedRoomIds.add(roomId);
        alarm.wakeAfter(delayMillis);
    }

    /** Updates one room in each task. */
    private void updateTransfers() {
        RoomId roomId = changedRoomIds.iterator().next();
        changedRoomIds.remove(roomId);
        if (!changedRoomIds.isEmpty()) {
            alarm.wakeAfter(1);
        }
        Room room = context.rooms().findRoom(roomId);
        Set<String> serverNames = serverNamesByRoom.getOrDefault(roomId, new TreeSet<>());
        serverNames.removeIf(serverName -> room == null || !advanceTransfer(room, serverName));
        if (serverNames.isEmpty()) {
            serverNamesByRoom.remove(roomId);
        }
    }

    /** Queues the next parts. Returns false if the transfer has ended. */
    private boolean advanceTransfer(Room room, String serverName) {
        Transfer transfer = findTransfer(room, serverName);
        InviteeHistory history = openHistory(room.getId(), serverName);
        if (transfer == null || history == null) {
            context.store().delete(createKey(room, serverName));
            return false;
        }
        if (history.getSendableLength() < room.getLength()) {
            retryUpdate(room, UPDATE_DELAY_MILLIS);
            return true;
        }
        // A first part replaces all that the invitee's server holds, and with them any text that has been removed
        // since.
        int startPosition = hasRemoval(room, transfer) ? 0 : transfer.queuedLength;
        boolean isOptional = !listLargeSiteMembers(room).isEmpty();
        List<Integer> endPositions = listPartEnds(
                history,
                startPosition,
                Math.min(transfer.maxLength, room.getLength()),
                isOptional ? MAX_OPTIONAL_HISTORY_BYTES : MAX_HISTORY_BYTES);
        for (int endPosition : endPositions == null ? List.of(startPosition) : endPositions) {
            if (!trySend(
                    serverName,
                    startReference(PART, room.getId())
                            .writeVarint(startPosition)
                            .writeVarint(endPosition - startPosition))) {
                retryUpdate(room, FULL_QUEUE_RETRY_MILLIS);
                return true;
            }
            startPosition = endPosition;
            putTransfer(room, new Transfer(room.getId(), serverName, endPosition, transfer.maxLength));
        }
        if (endPositions == null || isOptional || startPosition >= transfer.maxLength) {
            context.store().delete(createKey(room, serverName));
            return false;
        }
        return true;
    }

    private void retryUpdate(Room room, long delayMillis) {
        context.scheduler()
                .scheduleAction(context.scheduler().getNow() + delayMillis, () -> scheduleUpdate(room.getId(), 0));
    }

    private static boolean hasRemoval(Room room, Transfer transfer) {
        return transfer.queuedLength > 0
                && IntStream.range(transfer.queuedLength, Math.min(transfer.maxLength, room.getLength()))
                        .mapToObj(position -> room.getEvent(position).getType())
                        .anyMatch(type -> type.equals(EventTypes.REDACTION) || type.equals(EventTypes.ERASURE));
    }

    /** Returns null if the range is evicted or takes over {@code maxByteCount}. */
    private static @Nullable List<Integer> listPartEnds(
            InviteeHistory history, int startPosition, int endPosition, int maxByteCount) {
        List<Integer> endPositions = new ArrayList<>();
        int byteCount = 0;
        for (int position = startPosition; position < endPosition; position = endPositions.getLast()) {
            InviteeHistory.Range range =
                    history.readRange(position, Math.min(PART_EVENT_COUNT, endPosition - position), PART_CONTENT_BYTES);
            if (range == null || range.encodedPack().length > Math.min(MAX_PART_BYTES, maxByteCount - byteCount)) {
                return null;
            }
            byteCount += range.encodedPack().length;
            endPositions.add(range.endPosition());
        }
        return endPositions;
    }

    private List<String> listLargeSiteMembers(Room room) {
        return room.getServers().getAdmittingServers().stream()
                .map(bundles.directory::findPeer)
                .filter(peer -> peer != null && !mailbox.isCamp(peer))
                .map(Peer::getName)
                .limit(HistoryPart.MAX_MEMBER_COUNT)
                .toList();
    }

    private @Nullable InviteeHistory openHistory(RoomId roomId, String serverName) {
        return InviteeHistory.openHistory(bundles.replicator.findReplica(roomId), serverName);
    }

    private boolean trySend(String destination, ByteWriter reference) {
        return mailbox.trySendReference(PayloadTopics.Kind.HISTORY, destination, reference.toByteArray());
    }

    private static ByteWriter startReference(int type, RoomId roomId) {
        ByteWriter out = new ByteWriter().writeByte(type);
        roomId.write(out);
        return out;
    }

    private @Nullable Transfer findTransfer(Room room, String serverName) {
        byte[] value = context.store().get(createKey(room, serverName));
        return value == null ? null : Transfer.decode(value);
    }

    private void putTransfer(Room room, Transfer transfer) {
        context.store().put(createKey(room, transfer.serverName), transfer.encode());
    }

    private static byte[] createKey(Room room, String serverName) {
        return Table.MAILED_INVITES
                .startKey()
                .writeInt(room.getNumber())
                .writeInt(TRANSFER_ROW)
                .writeString(serverName)
                .toByteArray();
    }
}
