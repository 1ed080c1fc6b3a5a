package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection: FIFO delivery, a send buffer, a receive window, slow start, and retransmission with
 * Linux's backoff. It carries whole records and models only their sizes.
 */
final class TcpSocket {
    /** IPv4 and TCP headers with timestamps. */
    private static final int HEADER_BYTES = 52;

    private static final int SYN_BYTES = 60;
    private static final int PACKET_PAYLOAD_BYTES = 1448;
    private static final int MAX_SEGMENT_BYTES = 44 * PACKET_PAYLOAD_BYTES;
    private static final int MIN_WINDOW_BYTES = 4 * PACKET_PAYLOAD_BYTES;
    private static final int INITIAL_WINDOW_BYTES = 10 * PACKET_PAYLOAD_BYTES;
    private static final int MAX_WINDOW_BYTES = 4 << 20;

    /** The initial window of packaging/initial-window.sh, which a server uses after its probe. */
    private static final int MAX_PROBED_WINDOW_BYTES = 512 * PACKET_PAYLOAD_BYTES;

    /** The server's TCP_NOTSENT_LOWAT. */
    private static final int SEND_BUFFER_BYTES = 8 << 10;

    private static final int RECEIVE_BUFFER_BYTES = 128 << 10;
    private static final long MIN_TIMEOUT_MICROS = 200_000;
    private static final long MAX_TIMEOUT_MICROS = 120_000_000;

    private static final int MAX_RETRY_COUNT = 15;
    private static final Route.PacketMeter DIAL_METER = (usage, _, bytes) -> usage.addBytes(LinkUsage.DIALS, bytes);
    private static final Route.PacketMeter ACKNOWLEDGEMENT_METER =
            (usage, _, bytes) -> usage.addBytes(LinkUsage.ACKNOWLEDGEMENTS, bytes);

    /** Receives what happens on a socket. */
    interface Listener {
        void onConnected();

        void onRecord(Object payload);

        /** Reports bytes that do not complete a record. */
        void onPartialRecord();

        void onWritten(Object payload);

        void onReset();
    }

    /** A payload and the offset of its end in the byte stream. */
    private record StreamRecord(Object payload, int length, long endOffset) {}

    /** Packets that travel and are lost together: about 2 ms of the link's rate. */
    private static final class Segment implements Route.PacketMeter {
        final long endOffset;
        final int length;
        boolean received;
        boolean lost;
        boolean delayed;
        int crossedLinkCount;

        Segment(long endOffset, int length) {
            this.endOffset = endOffset;
            this.length = length;
        }

        @Override
        public void countPackets(LinkUsage usage, int linkIndex, int byteCount) {
            if (linkIndex < crossedLinkCount) {
                usage.addBytes(LinkUsage.RETRANSMISSIONS, byteCount);
            } else {
                crossedLinkCount = linkIndex + 1;
                usage.addBytes(LinkUsage.HEADERS, byteCount - length);
                usage.addBytes(LinkUsage.UNFINISHED, length);
            }
        }
    }

    private final EventQueue queue;
    private final Route route;
    private final Route reverseRoute;
    private final Listener listener;
    private final ArrayDeque<StreamRecord> unwrittenRecords = new ArrayDeque<>();
    private final ArrayDeque<StreamRecord> unreadRecords = new ArrayDeque<>();
    private final ArrayDeque<Segment> unacknowledgedSegments = new ArrayDeque<>();

    private @Nullable TcpSocket peer;
    private boolean closed;
    private boolean reading = true;
    private boolean timerSet;
    private boolean lossPending;
    private boolean probed;
    private int retryCount;
    private int windowBytes = INITIAL_WINDOW_BYTES;
    private int receiveBufferBytes = RECEIVE_BUFFER_BYTES;

    // Offsets in the stream that this end sends. Each is at most the one before it.
    private long queuedOffset;
    private long sentOffset;
    private long receivedOffset;
    private long acknowledgedOffset;

    TcpSocket(EventQueue queue, Route route, Route reverseRoute, Listener listener) {
        this.queue = queue;
        this.route = route;
        this.reverseRoute = reverseRoute;
        this.listener = listener;
    }

    int getRoundTripMillis() {
        return (int) Math.ceilDiv(getRoundTripMicros() + route.getQueueMicros() + reverseRoute.getQueueMicros(), 1000);
    }

    /** Sends a SYN, and again after {@code timeoutMicros}. {@code acceptor} returns null to refuse it. */
    void connect(long timeoutMicros, Supplier<@Nullable TcpSocket> acceptor) {
        Runnable retry = () -> queue.scheduleAction(timeoutMicros, () -> {
            if (!closed) {
                connect(Math.min(2 * timeoutMicros, MAX_TIMEOUT_MICROS), acceptor);
            }
        });
        Runnable complete = () -> {
            if (closed) {
                return;
            }
            peer = acceptor.get();
            if (peer == null) {
                handleReset();
            } else {
                peer.peer = this;
                route.transmitPacket(HEADER_BYTES, DIAL_METER, () -> {}, () -> {});
                listener.onConnected();
            }
        };
        route.transmitPacket(
                SYN_BYTES,
                DIAL_METER,
                route.target.isBehindNat()
                        ? retry
                        : () -> reverseRoute.transmitPacket(SYN_BYTES, DIAL_METER, complete, retry),
                retry);
    }

    /** Queues a record until the next {@link #flush}. */
    void write(Object payload, int length) {
        queuedOffset += length;
        StreamRecord record = new StreamRecord(payload, length, queuedOffset);
        unwrittenRecords.add(record);
        unreadRecords.add(record);
    }

    void flush() {
        int segmentBytes = Math.clamp(route.getBitsPerSecond() / 4000, PACKET_PAYLOAD_BYTES, MAX_SEGMENT_BYTES);
        while (!closed
                && sentOffset < queuedOffset
                && sentOffset - acknowledgedOffset < windowBytes
                && !isPeerBufferFull()) {
            int length = (int) Math.min(Math.min(segmentBytes, windowBytes), queuedOffset - sentOffset);
            sentOffset += length;
            Segment segment = new Segment(sentOffset, length);
            unacknowledgedSegments.add(segment);
            transmitSegment(segment);
        }
        while (!closed
                && !unwrittenRecords.isEmpty()
                && unwrittenRecords.element().endOffset <= sentOffset + SEND_BUFFER_BYTES) {
            listener.onWritten(unwrittenRecords.remove().payload);
        }
    }

    /** With the least SO_RCVBUF the kernel drops further data, so the other end sends one flight and backs off. */
    void closeReceiveWindow() {
        receiveBufferBytes = INITIAL_WINDOW_BYTES;
    }

    void setReading(boolean enabled) {
        reading = enabled;
        TcpSocket sender = peer;
        if (enabled && sender != null) {
            queue.scheduleAction(0, sender::deliverRecords);
            queue.scheduleAction(route.getDelayMicros(), sender::flush);
        }
    }

    /** Closes this end. Without a reset, or if that is lost, the other end stays half-open. */
    void close(boolean sendsReset) {
        if (!closed && sendsReset) {
            sendReset();
        }
        closed = true;
    }

    /** Acts as if a reset had arrived. */
    void handleReset() {
        if (!closed) {
            closed = true;
            listener.onReset();
        }
    }

    private void sendReset() {
        if (peer != null) {
            route.transmitPacket(HEADER_BYTES, DIAL_METER, peer::handleReset, () -> {});
        }
    }

    private long getRoundTripMicros() {
        return route.getDelayMicros() + reverseRoute.getDelayMicros();
    }

    /** BBR keeps at most two bandwidth-delay products in flight. */
    private int getMaxWindowBytes() {
        return Math.clamp(
                2 * route.getBitsPerSecond() / 8 * getRoundTripMicros() / 1_000_000,
                MIN_WINDOW_BYTES,
                MAX_WINDOW_BYTES);
    }

    private boolean isPeerBufferFull() {
        return !requireNonNull(peer).reading
                && sentOffset - unreadRecords.element().endOffset > peer.receiveBufferBytes;
    }

    private void transmitSegment(Segment segment) {
        int packetCount = Math.ceilDiv(segment.length, PACKET_PAYLOAD_BYTES);
        segment.lost = false;
        segment.delayed = route.hasHalfFullQueue();
        route.transmitPacket(
                segment.length + packetCount * HEADER_BYTES,
                segment,
                () -> receiveSegment(segment, packetCount),
                () -> handleLoss(segment));
    }

    /** Runs when {@code segment} reaches the peer's host. */
    private void receiveSegment(Segment segment, int packetCount) {
        TcpSocket receiver = requireNonNull(peer);
        if (receiver.closed) {
            reverseRoute.transmitPacket(HEADER_BYTES, DIAL_METER, this::handleReset, () -> handleLoss(segment));
            return;
        }
        segment.received = true;
        long formerOffset = receivedOffset;
        for (Segment next : unacknowledgedSegments) {
            if (!next.received) {
                break;
            }
            receivedOffset = next.endOffset;
        }
        long offset = receivedOffset;
        // One acknowledgement for every two packets. A full-sized packet counts as half of one.
        int acknowledgementBytes =
                segment.length >= PACKET_PAYLOAD_BYTES ? packetCount * HEADER_BYTES / 2 : HEADER_BYTES;
        reverseRoute.transmitPacket(
                acknowledgementBytes,
                ACKNOWLEDGEMENT_METER,
                () -> handleAcknowledgement(offset),
                () -> handleLoss(segment));
        if (offset > formerOffset && receiver.reading && unreadRecords.element().endOffset > offset) {
            receiver.listener.onPartialRecord();
        }
        deliverRecords();
    }

    private void deliverRecords() {
        TcpSocket receiver = requireNonNull(peer);
        while (receiver.reading
                && !receiver.closed
                && !unreadRecords.isEmpty()
                && unreadRecords.element().endOffset <= receivedOffset) {
            StreamRecord record = unreadRecords.remove();
            if (record.payload instanceof byte[] frame) {
                route.attributePayload(LinkUsage.HEADERS, record.length - frame.length);
            } else {
                route.attributePayload(LinkUsage.HANDSHAKES, record.length);
            }
            receiver.listener.onRecord(record.payload);
        }
    }

    /** Grows the window until the link's queue is half full and shrinks it from then on, which approximates BBR. */
    private void handleAcknowledgement(long offset) {
        if (closed) {
            return;
        }
        retryCount = 0;
        boolean usesWindow = 2 * (sentOffset - acknowledgedOffset) >= windowBytes;
        if (usesWindow && !probed) {
            // The first burst measures the link. A queue lowers the estimate, which is otherwise half of the rate.
            probed = true;
            long queuedBytes = route.getQueueMicros() * route.getBitsPerSecond() / 8_000_000;
            long estimateBytes = getMaxWindowBytes() / 4L * windowBytes / (windowBytes + 2 * queuedBytes);
            windowBytes = Math.clamp(estimateBytes, windowBytes, MAX_PROBED_WINDOW_BYTES);
        }
        acknowledgedOffset = Math.max(acknowledgedOffset, offset);
        while (!unacknowledgedSegments.isEmpty() && unacknowledgedSegments.element().endOffset <= offset) {
            Segment segment = unacknowledgedSegments.remove();
            // As in Linux, a window that the sender does not use does not grow.
            int growthBytes = usesWindow ? segment.length : 0;
            windowBytes = Math.clamp(
                    (long) windowBytes + (segment.delayed ? -segment.length / 4 : growthBytes),
                    MIN_WINDOW_BYTES,
                    getMaxWindowBytes());
        }
        if (lossPending) {
            lossPending = false;
            unacknowledgedSegments.stream().filter(segment -> segment.lost).forEach(this::transmitSegment);
        }
        flush();
    }

    private void handleLoss(Segment segment) {
        segment.lost = true;
        lossPending = true;
        if (!timerSet && !closed) {
            timerSet = true;
            queue.scheduleAction(
                    Math.min((MIN_TIMEOUT_MICROS + getRoundTripMicros()) << retryCount, MAX_TIMEOUT_MICROS),
                    this::handleTimeout);
        }
    }

    private void handleTimeout() {
        timerSet = false;
        Optional<Segment> lostSegment =
                unacknowledgedSegments.stream().filter(segment -> segment.lost).findFirst();
        if (closed || lostSegment.isEmpty()) {
            return;
        }
        if (++retryCount > MAX_RETRY_COUNT) {
            handleReset();
        } else {
            transmitSegment(lostSegment.get());
        }
    }
}
