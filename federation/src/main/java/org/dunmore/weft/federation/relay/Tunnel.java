package org.dunmore.weft.federation.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a relayed connection: TLS over a {@link Circuit}, which the {@link Protocol} sees as a socket. Circuit
 * callbacks only queue their input, because they run inside that protocol.
 */
final class Tunnel implements Circuit.Listener, TlsSession.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Tunnel.class);
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 4000;
    private static final int HANDSHAKE_TIMEOUT_ROUND_TRIPS = 10;

    // A relay that passes a few bytes a second never causes a response timeout, so the ends measure the delay by
    // echoes.
    private static final byte[] ECHO_REQUEST_FRAME = {(byte) 0xFF, 0};
    private static final byte[] ECHO_REPLY_FRAME = {(byte) 0xFF, 1};
    private static final long ECHO_INTERVAL_MILLIS = 5000;
    private static final long MAX_ECHO_REPLY_DELAY_MILLIS = 1000;
    private static final long ECHO_TIMEOUT_MILLIS = 10_000;

    /** An echo also has the time in which 16 kbit/s delivers the bytes that may be ahead of it, up to this limit. */
    private static final long MAX_ECHO_QUEUE_MILLIS = 50_000;

    /** The same on a trunk, where the ends can connect directly. */
    private static final long MAX_TRUNK_ECHO_QUEUE_MILLIS = 10_000;

    private static final int MIN_BYTES_PER_MILLISECOND = 2;

    /** Bounds echo replies and TLS's own replies to a peer that never reads. */
    private static final int MAX_QUEUED_BYTES = 8 << 20;

    /** A provisional tunnel is closed after this, so that the next dial can choose a better path. */
    private static final long PROVISIONAL_LIFETIME_MILLIS = 300_000;

    /** The owner of all tunnels. */
    interface Owner {
        /** Requests a call of {@link Tunnel#advance}. */
        void scheduleTunnel(Tunnel tunnel);

        /** Reports that TLS completed, and returns the connection's ID. */
        long handleSecured(Tunnel tunnel, ServerCertificate certificate, int roundTripMillis);

        void handleClosed(Tunnel tunnel);
    }

    /** Frames that count as written once the circuit has sent {@code endOffset} bytes. */
    private record Batch(long endOffset, int[] frameLengths) {}

    final Peer peer;
    final Peer relay;
    final boolean outbound;
    final boolean usesTrunk;

    /** The protocol's ID; 0 for an inbound tunnel before TLS completes. */
    long connectionId;

    private final Scheduler scheduler;
    private final Owner owner;
    private final Alarm alarm;
    private final long expiryMillis;
    private final @Nullable TrunkDeadline trunkDeadline;
    private ByteWriter input = new ByteWriter();
    private final ArrayDeque<byte[]> receivedFrames = new ArrayDeque<>();
    private final List<byte[]> unsentFrames = new ArrayList<>();
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private final Circuit circuit;
    private @Nullable TlsSession session;
    private @Nullable ServerCertificate certificate;
    private final long startMillis;
    private long outputBytes;
    private long sentBytes;
    private long inputBytes;
    private long nextEchoMillis;

    /** The bytes in both directions before the last echo request, and before the last one that was answered. */
    private long echoTransferredBytes;

    private long confirmedBytes;

    /** When the handshake or the pending echo times out. */
    private long deadline;

    private long echoReplyMillis;
    private boolean echoReplyDue;
    private boolean secured;
    private boolean reading = true;
    private boolean closed;

    /** The handshake starts after {@code delayMillis}. */
    Tunnel(
            Scheduler scheduler,
            Owner owner,
            Peer peer,
            RouteFinder.Route route,
            boolean usesTrunk,
            boolean outbound,
            long delayMillis,
            Function<Circuit.Listener, Circuit> circuitFactory) {
        this.scheduler = scheduler;
        this.owner = owner;
        this.peer = peer;
        relay = route.relay().getPeer();
        this.outbound = outbound;
        this.usesTrunk = usesTrunk;
        trunkDeadline = usesTrunk ? new TrunkDeadline(route.roundTripMillis()) : null;
        alarm = new Alarm(scheduler, () -> owner.scheduleTunnel(this));
        startMillis = scheduler.getNow() + delayMillis;
        long handshakeTimeoutMillis =
                HANDSHAKE_TIMEOUT_MILLIS + (long) HANDSHAKE_TIMEOUT_ROUND_TRIPS * route.roundTripMillis();
        // The accepting end does not know the round trip of the far hop, and leaves the short timeout to the other end.
        deadline = startMillis + handshakeTimeoutMillis + (outbound ? 0 : ECHO_TIMEOUT_MILLIS);
        expiryMillis = route.provisional() ? startMillis + PROVISIONAL_LIFETIME_MILLIS : Scheduler.NEVER;
        circuit = circuitFactory.apply(this);
        alarm.wakeAt(startMillis);
    }

    /** Returns whether the tunnel has ended because its trunk was too slow for a gap. */
    boolean isGapOverdue() {
        return trunkDeadline != null && trunkDeadline.isGapOverdue();
    }

    void sendFrame(byte[] frame) {
        unsentFrames.add(frame);
        owner.scheduleTunnel(this);
    }

    void setReading(boolean enabled) {
        reading = enabled;
        deadline = Math.max(deadline, scheduler.getNow() + ECHO_TIMEOUT_MILLIS);
        owner.scheduleTunnel(this);
    }

    void close() {
        circuit.close();
    }

    /** Passes the queued input through TLS to {@code protocol}, and the queued frames to the circuit. */
    void advance(Protocol protocol, TlsSession.Factory sessionFactory) {
        long now = scheduler.getNow();
        if (!closed && now >= startMillis) {
            if (session == null) {
                session = sessionFactory.createSession(outbound, peer.getName(), this);
            }
            try {
                readInput(protocol, session);
                writeFrames(protocol, session);
            } catch (MalformedDataException e) {
                close();
            }
            long closeMillis = Math.min(expiryMillis, reading ? deadline + getEchoQueueMillis() : Scheduler.NEVER);
            boolean hasSlowEchoes = trunkDeadline != null && trunkDeadline.hasSlowEchoes();
            if (now >= closeMillis || hasSlowEchoes || isGapOverdue()) {
                LOG.debug(
                        "Circuit to {} through {} timed out, secured: {}, slow echoes: {}, gap overdue: {}",
                        peer.getName(),
                        relay.getName(),
                        secured,
                        hasSlowEchoes,
                        isGapOverdue());
                close();
            } else {
                alarm.wakeAt(closeMillis);
            }
        }
        if (closed) {
            if (session != null) {
                session.close();
                session = null;
            }
            owner.handleClosed(this);
        }
    }

    private long getEchoQueueMillis() {
        return Math.min(
                usesTrunk ? MAX_TRUNK_ECHO_QUEUE_MILLIS : MAX_ECHO_QUEUE_MILLIS,
                (outputBytes + inputBytes - confirmedBytes) / MIN_BYTES_PER_MILLISECOND);
    }

    private void handleEchoReply() {
        if (trunkDeadline != null) {
            long requestMillis = nextEchoMillis - ECHO_INTERVAL_MILLIS;
            LOG.debug("The echo of {} took {} ms", peer.getName(), scheduler.getNow() - requestMillis);
            trunkDeadline.recordEcho(scheduler.getNow() - requestMillis - getEchoQueueMillis());
        }
        deadline = Scheduler.NEVER;
        confirmedBytes = echoTransferredBytes;
    }

    private void readInput(Protocol protocol, TlsSession tls) {
        if (reading && input.size() > 0) {
            byte[] bytes = input.toByteArray();
            input = new ByteWriter();
            tls.receiveBytes(bytes);
            circuit.consumeBytes(bytes.length);
            inputBytes += bytes.length;
            if (secured) {
                if (receivedFrames.isEmpty()) {
                    protocol.onPartialFrame(connectionId);
                }
            } else if (certificate != null) {
                if (!certificate.name().equals(peer.getName())) {
                    throw new MalformedDataException("expected " + peer.getName() + ", reached " + certificate.name());
                }
                secured = true;
                deadline = Scheduler.NEVER;
                connectionId = owner.handleSecured(this, certificate, (int) (scheduler.getNow() - startMillis));
            }
            while (!receivedFrames.isEmpty()) {
                byte[] frame = receivedFrames.remove();
                if (Arrays.equals(frame, ECHO_REQUEST_FRAME)) {
                    echoReplyMillis = echoReplyDue ? echoReplyMillis : scheduler.getNow() + MAX_ECHO_REPLY_DELAY_MILLIS;
                    echoReplyDue = true;
                } else if (Arrays.equals(frame, ECHO_REPLY_FRAME)) {
                    handleEchoReply();
                } else {
                    protocol.onFrame(connectionId, frame);
                }
            }
        }
    }

    private void writeFrames(Protocol protocol, TlsSession tls) {
        int[] frameLengths =
                unsentFrames.stream().mapToInt(frame -> frame.length).toArray();
        long now = scheduler.getNow();
        if (trunkDeadline != null) {
            unsentFrames.forEach(frame -> trunkDeadline.recordSentFrame(frame, now));
        }
        if (frameLengths.length > 0 && deadline == Scheduler.NEVER && now >= nextEchoMillis) {
            unsentFrames.addFirst(ECHO_REQUEST_FRAME);
            nextEchoMillis = now + ECHO_INTERVAL_MILLIS;
            deadline = now + ECHO_TIMEOUT_MILLIS;
            echoTransferredBytes = outputBytes + inputBytes;
        }
        // The protocol responds to the frames behind a request, and on a trunk the reply saves a record by waiting for
        // that.
        if (echoReplyDue && (!usesTrunk || frameLengths.length > 0 || now >= echoReplyMillis)) {
            unsentFrames.addFirst(ECHO_REPLY_FRAME);
            echoReplyDue = false;
        } else if (echoReplyDue) {
            alarm.wakeAt(echoReplyMillis);
        }
        if (!unsentFrames.isEmpty()) {
            tls.sendFrames(unsentFrames);
            unsentFrames.clear();
            if (frameLengths.length > 0) {
                batches.add(new Batch(outputBytes, frameLengths));
            }
        }
        while (!batches.isEmpty() && batches.element().endOffset <= sentBytes) {
            IntStream.of(batches.remove().frameLengths).forEach(length -> protocol.onWritten(connectionId, length));
        }
        if (circuit.getQueuedBytes() > MAX_QUEUED_BYTES) {
            close();
        }
    }

    @Override
    public void onReceived(byte[] bytes) {
        input.writeBytes(bytes);
        owner.scheduleTunnel(this);
    }

    @Override
    public void onSent(int byteCount) {
        sentBytes += byteCount;
        owner.scheduleTunnel(this);
    }

    @Override
    public void onClosed() {
        closed = true;
        owner.scheduleTunnel(this);
    }

    @Override
    public void onOutput(byte[] bytes) {
        outputBytes += bytes.length;
        circuit.writeBytes(bytes);
    }

    @Override
    public void onSecured(ServerCertificate peerCertificate) {
        certificate = peerCertificate;
    }

    @Override
    public void onFrame(byte[] frame) {
        receivedFrames.add(frame);
    }
}
