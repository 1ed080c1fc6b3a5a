package org.dunmore.weft.federation.receipt;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.CapacityProbe;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.ReceiptMessage;

/** Sends the output of the channels within two byte budgets for each connection, so that groups delay no direct chat. */
final class ReceiptSender {
    private static final int MAX_SMALL_ROOM_USERS = 8;

    /** 16 kbit/s, the capacity that is assumed for a far link while its connection shows no more. */
    private static final int MIN_LINK_BYTES_PER_SECOND = 2000;

    /** Both budgets together are 5% of that. */
    private static final int FAR_BYTES_PER_SECOND = MIN_LINK_BYTES_PER_SECOND / 40;

    private static final int FAR_BURST_BYTES = 1000;

    /** A peer on the local network gets this multiple, which costs under half of its overhead budget. */
    private static final int MAX_RATE_FACTOR = 50;

    /** The most that a {@link CapacityProbe} earns. Behind a shaper that it cannot see, both budgets are 5% of 160 kbit/s. */
    private static final int MAX_PROBED_FACTOR = 10;

    /** The frame's length, its TLS record and its packet's headers. */
    private static final int FRAME_OVERHEAD_BYTES = 80;

    private static final long ACTIVITY_TIMEOUT_MILLIS = 120_000;

    private final NodeContext context;
    private final Predicate<ReceiptChannel> isPermitted;
    private final Map<Long, Destination> destinationsByConnectionId = new HashMap<>();

    ReceiptSender(NodeContext context, Predicate<ReceiptChannel> isPermitted) {
        this.context = context;
        this.isPermitted = isPermitted;
    }

    /** Does nothing unless {@code channel} has output. */
    void scheduleOutput(ReceiptChannel channel) {
        if (channel.hasOutput(context.scheduler().getNow()) && isPermitted.test(channel)) {
            Destination destination = activateDestination(channel.connection);
            boolean isSmall = channel.room.getServers().countJoinedUsers() <= MAX_SMALL_ROOM_USERS;
            (isSmall ? destination.smallRooms : destination.largeRooms).addChannel(channel);
        }
    }

    void setShareCount(Connection connection, int shareCount) {
        activateDestination(connection).reportedShareCount = shareCount;
    }

    void removeClosedConnections() {
        destinationsByConnectionId.values().removeIf(destination -> !destination.connection.isOpen());
    }

    private Destination activateDestination(Connection connection) {
        Destination destination =
                destinationsByConnectionId.computeIfAbsent(connection.getId(), _ -> new Destination(connection));
        destination.activeUntilMillis = context.scheduler().getNow() + ACTIVITY_TIMEOUT_MILLIS;
        return destination;
    }

    /** Returns how many active far peers share each 16 kbit/s that this server's uplink is known to have. */
    private int countShares() {
        LongSummaryStatistics writeRates = destinationsByConnectionId.values().stream()
                .filter(destination -> destination.isFar() && destination.isActive())
                .mapToLong(destination -> destination.connection.getWriteRate())
                .summaryStatistics();
        long capacityFactor = Math.max(1, writeRates.getSum() / MIN_LINK_BYTES_PER_SECOND);
        return (int) Math.max(1, Math.ceilDiv(writeRates.getCount(), capacityFactor));
    }

    private final class Destination {
        final Connection connection;
        final ChannelQueue smallRooms = new ChannelQueue(this);
        final ChannelQueue largeRooms = new ChannelQueue(this);
        private final CapacityProbe probe;
        int reportedShareCount;
        long activeUntilMillis;

        Destination(Connection connection) {
            this.connection = connection;
            probe = new CapacityProbe(connection, context.scheduler());
        }

        /** Returns the tokens that the message costs. */
        double sendMessage(RoomId roomId, ReceiptMessage body) {
            int shareCount = countShares();
            double farRateFactor = Math.max(
                    Math.clamp(probe.getBytesPerSecond() / MIN_LINK_BYTES_PER_SECOND, 1, MAX_PROBED_FACTOR)
                            / Math.max(shareCount, reportedShareCount),
                    (double) connection.getWriteRate() / MIN_LINK_BYTES_PER_SECOND);
            double rateFactor = isFar() ? Math.min(farRateFactor, MAX_RATE_FACTOR) : MAX_RATE_FACTOR;
            Message message = new Message.ReadReceipts(roomId, shareCount, body);
            connection.sendMessage(message);
            int byteCount = MessageCodec.encode(message).length + FRAME_OVERHEAD_BYTES;
            boolean hasPinged = isFar() && !isMetered() && probe.measureFrame(byteCount);
            return (byteCount + (hasPinged ? FRAME_OVERHEAD_BYTES : 0)) / rateFactor;
        }

        private boolean isActive() {
            return context.scheduler().getNow() < activeUntilMillis
                    || !smallRooms.channels.isEmpty()
                    || !largeRooms.channels.isEmpty();
        }

        private boolean isFar() {
            Peer peer = connection.getPeer();
            return peer.isOverWan() || peer.isShared() || isMetered();
        }

        private boolean isMetered() {
            return connection.getPeer().isMetered() || context.settings().metered();
        }
    }

    /** Its channels take turns, a message each. */
    private final class ChannelQueue {
        final SequencedSet<ReceiptChannel> channels = new LinkedHashSet<>();
        private final Destination destination;
        private final TokenBucket budget = new TokenBucket(FAR_BYTES_PER_SECOND, FAR_BURST_BYTES);
        private final Alarm alarm = new Alarm(context.scheduler(), this::sendNextMessage);

        ChannelQueue(Destination destination) {
            this.destination = destination;
        }

        void addChannel(ReceiptChannel channel) {
            if (channels.add(channel)) {
                scheduleNextMessage();
            }
        }

        /** Small rooms also use the budget of the large ones while those have no output. */
        private TokenBucket selectBudget() {
            long now = context.scheduler().getNow();
            ChannelQueue lender = destination.largeRooms;
            return lender.channels.isEmpty() && lender.budget.getAvailableMillis(now) < budget.getAvailableMillis(now)
                    ? lender.budget
                    : budget;
        }

        /** The delay of a millisecond lets other work run between two messages. */
        private void scheduleNextMessage() {
            alarm.wakeAt(selectBudget().getAvailableMillis(context.scheduler().getNow()) + 1);
        }

        private void sendNextMessage() {
            if (!destination.connection.isOpen()) {
                return;
            }
            ReceiptChannel channel = channels.getFirst();
            ReceiptMessage body = isPermitted.test(channel) ? channel.takeMessage(context.scheduler()) : null;
            if (body != null) {
                selectBudget()
                        .spendTokens(context.scheduler().getNow(), destination.sendMessage(channel.room.getId(), body));
            }
            channels.remove(channel);
            scheduleOutput(channel);
            if (!channels.isEmpty()) {
                scheduleNextMessage();
            }
        }
    }
}
