package org.dunmore.weft.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.dunmore.weft.server.storage.CommitGate;
import org.dunmore.weft.server.transport.Sockets;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 listener whose connections and handlers all run on one epoll event loop. */
public final class HttpServer {
    /** A filter may be passed in the query. */
    private static final int MAX_REQUEST_LINE_BYTES = 32 << 10;

    private static final int MAX_HEADER_BYTES = 8192;

    private static final int TIMEOUT_CHECKS_PER_TIMEOUT = 10;

    /** A request on a new connection waits for about five turns, one in each iteration of the loop that it needs. */
    private static final long MAX_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

    /** One read beyond a connection's allowance happens outside its client's share of time, so reads are small. */
    private static final RecvByteBufAllocator READ_ALLOCATOR = new AdaptiveRecvByteBufAllocator(64, 2 << 10, 16 << 10);

    final Router router;
    final CommitGate commitGate;
    final HttpLimits limits;
    final ResponseEncoder encoder = new ResponseEncoder();
    final FairScheduler scheduler;
    final FairPool connectionPool;
    final FairPool requestPool;
    final FairPool responsePool;

    private final EventLoop eventLoop;
    private final Set<HttpConnection> connections = new HashSet<>();

    public HttpServer(EventLoop eventLoop, CommitGate commitGate, Router router, HttpLimits limits) {
        this.eventLoop = eventLoop;
        this.commitGate = commitGate;
        this.router = router;
        this.limits = limits;
        router.setCommitGate(commitGate);
        scheduler = new FairScheduler(eventLoop, MAX_TURN_NANOS, _ -> 0);
        connectionPool = new FairPool(limits.maxConnections());
        requestPool = new FairPool(limits.maxBufferedRequestBytes());
        responsePool = new FairPool(limits.maxBufferedResponseBytes());
    }

    /**
     * Listens until the event loop stops. Call it once, from any thread.
     *
     * @param tls is called for each connection; null for plain HTTP
     * @return the bound address, or the cause of the failure
     */
    public CompletableFuture<InetSocketAddress> bindListener(
            InetSocketAddress address, @Nullable Supplier<SslContext> tls) {
        long intervalMillis = limits.timeoutMillis() / TIMEOUT_CHECKS_PER_TIMEOUT;
        var _ = eventLoop.scheduleWithFixedDelay(
                () -> List.copyOf(connections).forEach(HttpConnection::closeIfTimedOut),
                intervalMillis,
                intervalMillis,
                TimeUnit.MILLISECONDS);
        return Sockets.openListener(
                eventLoop, address, new FairAcceptor(this), channel -> acceptConnection(channel, tls));
    }

    /** Returns the number of open connections. Call it on the event loop. */
    public int getConnectionCount() {
        return connections.size();
    }

    private void acceptConnection(SocketChannel channel, @Nullable Supplier<SslContext> tls) {
        HttpConnection connection = new HttpConnection(this, channel);
        connections.add(connection);
        channel.closeFuture().addListener(_ -> {
            connections.remove(connection);
            connection.share.close();
        });
        if (!connection.share.tryReserveConnection()) {
            connection.close();
            return;
        }

        channel.config().setRecvByteBufAllocator(READ_ALLOCATOR);
        channel.pipeline().addLast(connection.reader.throttle);
        if (tls != null) {
            channel.pipeline().addLast(connection.createTlsHandler(tls.get()));
        }
        channel.pipeline()
                .addLast(connection.reader.createInputCounter(), createDecoder(), connection.reader, connection);
    }

    /** Returns a decoder that spends no time on the remaining input of a closed connection. */
    private static HttpRequestDecoder createDecoder() {
        HttpDecoderConfig config = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES);
        return new HttpRequestDecoder(config) {
            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
                if (context.channel().isActive()) {
                    super.decode(context, input, output);
                } else {
                    input.skipBytes(input.readableBytes());
                }
            }
        };
    }
}
