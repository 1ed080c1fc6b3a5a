package org.dunmore.weft.federation.receipt;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.dunmore.weft.federation.wire.ReceiptMessage;
import org.dunmore.weft.federation.wire.ReceiptMessage.Batch;
import org.dunmore.weft.federation.wire.ReceiptMessage.Digest;
import org.dunmore.weft.federation.wire.ReceiptMessage.Inventory;
import org.jspecify.annotations.Nullable;

/**
 * Replicates read receipts over the links that a room already has (docs/reference/receipts.md). A new receipt follows the eager
 * links. Digests repair what a split, a restore or a relay has lost. It dials nobody, and is silent while nobody reads.
 */
public final class ReceiptExchange implements ReceiptGate {
    private static final long SWEEP_INTERVAL_MILLIS = 1000;
    private static final int ROOMS_PER_SWEEP = 100;

    /** All links of a room compare digests once its receipts have not changed for this long. */
    private static final long QUIET_MILLIS = 30_000;

    private static final long MAX_COMPARISON_DELAY_MILLIS = 900_000;
    private static final int MAX_ABSENT_ROOM_COUNT = 16_384;
    private static final int MESSAGE_COST = 200;
    private static final int SIGNATURE_COST = 300;
    private static final int ROW_COST = 5;

    private final NodeContext context;
    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Replicator replicator;
    private final BooleanSupplier isLogVerified;
    private final ReceiptStore store;

    /** Local users' receipts in the server log. Peers return no receipt that a replaced key has signed. */
    private final ReceiptCopies ownReceipts;

    private final ReceiptCopies salvagedReceipts;
    private final ReceiptSender sender;
    private final Alarm sweepAlarm;

    /** The rooms with receipts, in the order of their next sweep. */
    private final SequencedMap<RoomId, RoomChannels> rooms = new LinkedHashMap<>();

    /** The rooms that this server lacked when a peer's digest arrived, oldest first. No peer repeats an unchanged digest. */
    private final SequencedSet<RoomId> absentRoomIds = new LinkedHashSet<>();

    private BiConsumer<Room, String> listener = (_, _) -> {};
    private BiConsumer<Room, String> publishListener = (_, _) -> {};

    /** {@code isLogVerified} returns false while a replica of the server log may hold later rows than this disk. */
    public ReceiptExchange(
            NodeContext context, PeerManager peers, Replicator replicator, BooleanSupplier isLogVerified) {
        this.isLogVerified = isLogVerified;
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        scheduler = context.scheduler();
        store = new ReceiptStore(context, peers.getDirectory());
        sender = new ReceiptSender(context, this::mayExchange);
        ownReceipts = new ReceiptCopies(context, Table.OWN_RECEIPTS, this::restoreReceipt);
        salvagedReceipts = new ReceiptCopies(context, Table.SALVAGED_SIGNED_RECEIPTS, this::importSalvagedReceipt);
        sweepAlarm = new Alarm(scheduler, this::sweepRooms);
        context.rooms().addDeletionListener(room -> rooms.remove(room.getId()));
        context.rooms().addAppendListener(room -> {
            if (!absentRoomIds.isEmpty() && absentRoomIds.remove(room.getId())) {
                getChannels(room).absentUntilMillis = scheduler.getNow();
            }
        });
        context.rooms().getRooms().stream().filter(store::hasReceipts).forEach(this::getChannels);
    }

    @Override
    public void publishReceipt(Room room, String subject, List<ReadRange> ranges) {
        ReadReceipt receipt = store.signReceipt(room, subject, ranges);
        if (receipt.namesUser()) {
            ownReceipts.storeCopy(room, receipt);
        }
        getChannels(room).forwardReceipt(subject);
        publishListener.accept(room, subject);
    }

    /** {@code newListener} gets the subject of each receipt that this server signs for its users. */
    public void setPublishListener(BiConsumer<Room, String> newListener) {
        publishListener = newListener;
    }

    /** Returns this server's receipts of {@code room}, if {@code serverName} may have them. */
    public List<ReadReceipt> listOwnReceipts(Room room, String serverName) {
        return !sharesRoom(room, serverName)
                ? List.of()
                : store.loadReceipts(room).stream()
                        .filter(receipt -> receipt.getServerName().equals(context.getServerName()))
                        .toList();
    }

    private void restoreReceipt(Room room, ReadReceipt receipt) {
        if (store.restoreOwnReceipt(room, receipt)) {
            getChannels(room).forwardReceipt(receipt.subject());
            listener.accept(room, receipt.subject());
        }
    }

    /** The replaced store has checked its signature. That store may be older than the backup. */
    private void importSalvagedReceipt(Room room, ReadReceipt receipt) {
        ReadReceipt stored = store.findReceipt(room, receipt.subject());
        if (!receipt.getServerName().equals(context.getServerName())
                && (stored == null || stored.generation() <= receipt.generation())) {
            importReceipt(room, receipt);
        }
        salvagedReceipts.deleteCopy(room, receipt);
    }

    @Override
    public @Nullable ReadReceipt findReceipt(Room room, String subject) {
        return store.findReceipt(room, subject);
    }

    @Override
    public List<ReadReceipt> listSeenRecords(Room room) {
        return store.readReceipts(room).stream()
                .filter(receipt -> ReadReceipt.isSeenSubject(receipt.subject()))
                .toList();
    }

    @Override
    public void setListener(BiConsumer<Room, String> newListener) {
        listener = newListener;
    }

    /** Returns the cost of {@code message}. Throws {@link MalformedDataException} for a forged receipt. */
    public long handleMessage(Connection connection, Message.ReadReceipts message) {
        Room room = context.rooms().findRoom(message.roomId());
        if (room == null) {
            if (absentRoomIds.add(message.roomId()) && absentRoomIds.size() > MAX_ABSENT_ROOM_COUNT) {
                absentRoomIds.removeFirst();
            }
            return MESSAGE_COST;
        }
        ReceiptChannel channel = getChannels(room).getChannel(connection);
        sender.setShareCount(connection, message.shareCount());
        if (!mayExchange(channel)) {
            // The join of either server may still be on its way.
            channel.scheduleRetry(scheduler.getNow());
            return MESSAGE_COST;
        }
        long cost = applyMessage(channel, message.body());
        sender.scheduleOutput(channel);
        return MESSAGE_COST + cost;
    }

    /** Returns all receipts of {@code room}, if {@code serverName} may have them. */
    public List<Message.ReadReceipts> listBundleMessages(Room room, String serverName) {
        return !sharesRoom(room, serverName)
                ? List.of()
                : store.loadReceipts(room).stream()
                        .gather(Gatherers.windowFixed(Batch.MAX_RECEIPTS))
                        .map(receipts -> new Message.ReadReceipts(room.getId(), 0, new Batch(receipts)))
                        .toList();
    }

    public void applyBundleMessage(String writerName, Message.ReadReceipts message) {
        Room room = context.rooms().findRoom(message.roomId());
        if (room != null && message.body() instanceof Batch batch) {
            importReceipts(room, writerName, batch.receipts());
        }
    }

    /** Stores the valid {@code receipts}, which {@code senderName} has sent without a connection. */
    public void importReceipts(Room room, String senderName, List<ReadReceipt> receipts) {
        if (!receipts.isEmpty() && sharesRoom(room, senderName)) {
            receipts.stream()
                    .filter(receipt -> store.checkReceipt(room, receipt) == ReceiptStore.Outcome.VALID)
                    .forEach(receipt -> importReceipt(room, receipt));
        }
    }

    private long applyMessage(ReceiptChannel channel, ReceiptMessage body) {
        List<ReadReceipt> receipts = body instanceof Batch ? List.of() : channel.loadReceipts();
        long cost = (long) ROW_COST * receipts.size();
        switch (body) {
            case Digest digest -> channel.handleDigest(digest, receipts);
            case Inventory inventory -> {
                channel.handleInventory(inventory, receipts);
                cost += inventory.entries().size();
            }
            case Batch batch -> {
                receiveBatch(channel, batch);
                cost += (long) SIGNATURE_COST * batch.receipts().size();
            }
        }
        return cost;
    }

    private void receiveBatch(ReceiptChannel source, Batch batch) {
        List<ReadReceipt> validReceipts = new ArrayList<>();
        for (ReadReceipt receipt : batch.receipts()) {
            switch (store.checkReceipt(source.room, receipt)) {
                case VALID -> validReceipts.add(receipt);
                case OUTDATED -> {}
                case UNKNOWN_SUBJECT -> source.scheduleRetry(scheduler.getNow());
                case FORGED ->
                    throw new MalformedDataException("invalid signature on the read receipt of " + receipt.subject());
            }
        }
        for (ReadReceipt receipt : validReceipts) {
            importReceipt(source.room, receipt);
            source.cancelReceipt(receipt.subject());
        }
    }

    private void importReceipt(Room room, ReadReceipt receipt) {
        if (store.storeIfNewer(room, receipt)) {
            getChannels(room).forwardReceipt(receipt.subject());
            listener.accept(room, receipt.subject());
        }
    }

    private boolean mayExchange(ReceiptChannel channel) {
        return sharesRoom(channel.room, channel.connection.getPeer().getName());
    }

    private boolean sharesRoom(Room room, String serverName) {
        return peers.isStorageAvailable()
                && !room.isDeleted()
                && room.getServers().isJoined(context.getServerName())
                && room.getServers().isJoined(serverName)
                && !room.isWithheldFrom(serverName);
    }

    private RoomChannels getChannels(Room room) {
        sweepAlarm.wakeAfter(SWEEP_INTERVAL_MILLIS);
        return rooms.computeIfAbsent(room.getId(), _ -> new RoomChannels(room));
    }

    private void sweepRooms() {
        sender.removeClosedConnections();
        for (int count = Math.min(ROOMS_PER_SWEEP, rooms.size()); count > 0; count--) {
            RoomChannels channels = rooms.firstEntry().getValue();
            rooms.putLast(channels.room.getId(), channels);
            channels.copyOwnReceipts();
            channels.updateChannels();
            channels.scheduleDueOutput();
            sweepAlarm.wakeAfter(SWEEP_INTERVAL_MILLIS);
        }
    }

    private final class RoomChannels {
        final Room room;
        private final Map<Long, ReceiptChannel> channelsByConnectionId = new LinkedHashMap<>();

        /** A connection that was open at this time may have carried a digest before this server held the room. */
        private long absentUntilMillis = Scheduler.DISTANT_PAST;

        private boolean hasCopiedOwnReceipts;
        private int sweptFrontier;
        private long quietMillis = Scheduler.NEVER;
        private long comparisonDeadlineMillis = Scheduler.NEVER;

        RoomChannels(Room room) {
            this.room = room;
        }

        ReceiptChannel getChannel(Connection connection) {
            return channelsByConnectionId.computeIfAbsent(connection.getId(), _ -> {
                scheduleComparison();
                ReceiptChannel channel = new ReceiptChannel(room, connection, store);
                if (connection.getOpenedMillis() <= absentUntilMillis) {
                    channel.scheduleRetry(scheduler.getNow());
                }
                return channel;
            });
        }

        /** Adds the receipts that release 0.4.0 has signed to the server log. */
        void copyOwnReceipts() {
            if (!hasCopiedOwnReceipts
                    && !room.isDeleted()
                    && peers.isStorageAvailable()
                    && isLogVerified.getAsBoolean()) {
                hasCopiedOwnReceipts = true;
                store.readReceipts(room).stream()
                        .filter(receipt -> receipt.namesUser()
                                && receipt.getServerName().equals(context.getServerName())
                                && !ownReceipts.hasCopy(room, receipt))
                        .forEach(receipt -> ownReceipts.storeCopy(room, receipt));
            }
        }

        void forwardReceipt(String subject) {
            scheduleComparison();
            for (ReceiptChannel channel : channelsByConnectionId.values()) {
                if (channel.isEager) {
                    channel.queueReceipt(subject);
                    sender.scheduleOutput(channel);
                }
            }
        }

        /** Follows the room's links. One that has become eager compares digests at once. */
        void updateChannels() {
            channelsByConnectionId.values().removeIf(channel -> !channel.connection.isOpen());
            RoomReplica replica = replicator.findReplica(room.getId());
            Set<ReceiptChannel> eagerChannels = new HashSet<>();
            for (RoomLink link : replica == null ? List.<RoomLink>of() : replica.getLinks()) {
                Connection connection = link.getPeer().getConnection();
                if (connection != null
                        && link.getState().getMode() != LinkMode.NONE
                        && connection.hasFeature(ReceiptMessage.FEATURE)) {
                    ReceiptChannel channel = getChannel(connection);
                    if (link.getState().isEager()) {
                        eagerChannels.add(channel);
                    }
                }
            }
            for (ReceiptChannel channel : channelsByConnectionId.values()) {
                if (!mayExchange(channel)) {
                    // A server that has left may delete the room with its receipts, and join again.
                    channel.clearSentDigest();
                }
                boolean wasEager = channel.isEager;
                channel.isEager = eagerChannels.contains(channel);
                if (channel.isEager && !wasEager) {
                    channel.queueDigest();
                }
            }
        }

        void scheduleDueOutput() {
            // The room's state determines which receipts are valid.
            if (sweptFrontier != room.getCurrentFrontier()) {
                sweptFrontier = room.getCurrentFrontier();
                scheduleComparison();
            }
            if (scheduler.getNow() >= Math.min(quietMillis, comparisonDeadlineMillis)) {
                quietMillis = Scheduler.NEVER;
                comparisonDeadlineMillis = Scheduler.NEVER;
                channelsByConnectionId.values().forEach(ReceiptChannel::queueDigest);
            }
            channelsByConnectionId.values().forEach(sender::scheduleOutput);
        }

        private void scheduleComparison() {
            quietMillis = scheduler.getNow() + QUIET_MILLIS;
            comparisonDeadlineMillis =
                    Math.min(comparisonDeadlineMillis, scheduler.getNow() + MAX_COMPARISON_DELAY_MILLIS);
        }
    }
}
