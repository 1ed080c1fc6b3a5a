package org.dunmore.weft.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.relay.TlsSession;
import org.jspecify.annotations.Nullable;

/** The TLS and framing of {@link PeerConnection}, run in memory for a relayed connection. */
public final class EmbeddedTlsSession implements TlsSession {
    private final FederationTls tls;
    private final TlsSession.Listener listener;
    private final SslHandler sslHandler;
    private final EmbeddedChannel channel;
    private boolean secured;

    public EmbeddedTlsSession(FederationTls tls, boolean client, TlsSession.Listener listener) {
        this.tls = tls;
        this.listener = listener;
        sslHandler = new SslHandler(tls.createEngine(client));
        sslHandler.setHandshakeTimeoutMillis(0);
        channel = new EmbeddedChannel(
                sslHandler, PeerConnection.createFrameDecoder(), new ChannelInboundHandlerAdapter() {
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        Sockets.closeAtOnce(context.channel());
                    }
                });
        drainOutput();
    }

    @Override
    public void receiveBytes(byte[] bytes) {
        channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(bytes)).fireChannelReadComplete();
        channel.runPendingTasks();
        if (!channel.isOpen()) {
            throw new MalformedDataException("the relayed bytes violate or end TLS");
        }
        drainOutput();
        if (!secured && sslHandler.handshakeFuture().isSuccess()) {
            secured = true;
            try {
                listener.onSecured(tls.getPeer(sslHandler.engine()));
            } catch (SSLException | CertificateException e) {
                throw new MalformedDataException("the relayed peer is not acceptable: " + e.getMessage());
            }
        }
        drainBuffers(channel::readInbound, listener::onFrame);
    }

    @Override
    public void sendFrames(List<byte[]> frames) {
        for (byte[] frame : frames) {
            var _ = channel.pipeline().write(PeerConnection.encodeFrame(channel, frame));
        }
        channel.flush();
        drainOutput();
    }

    @Override
    public void close() {
        Sockets.closeAtOnce(channel);
        channel.runPendingTasks();
        channel.releaseInbound();
        channel.releaseOutbound();
    }

    private void drainOutput() {
        drainBuffers(channel::readOutbound, listener::onOutput);
    }

    private static void drainBuffers(Supplier<@Nullable ByteBuf> source, Consumer<byte[]> consumer) {
        for (ByteBuf buffer = source.get(); buffer != null; buffer = source.get()) {
            byte[] bytes = ByteBufUtil.getBytes(buffer);
            buffer.release();
            consumer.accept(bytes);
        }
    }
}
