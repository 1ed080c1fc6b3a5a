package org.dunmore.weft.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.security.cert.CertificateException;
import java.util.OptionalDouble;
import javax.net.ssl.SSLException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.jspecify.annotations.Nullable;

/** One federation socket: plain TCP at first, then length-prefixed frames over TLS. */
final class PeerConnection extends ChannelInboundHandlerAdapter {
    private static final int LENGTH_BYTES = 3;

    /** Far above what the protocol queues. It bounds TLS's own replies, such as key updates, to a peer that never reads. */
    static final int MAX_QUEUED_BYTES = 8 << 20;

    private final Channel channel;
    private final FederationTls tls;
    private final LinkRates rates;
    private final Listener listener;
    private final boolean outbound;
    private final ArrivalWatcher arrivals;
    private @Nullable SslHandler sslHandler;
    private long id;
    /** Null until TLS completes. */
    private @Nullable Pacer pacer;

    private boolean awaitsFirstFrame = true;
    private boolean closed;
    /** Whether the current read from the socket has completed a frame. */
    private boolean frameRead;

    PeerConnection(Channel channel, FederationTls tls, LinkRates rates, boolean outbound, Listener listener) {
        this.channel = channel;
        this.tls = tls;
        this.rates = rates;
        this.outbound = outbound;
        this.listener = listener;
        arrivals = new ArrivalWatcher(channel, () -> listener.onPartialFrame(this));
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES));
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

    void startTls() {
        sslHandler = new SslHandler(tls.createEngine(outbound));
        // The protocol times out its own dials, and PendingHandshakes times out the others.
        sslHandler.setHandshakeTimeoutMillis(0);
        channel.pipeline().addFirst(sslHandler, createFrameDecoder());
    }

    static LengthFieldBasedFrameDecoder createFrameDecoder() {
        return new LengthFieldBasedFrameDecoder(
                LENGTH_BYTES + Protocol.MAX_FRAME_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES);
    }

    static ByteBuf encodeFrame(Channel channel, byte[] frame) {
        return channel.alloc()
                .heapBuffer(LENGTH_BYTES + frame.length)
                .writeMedium(frame.length)
                .writeBytes(frame);
    }

    /** Queues {@code frame} until the next flush of the channel. */
    void writeFrame(byte[] frame) {
        int frameBytes = frame.length;
        Pacer activePacer = requireNonNull(pacer);
        activePacer.scheduleWrite(
                frameBytes,
                () -> channel.write(encodeFrame(channel, frame)).addListener(result -> {
                    if (result.isSuccess()) {
                        activePacer.recordWritten(frameBytes);
                        listener.onWritten(this, frameBytes);
                    } else {
                        failConnection(result.cause());
                    }
                }));
    }

    /** Resets the connection without a notification. */
    void abortConnection() {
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
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (sslHandler == null && !outbound && listener.admitHandshake(this)) {
            // Most inbound connections are probes that send nothing, so the TLS engine is created this late.
            startTls();
            context.pipeline().fireChannelRead(message);
            return;
        }
        ByteBuf buffer = (ByteBuf) message;
        byte[] frame = ByteBufUtil.getBytes(buffer);
        buffer.release();
        if (pacer == null) {
            failConnection(
                    new SSLException(outbound ? "peer sent data outside TLS" : "too many handshakes from its address"));
        } else if (!closed) {
            frameRead = true;
            if (frame.length >= PackChunk.MIN_BYTES) {
                arrivals.recordLargeFrame();
            }
            OptionalDouble downlinkRate =
                    awaitsFirstFrame ? LinkRates.decodeDownlinkRate(frame) : OptionalDouble.empty();
            awaitsFirstFrame = false;
            if (downlinkRate.isPresent()) {
                pacer.setPeerDownlinkRate(downlinkRate.getAsDouble());
            } else {
                listener.onFrame(this, frame);
            }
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
    public void userEventTriggered(ChannelHandlerContext context, Object event)
            throws SSLException, CertificateException {
        if (event instanceof SslHandshakeCompletionEvent handshake && !closed) {
            if (handshake.isSuccess()) {
                ServerCertificate peer = tls.getPeer(requireNonNull(sslHandler).engine());
                int roundTripMillis = TcpOptions.getRoundTripMillis(channel);
                pacer = new Pacer(channel, rates.getUplinkRate());
                if (rates.hasDownlink()) {
                    var _ = channel.writeAndFlush(encodeFrame(channel, rates.encodeDownlinkFrame()));
                }
                listener.onSecured(this, peer, roundTripMillis);
            } else {
                failConnection(handshake.cause());
            }
        }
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
