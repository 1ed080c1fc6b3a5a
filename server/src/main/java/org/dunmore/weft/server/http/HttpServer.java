package org.dunmore.weft.server.http;

import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.server.storage.CommitGate;
import org.dunmore.weft.server.transport.Sockets;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 listener whose connections and handlers all run on one epoll event loop. */
public final class HttpServer {
    /** A sync token takes about 12 characters for each joined room. */
    private static final int MAX_REQUEST_LINE_BYTES = 32 << 10;

    private static final int MAX_HEADER_BYTES = 8192;

    private static final int TIMEOUT_CHECKS_PER_TIMEOUT = 10;

    final Router router;
    final CommitGate commitGate;
    final HttpLimits limits;
    final ResponseEncoder encoder = new ResponseEncoder();
    long bufferedRequestBytes;
    long bufferedResponseBytes;

    private final EventLoop eventLoop;
    private final Map<InetAddress, SequencedSet<HttpConnection>> connectionsByAddress = new HashMap<>();
    private int connectionCount;

    public HttpServer(EventLoop eventLoop, CommitGate commitGate, Router router, HttpLimits limits) {
        this.eventLoop = eventLoop;
        this.commitGate = commitGate;
        this.router = router;
        this.limits = limits;
    }

    /**
     * Listens until the event loop stops. Call it once, from any thread.
     *
     * @param tls null for plain HTTP
     * @return the bound address, or the cause of the failure
     */
    public CompletableFuture<InetSocketAddress> bindListener(InetSocketAddress address, @Nullable SslContext tls) {
        long intervalMillis = limits.timeoutMillis() / TIMEOUT_CHECKS_PER_TIMEOUT;
        var _ = eventLoop.scheduleWithFixedDelay(
                () -> listConnections().forEach(HttpConnection::closeIfTimedOut),
                intervalMillis,
                intervalMillis,
                TimeUnit.MILLISECONDS);
        return Sockets.openListener(eventLoop, address, channel -> acceptConnection(channel, tls));
    }

    /** Returns the number of open connections. Call it on the event loop. */
    public int getConnectionCount() {
        return connectionCount;
    }

    private void acceptConnection(SocketChannel channel, @Nullable SslContext tls) {
        InetAddress address = channel.remoteAddress().getAddress();
        if (connectionCount >= limits.maxConnections() && !evictConnection(address)) {
            var _ = channel.close();
            return;
        }

        HttpDecoderConfig decoderConfig = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES);
        HttpConnection connection = new HttpConnection(this, channel);
        connectionsByAddress
                .computeIfAbsent(address, _ -> new LinkedHashSet<>())
                .add(connection);
        connectionCount++;
        channel.closeFuture().addListener(_ -> removeConnection(address, connection));
        if (tls != null) {
            channel.pipeline().addLast(connection.createTlsHandler(tls));
        }
        channel.pipeline().addLast(connection.createInputCounter(), new HttpRequestDecoder(decoderConfig), connection);
    }

    /**
     * Closes the oldest connection of the address that has the most, if {@code newAddress} then still has no more than
     * it. A fixed limit for each address would instead restrict the many clients behind one NAT or reverse proxy.
     */
    private boolean evictConnection(InetAddress newAddress) {
        SequencedSet<HttpConnection> largest =
                Collections.max(connectionsByAddress.values(), Comparator.comparingInt(Set::size));
        Set<HttpConnection> own = connectionsByAddress.get(newAddress);
        if ((own == null ? 0 : own.size()) + 1 >= largest.size()) {
            return false;
        }
        largest.getFirst().close();
        return true;
    }

    private void removeConnection(InetAddress address, HttpConnection connection) {
        connectionCount--;
        connectionsByAddress.computeIfPresent(address, (_, connections) -> {
            connections.remove(connection);
            return connections.isEmpty() ? null : connections;
        });
    }

    private List<HttpConnection> listConnections() {
        return connectionsByAddress.values().stream().flatMap(Set::stream).toList();
    }
}
