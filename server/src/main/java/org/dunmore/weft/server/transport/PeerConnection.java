package org.dunmore.weft.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import javax.net.ssl.SSLException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.jspecify.annotations.Nullable;

/** One federation socket: plain TCP at first, then length-prefixed frames over TLS. */
final class PeerConnection extends ChannelInboundHandlerAdapter implements Pacer.FrameSink {

    /** Far above what the protocol queues. It bounds TLS's own replies, such as key updates, to a peer that never reads. */
    static final int MAX_QUEUED_BYTES = 8 << 20;

    private final Channel channel;
    private final FederationTls tls;
    private final LinkRates rates;
    private final Listener listener;
    private final boolean outbound;
    private final ArrivalWatcher arrivals;
    private final SocketWriter writer;
    private final SegmentMonitor segments;
    private final List<byte[]> unflushedFrames = new ArrayList<>();

    /** The lengths of the frames whose write the listener has yet to learn of, in order. */
    private final IntArrayFIFOQueue unreportedLengths = new IntArrayFIFOQueue();

    /** How many of those frames the socket has taken. */
    private int writtenFrameCount;

    private @Nullable TlsCodec codec;
    private long tlsStartMicros;
    private long id;
    /** Null until TLS completes. */
    private @Nullable Pacer pacer;

    private boolean awaitsFirstFrame = true;
    private boolean closed;
    /** Whether the current read from the socket has completed a frame. */
    private boolean frameRead;

    PeerConnection(
            Channel channel,
            FederationTls tls,
            LinkRates rates,
            SegmentLimits segmentLimits,
            boolean outbound,
            Listener listener) {
        this.channel = channel;
        this.tls = tls;
        this.rates = rates;
        this.outbound = outbound;
        this.listener = listener;
        arrivals = new ArrivalWatcher(channel, () -> listener.onPartialFrame(this));
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES));
        writer = new SocketWriter(channel);
        segments = new SegmentMonitor(channel, segmentLimits);
        channel.config().setRecvByteBufAllocator(new SharedReadBuffer());
        channel.pipeline().addLast(this);
    }

    Channel getChannel() {
        return channel;
    }

    boolean isOutbound() {
        return outbound;
    }

    boolean isSecured() {
        return pacer != null;
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns the kernel's smoothed round trip, or -1 if the socket is closed. */
    int measureRoundTripMillis() {
        return channel.isActive() ? TcpOptions.getRoundTripMillis(channel) : -1;
    }

    /** Returns the protocol's ID of this connection. An inbound connection has one only after it is secured. */
    long getId() {
        return id;
    }

    void setId(long id) {
        this.id = id;
    }

    /** Returns the time since {@link #startTls}. */
    int getTlsAgeMillis() {
        return (int) ((Sockets.getNowMicros() - tlsStartMicros) / 1000);
    }

    void startTls() {
        tlsStartMicros = Sockets.getNowMicros();
        codec = new TlsCodec(tls, outbound, this::writeRecords);
        try {
            codec.startHandshake();
            writer.flushQueue();
        } catch (SSLException | CertificateException e) {
            failConnection(e);
        }
    }

    /** Queues {@code frame} until the next {@link #flushFrames}, or until the pacer releases it. */
    void writeFrame(byte[] frame) {
        requireNonNull(pacer).scheduleWrite(frame);
    }

    void recordGrant(int byteCount) {
        requireNonNull(pacer).recordGrant(byteCount);
    }

    @Override
    public void queueFrame(byte[] frame) {
        unflushedFrames.add(frame);
        unreportedLengths.enqueue(frame.length);
    }

    @Override
    public void flushFrames() {
        if (unflushedFrames.isEmpty() || closed) {
            return;
        }
        try {
            requireNonNull(codec).encodeFrames(unflushedFrames);
        } catch (SSLException | OutOfMemoryError e) {
            // The error is that of the limit on direct memory; an exhausted heap ends the process.
            failConnection(e);
        }
        unflushedFrames.clear();
        writer.flushQueue();
        reportWrittenFrames();
    }

    private void writeRecords(byte[] records, int length, int frameCount) {
        segments.recordWrite(length);
        ChannelFuture queuedWrite = writer.writeBytes(records, length);
        if (queuedWrite == null) {
            writtenFrameCount += frameCount;
            return;
        }
        queuedWrite.addListener(result -> {
            if (result.isSuccess()) {
                writtenFrameCount += frameCount;
                reportWrittenFrames();
            } else {
                // Deferred, because a write to a closed channel fails inside the codec.
                channel.eventLoop().execute(() -> failConnection(result.cause()));
            }
        });
    }

    private void reportWrittenFrames() {
        while (writtenFrameCount > 0 && !closed) {
            writtenFrameCount--;
            int frameBytes = unreportedLengths.dequeueInt();
            requireNonNull(pacer).recordWritten(frameBytes);
            listener.onWritten(this, frameBytes);
        }
    }

    /** Resets the connection without a notification. */
    void abortConnection() {
        ServerCertificate peer = codec == null ? null : codec.getPeer();
        if (!closed && peer != null) {
            segments.recordClose(peer.name(), tlsStartMicros);
        }
        closed = true;
        Sockets.closeAtOnce(channel);
    }

    /** Resets the connection and notifies the listener, once. */
    void failConnection(@Nullable Throwable cause) {
        if (!closed) {
            abortConnection();
            listener.onClosed(this, cause);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException, CertificateException {
        if (closed) {
            return;
        }
        if (codec == null && !outbound && listener.admitHandshake(this)) {
            // Most inbound connections are probes that send nothing, so the TLS engine is created this late.
            startTls();
        }
        if (codec == null) {
            throw new SSLException(outbound ? "peer sent data outside TLS" : "too many handshakes from its address");
        }
        ByteBuf input = (ByteBuf) message;
        if (pacer != null) {
            pacer.recordRead(input.readableBytes());
        }
        List<byte[]> frames = codec.decodeFrames(input.internalNioBuffer(input.readerIndex(), input.readableBytes()));
        writer.flushQueue();
        ServerCertificate peer = codec.getPeer();
        if (pacer == null && peer != null && !closed) {
            handleSecured(peer);
        }
        for (int index = 0; index < frames.size() && !closed; index++) {
            handleFrame(frames.get(index));
        }
    }

    private void handleSecured(ServerCertificate peer) throws SSLException {
        int roundTripMillis = TcpOptions.getRoundTripMillis(channel);
        pacer = new Pacer(channel, this, rates.getUplinkRate());
        if (rates.hasDownlink()) {
            writeTransportFrame(rates.encodeDownlinkFrame());
        }
        byte[] limitFrame = outbound ? null : segments.createLimitFrame(peer.name());
        if (limitFrame != null) {
            writeTransportFrame(limitFrame);
        }
        listener.onSecured(this, peer, roundTripMillis);
    }

    /** The protocol did not write {@code frame}, so it is not reported. */
    private void writeTransportFrame(byte[] frame) throws SSLException {
        writtenFrameCount--;
        requireNonNull(codec).encodeFrames(List.of(frame));
        writer.flushQueue();
    }

    private void handleFrame(byte[] frame) {
        frameRead = true;
        if (frame.length >= PackChunk.MIN_BYTES) {
            arrivals.recordLargeFrame();
        }
        OptionalDouble downlinkRate = awaitsFirstFrame ? LinkRates.decodeDownlinkRate(frame) : OptionalDouble.empty();
        awaitsFirstFrame = false;
        if (downlinkRate.isPresent()) {
            requireNonNull(pacer).setPeerDownlinkRate(downlinkRate.getAsDouble());
        } else if (outbound && SegmentMonitor.isLimitFrame(frame) && segments.adoptLimit(frame)) {
            failConnection(null);
        } else {
            listener.onFrame(this, frame);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (isSecured() && !closed && !frameRead) {
            listener.onPartialFrame(this);
        }
        frameRead = false;
        arrivals.recordRead();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (!channel.isWritable()) {
            // Deferred, because Netty reports this from inside a write.
            channel.eventLoop().execute(() -> failConnection(null));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failConnection(null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failConnection(cause);
    }

    /** Receives a connection's events on the event loop. */
    interface Listener {
        /** Returns whether an inbound connection that has sent its first bytes may start TLS. */
        boolean admitHandshake(PeerConnection connection);

        void onSecured(PeerConnection connection, ServerCertificate peer, int roundTripMillis);

        void onFrame(PeerConnection connection, byte[] frame);

        void onPartialFrame(PeerConnection connection);

        void onWritten(PeerConnection connection, int frameBytes);

        void onClosed(PeerConnection connection, @Nullable Throwable cause);
    }
}
