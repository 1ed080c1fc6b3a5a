package org.dunmore.weft.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The first handler of the listening socket. In a burst of connections it reads only the start of each one's input, to
 * identify the client. Registration, the pipeline and decoding then wait for that client's share of time.
 */
final class FairAcceptor extends ChannelInboundHandlerAdapter {
    private static final int IMMEDIATE_ACCEPTS_PER_POLL = 8;

    /** The kernel holds a connection without input for this long, so that an accepted one nearly always has input. */
    private static final int DEFER_ACCEPT_SECONDS = 1;

    private static final Pattern AUTHORIZATION = Pattern.compile("\n(?i:authorization): *([!-~]+ [!-~]+)\r");
    private static final byte[] NO_BYTES = {};

    private final HttpServer server;
    private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(ClientShare.GUARANTEED_REQUEST_BYTES / 2);
    private final Set<WaitingConnection> waitingConnections = new HashSet<>();

    /** By the value of the Authorization header. Cleared after each poll. */
    private final Map<String, String> knownUserIds = new HashMap<>();

    private int acceptCount;

    FairAcceptor(HttpServer server) {
        this.server = server;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ((EpollServerSocketChannel) context.channel()).config().setTcpDeferAccept(DEFER_ACCEPT_SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        EpollSocketChannel channel = (EpollSocketChannel) message;
        byte[] input = ++acceptCount <= IMMEDIATE_ACCEPTS_PER_POLL ? NO_BYTES : readInput(channel);
        if (input.length == 0) {
            context.fireChannelRead(channel);
            return;
        }
        String clientId = identifyClient(input, channel.remoteAddress().getAddress());
        WaitingConnection connection = new WaitingConnection(context, channel, input, clientId);
        if (connection.lease.trySetAmount(1)) {
            waitingConnections.add(connection);
            server.scheduler.appendTask(clientId, connection);
        } else {
            connection.closeChannel();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        acceptCount = 0;
        knownUserIds.clear();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        List.copyOf(waitingConnections).forEach(WaitingConnection::closeChannel);
    }

    private byte[] readInput(EpollSocketChannel channel) {
        try {
            byte[] input = new byte[Math.max(0, channel.fd().read(readBuffer, 0, readBuffer.capacity()))];
            readBuffer.get(0, input);
            return input;
        } catch (IOException _) {
            // The connection was reset. Once it is registered, it reads the end of its input and closes.
            return NO_BYTES;
        }
    }

    /** The result selects a share only. The decoded request is authenticated again. */
    private String identifyClient(byte[] input, InetAddress address) {
        Matcher authorization = AUTHORIZATION.matcher(new String(input, ISO_8859_1));
        if (!authorization.find()) {
            return ClientIds.fromAddress(address);
        }
        String credentials = authorization.group(1);
        String knownUserId = knownUserIds.get(credentials);
        if (knownUserId != null) {
            return knownUserId;
        }
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        head.headers().add(HttpHeaderNames.AUTHORIZATION, credentials);
        String clientId = server.router.identifyClient(new Request(head, NO_BYTES, address));
        if (ClientIds.isUser(clientId)) {
            knownUserIds.put(credentials, clientId);
        }
        return clientId;
    }

    /** An accepted channel that is not registered with the event loop. It counts toward the limit on connections. */
    private final class WaitingConnection implements Runnable {
        final FairPool.Lease lease;
        private final ChannelHandlerContext listenerContext;
        private final EpollSocketChannel channel;
        private final byte[] input;
        private final String clientId;

        WaitingConnection(
                ChannelHandlerContext listenerContext, EpollSocketChannel channel, byte[] input, String clientId) {
            this.listenerContext = listenerContext;
            this.channel = channel;
            this.input = input;
            this.clientId = clientId;
            lease = server.connectionPool.openLease(clientId, this::closeChannel);
        }

        @Override
        public void run() {
            waitingConnections.remove(this);
            if (listenerContext.executor().isShuttingDown()) {
                closeChannel();
                return;
            }
            lease.close();
            // The listener and the channel have one event loop, so this call builds the pipeline before it returns.
            listenerContext.fireChannelRead(channel);
            if (channel.isActive()) {
                channel.pipeline()
                        .fireChannelRead(Unpooled.wrappedBuffer(input))
                        .fireChannelReadComplete();
            }
        }

        void closeChannel() {
            if (waitingConnections.remove(this)) {
                server.scheduler.removeTask(clientId, this);
            }
            lease.close();
            channel.unsafe().closeForcibly();
        }
    }
}
