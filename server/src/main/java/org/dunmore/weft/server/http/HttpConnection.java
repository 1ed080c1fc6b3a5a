package org.dunmore.weft.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.dunmore.weft.server.transport.Sockets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection. It runs the handlers of its requests in order, each after the previous response has ended. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_PIPELINED_REQUESTS = 64;

    final HttpServer server;
    final String addressId;
    final ClientShare share;
    final RequestReader reader;
    final ResponseWriter writer;

    private final SocketChannel channel;
    private final Consumer<Response> responder = this::sendResponse;

    /** The complete requests whose handlers have not started. */
    private final ArrayDeque<Exchange> waitingExchanges = new ArrayDeque<>(1);

    // Only these fields remain of the request in progress, because what a long poll retains is promoted.
    private boolean inProgress;
    private int requestBytes;
    private @Nullable Runnable disconnectListener;

    private long lastProgressNanos = System.nanoTime();
    private long transferredByteCount;
    private boolean awaitingHandler;
    private long responseCount;
    private int unansweredCount;

    HttpConnection(HttpServer server, SocketChannel channel) {
        this.server = server;
        this.channel = channel;
        addressId = ClientIds.fromAddress(channel.remoteAddress().getAddress());
        share = new ClientShare(server, addressId, this::evictConnection);
        reader = new RequestReader(this, channel, share);
        writer = new ResponseWriter(this, channel, share);
    }

    SslHandler createTlsHandler(SslContext tls) {
        return new ClientTlsHandler(tls.newEngine(channel.alloc()), this);
    }

    /**
     * TLS answers each key update by itself, so a client that sends them and never reads would fill the memory.
     * Disabling reads would not help: the TLS handler reads on until it has decoded application data.
     */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (channel.bytesBeforeWritable() > 2L * writer.getUnsentBytes()) {
            close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        waitingExchanges.forEach(Exchange::releaseBody);
        waitingExchanges.clear();
        if (awaitingHandler && disconnectListener != null) {
            disconnectListener.run();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.error("closing the HTTP connection from {}", channel.remoteAddress(), cause);
        }
        close();
    }

    /** Call it periodically. It applies one rule to the handshake, the request, the response and an idle connection. */
    void closeIfTimedOut() {
        long nowNanos = System.nanoTime();
        if (awaitingHandler || !channel.isActive()) {
            lastProgressNanos = nowNanos;
            return;
        }
        long byteCount = Sockets.countTransferredBytes(channel);
        if (byteCount != transferredByteCount) {
            transferredByteCount = byteCount;
            lastProgressNanos = nowNanos;
        } else if (TimeUnit.NANOSECONDS.toMillis(nowNanos - lastProgressNanos) > server.limits.timeoutMillis()) {
            close();
        }
    }

    void close() {
        Sockets.closeAtOnce(channel);
    }

    void refuseInput() {
        closeWithError(ClientShare.createBufferError("request"));
    }

    /** Closes the connection at once, after a response with {@code error} if the socket takes it and no other is due. */
    void closeWithError(MatrixException error) {
        if (!inProgress && channel.isActive()) {
            writer.sendFinalError(error);
        }
        close();
    }

    void closeOnFailure(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            // The error is that of the limit on direct memory; an exhausted heap ends the process.
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    void scheduleTask(Runnable task) {
        share.execute(() -> closeOnFailure(task));
    }

    /** Returns whether a complete request awaits the end of its response. */
    boolean isInProgress() {
        return inProgress;
    }

    boolean isPipelineFull() {
        return unansweredCount >= MAX_PIPELINED_REQUESTS;
    }

    /** Records that the writer has passed a part of the response to the socket. */
    void recordWrite() {
        awaitingHandler = false;
        disconnectListener = null;
    }

    /** Takes ownership of the complete request {@code exchange}. */
    void enqueueExchange(Exchange exchange) {
        waitingExchanges.add(exchange);
        unansweredCount++;
        if (!inProgress) {
            startExchange(exchange);
        }
    }

    void finishResponse() {
        // A closing connection stays in progress, so that it starts no further request.
        inProgress = !writer.isKeepAlive();
        share.tryReserveRequestBytes(-requestBytes);
        share.trySetResponseBytes(0);
        unansweredCount--;
        if (!writer.isKeepAlive()) {
            var _ = channel.close();
        } else if (!waitingExchanges.isEmpty()) {
            startExchange(waitingExchanges.element());
        }
    }

    /** Resets the connection, so that the kernel also discards its unsent bytes. */
    private void evictConnection() {
        if (writer.getUnsentBytes() > 0) {
            channel.config().setSoLinger(0);
        }
        close();
    }

    /** {@code exchange} is the first of {@link #waitingExchanges}. */
    private void startExchange(Exchange exchange) {
        share.setClientId(exchange.clientId);
        writer.setFormat(exchange.createResponseFormat());
        inProgress = true;
        awaitingHandler = true;
        requestBytes = exchange.getReservedBytes();
        if (exchange.refusal != null || exchange.request.getMethod().equals("OPTIONS")) {
            waitingExchanges.remove().releaseBody();
            sendResponse(exchange.refusal != null ? exchange.refusal.toResponse() : ResponseEncoder.PREFLIGHT);
        } else {
            scheduleTask(() -> runHandler(waitingExchanges.remove()));
        }
    }

    private void runHandler(Exchange exchange) {
        Request request = exchange.request;
        FairScheduler scheduler = server.scheduler;
        String clientId = exchange.clientId;
        request.setExecutor(task -> scheduler.appendTask(clientId, task));
        reader.throttle.renewAllowance();
        long previousResponseCount = responseCount;
        try {
            request.setBody(exchange.copyBody());
            server.router.routeRequest(request, exchange.abortSinkBefore(responder));
        } finally {
            exchange.releaseBuffer();
        }
        adoptHandlerState(request, previousResponseCount);
        // A handler that was delayed sets its state later. A task lets it finish that first.
        request.setChangeListener(
                () -> channel.eventLoop().execute(() -> adoptHandlerState(request, previousResponseCount)));
    }

    /** Takes the disconnect listener and the retained bytes of {@code request}, unless it has been answered. */
    private void adoptHandlerState(Request request, long previousResponseCount) {
        if (responseCount != previousResponseCount) {
            return;
        }
        int retainedBytes = request.takeRetainedBytes();
        disconnectListener = request.getDisconnectListener();
        if (!channel.isActive()) {
            responseCount++;
            awaitingHandler = false;
            disconnectListener.run();
        } else if (share.tryReserveRequestBytes(retainedBytes)) {
            requestBytes += retainedBytes;
        } else {
            // The close cancels the handler through its disconnect listener.
            inProgress = false;
            refuseInput();
        }
    }

    private void sendResponse(Response response) {
        responseCount++;
        writer.sendResponse(response);
    }
}
