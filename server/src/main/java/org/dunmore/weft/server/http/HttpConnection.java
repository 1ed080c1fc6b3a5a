package org.dunmore.weft.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.dunmore.weft.server.transport.Sockets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection. It answers requests in order, one at a time, each after earlier writes are durable. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_PIPELINED_REQUESTS = 64;
    private static final long BUSY_RETRY_MILLIS = 1000;

    /** Reading pauses while a {@link BodySink} buffers this much. Each such amount also restarts the timeout. */
    private static final int SINK_BUFFER_BYTES = 64 << 10;

    final ClientShare share;
    final InputThrottle throttle;

    private final HttpServer server;
    private final SocketChannel channel;
    private final String addressId;
    private final Consumer<Response> responder = this::sendResponse;

    /** The complete requests behind the one in progress. */
    private final ArrayDeque<Exchange> pipelinedExchanges = new ArrayDeque<>(1);

    /** The sinks of the requests whose handlers have not started. */
    private final List<BodySink> openSinks = new ArrayList<>();

    // Only these fields remain of the request in progress, because what a long poll retains is promoted.
    private boolean inProgress;
    private int requestBytes;
    private ResponseEncoder.Format format = new ResponseEncoder.Format(ContentCoding.IDENTITY, true, true, false);
    private @Nullable Runnable disconnectListener;

    private @Nullable Exchange incoming;
    private long lastProgressNanos = System.nanoTime();
    private boolean awaitingHandler;
    private long responseCount;
    /** An upper bound of the input that the decoder holds, such as an incomplete head. */
    private int undecodedBytes;

    private int latestReadBytes;
    private int unsentResponseBytes;
    private int sinkBufferedBytes;

    HttpConnection(HttpServer server, SocketChannel channel) {
        this.server = server;
        this.channel = channel;
        addressId = ClientIds.fromAddress(channel.remoteAddress().getAddress());
        share = new ClientShare(server, addressId, this::evictConnection);
        throttle = new InputThrottle(this::scheduleTask, this::reserveDeferredInput);
    }

    /** Returns a TLS handler whose handshake and incomplete record, of up to 16 KiB, count toward the client's share. */
    SslHandler createTlsHandler(SslContext tls) {
        return new SslHandler(tls.newEngine(channel.alloc()), this::scheduleTask) {
            private int reservedBytes;

            @Override
            public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
                super.channelRead(context, input);
                int previousBytes = reservedBytes;
                reservedBytes = actualReadableBytes();
                if (channel.isActive() && !share.tryReserveRequestBytes(reservedBytes - previousBytes)) {
                    HttpConnection.this.close();
                }
            }
        };
    }

    /** Returns the handler that must precede the HTTP decoder in the pipeline. */
    ChannelInboundHandlerAdapter createInputCounter() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object input) {
                latestReadBytes = ((ByteBuf) input).readableBytes();
                int previousBytes = undecodedBytes;
                undecodedBytes += latestReadBytes;
                context.fireChannelRead(input);
                if (channel.isActive() && !share.tryReserveRequestBytes(undecodedBytes - previousBytes)) {
                    refuseInput();
                }
            }
        };
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (!channel.isActive()) {
            return;
        }
        int byteCount = getDecodedSize(message);
        undecodedBytes = Math.clamp((long) undecodedBytes - byteCount, 0, latestReadBytes);
        if (message instanceof HttpRequest head) {
            startRequest(head, byteCount);
        }
        Exchange exchange = incoming;
        if (exchange == null || !channel.isActive()) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            exchange.keepAlive = false;
            exchange.refusal = new MatrixException(400, "M_UNKNOWN", "malformed HTTP request, or its head is too long");
            finishRequest(exchange);
        } else if (message instanceof HttpContent content) {
            MatrixException chunkError = exchange.recordChunk(byteCount);
            if (chunkError != null) {
                closeWithError(chunkError);
                return;
            }
            appendBody(exchange, content);
            if (content instanceof LastHttpContent) {
                finishRequest(exchange);
            }
        }
    }

    /**
     * TLS answers each key update by itself, so a client that sends them and never reads would fill the memory.
     * Disabling reads would not help: the TLS handler reads on until it has decoded application data.
     */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (channel.bytesBeforeWritable() > 2L * unsentResponseBytes) {
            close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        incoming = null;
        pipelinedExchanges.clear();
        openSinks.forEach(BodySink::abortBody);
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

    void closeIfTimedOut() {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProgressNanos);
        if (!awaitingHandler && elapsedMillis > server.limits.timeoutMillis()) {
            close();
        }
    }

    void close() {
        Sockets.closeAtOnce(channel);
    }

    /** Resets the connection, so that the kernel also discards its unsent bytes. */
    private void evictConnection() {
        if (unsentResponseBytes > 0) {
            channel.config().setSoLinger(0);
        }
        close();
    }

    private void scheduleTask(Runnable task) {
        share.execute(() -> closeOnFailure(task));
    }

    private boolean reserveDeferredInput(int byteCount) {
        if (!inProgress && incoming == null) {
            // A reverse proxy reuses a connection for other users than the last one.
            share.setClientId(addressId);
        }
        boolean reserved = share.tryReserveRequestBytes(byteCount);
        if (!reserved) {
            refuseInput();
        }
        return reserved;
    }

    private void refuseInput() {
        closeWithError(createBufferError("request"));
    }

    /** Closes the connection at once, after a response with {@code error} if the socket takes it and no other is due. */
    private void closeWithError(MatrixException error) {
        if (!inProgress && channel.isActive()) {
            var _ = channel.writeAndFlush(server.encoder.encodeResponse(
                    error.toResponse(), ResponseEncoder.Format.FINAL_ERROR, channel.alloc()));
        }
        close();
    }

    private void startRequest(HttpRequest head, int headBytes) {
        Request request = new Request(head, new byte[0], channel.remoteAddress().getAddress());
        Exchange exchange = new Exchange(head, headBytes, request, server.router.identifyClient(request));
        incoming = exchange;
        if (!inProgress) {
            share.setClientId(exchange.clientId);
        }
        if (pipelinedExchanges.size() + 1 >= MAX_PIPELINED_REQUESTS || !share.tryReserveRequestBytes(headBytes)) {
            refuseInput();
            return;
        }
        if (head.decoderResult().isSuccess()) {
            openSink(exchange);
        }
        if (inProgress) {
            return;
        }
        lastProgressNanos = System.nanoTime();
        boolean awaitsContinue = HttpUtil.is100ContinueExpected(head);
        if (exchange.refusal != null && (awaitsContinue || (exchange.keepAlive && !exchange.isChunked))) {
            // The client need not send the body. If it does, the body is discarded.
            exchange.keepAlive &= !awaitsContinue;
            finishRequest(exchange);
        } else if (awaitsContinue) {
            var _ = channel.writeAndFlush(ResponseEncoder.encodeContinue(channel.alloc()));
        }
    }

    private void openSink(Exchange exchange) {
        try {
            BodySink sink = server.router.openBodySink(exchange.request);
            if (sink != null) {
                exchange.request.setBodySink(sink);
                openSinks.add(sink);
            }
        } catch (MatrixException e) {
            exchange.refusal = e;
        }
    }

    private void closeSink(Request request) {
        BodySink sink = request.getBodySink();
        if (sink != null && openSinks.remove(sink)) {
            sink.abortBody();
        }
    }

    private void writeToSink(Exchange exchange, BodySink sink, byte[] bytes) {
        int length = bytes.length;
        if (!share.tryReserveRequestBytes(length)) {
            exchange.refusal = createBufferError("request");
            return;
        }
        exchange.streamedBytes += length;
        if (exchange.streamedBytes % SINK_BUFFER_BYTES < length) {
            lastProgressNanos = System.nanoTime();
        }
        sinkBufferedBytes += length;
        throttle.setPaused(channel, sinkBufferedBytes >= SINK_BUFFER_BYTES);
        try {
            var _ = sink.writeBytes(bytes).whenComplete((_, _) -> releaseSinkBytes(length));
        } catch (MatrixException e) {
            exchange.refusal = e;
            releaseSinkBytes(length);
        }
    }

    private void releaseSinkBytes(int byteCount) {
        if (channel.isActive()) {
            share.tryReserveRequestBytes(-byteCount);
            sinkBufferedBytes -= byteCount;
            throttle.setPaused(channel, sinkBufferedBytes >= SINK_BUFFER_BYTES);
        }
    }

    /** Discards the body of a refused request, so that the client can finish its upload and read the error. */
    private void appendBody(Exchange exchange, HttpContent content) {
        int length = content.content().readableBytes();
        if (length == 0 || exchange.refusal != null) {
            return;
        }
        BodySink sink = exchange.request.getBodySink();
        if (sink != null) {
            writeToSink(exchange, sink, ByteBufUtil.getBytes(content.content()));
        } else if (exchange.body.size() + length > server.limits.maxBodyBytes()) {
            exchange.refusal = MatrixException.createTooLargeError(
                    "the request body exceeds " + server.limits.maxBodyBytes() + " bytes");
        } else if (share.tryReserveRequestBytes(length)) {
            exchange.body.writeBytes(ByteBufUtil.getBytes(content.content()));
        } else {
            exchange.refusal = createBufferError("request");
        }
    }

    private void finishRequest(Exchange exchange) {
        incoming = null;
        if (inProgress) {
            pipelinedExchanges.add(exchange);
        } else {
            handleRequest(exchange);
        }
    }

    private void handleRequest(Exchange exchange) {
        Request request = exchange.request;
        share.setClientId(exchange.clientId);
        format = new ResponseEncoder.Format(
                request.getResponseCoding(),
                exchange.keepAlive,
                exchange.acceptsChunks,
                request.getMethod().equals("HEAD"));
        inProgress = true;
        awaitingHandler = true;
        requestBytes = exchange.headBytes + exchange.body.size();
        if (exchange.refusal != null) {
            closeSink(request);
            sendResponse(exchange.refusal.toResponse());
        } else if (request.getMethod().equals("OPTIONS")) {
            sendResponse(ResponseEncoder.PREFLIGHT);
        } else {
            request.setBody(exchange.body.toByteArray());
            FairScheduler scheduler = server.scheduler;
            String clientId = exchange.clientId;
            request.setExecutor(task -> scheduler.appendTask(clientId, task));
            scheduleTask(() -> runHandler(request));
        }
    }

    private void runHandler(Request request) {
        throttle.renewAllowance();
        long previousResponseCount = responseCount;
        server.router.routeRequest(request, responder);
        closeSink(request);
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

    private void sendResponse(Response handlerResponse) {
        responseCount++;
        if (channel.isActive()) {
            closeOnFailure(() -> {
                Response response =
                        reserveResponse(ResponseEncoder.compressIfAccepted(handlerResponse, format.coding()));
                Response.ChunkSource chunks = response.chunks();
                if (chunks != null && response.headers().containsKey("content-length")) {
                    format = new ResponseEncoder.Format(format.coding(), format.keepAlive(), false, format.omitsBody());
                }
                writeWhenDurable(
                        () -> server.encoder.encodeResponse(response, format, channel.alloc()),
                        chunks == null || format.omitsBody() ? this::finishResponse : () -> sendChunk(chunks));
            });
        }
    }

    /** Returns {@code response}, or an error if the client may not buffer it. */
    private Response reserveResponse(Response response) {
        Response.ChunkSource chunks = response.chunks();
        return share.trySetResponseBytes(chunks == null ? response.body().length : chunks.estimateRetainedBytes())
                ? response
                : createBufferError("response").toResponse();
    }

    private void sendChunk(Response.ChunkSource chunks) {
        var _ = chunks.prepareChunk().whenComplete((_, failure) -> {
            if (failure == null && channel.isActive()) {
                sendPreparedChunk(chunks);
            } else {
                close();
            }
        });
    }

    private void sendPreparedChunk(Response.ChunkSource chunks) {
        // One task a chunk: a fast reader must not keep the event loop from other work.
        scheduleTask(() -> {
            byte[] chunk = chunks.readChunk();
            if (chunk == null || share.trySetResponseBytes(Math.max(chunk.length, chunks.estimateRetainedBytes()))) {
                writeWhenDurable(
                        () -> server.encoder.encodeChunk(chunk, format, channel.alloc()),
                        chunk == null ? this::finishResponse : () -> sendChunk(chunks));
            } else {
                close();
            }
        });
    }

    private void writeWhenDurable(Supplier<ByteBuf> encoder, Runnable continuation) {
        var _ = server.commitGate.awaitDurable().whenComplete((_, failure) -> {
            if (failure == null && channel.isActive()) {
                closeOnFailure(() -> writeMessage(encoder.get(), continuation));
            } else {
                // The client retries a request that it never saw confirmed.
                close();
            }
        });
    }

    private void writeMessage(ByteBuf message, Runnable continuation) {
        awaitingHandler = false;
        disconnectListener = null;
        lastProgressNanos = System.nanoTime();
        unsentResponseBytes = message.readableBytes();
        channel.writeAndFlush(message).addListener(outcome -> {
            unsentResponseBytes = 0;
            if (outcome.isSuccess() && channel.isActive()) {
                continuation.run();
            } else {
                close();
            }
        });
    }

    private void finishResponse() {
        // A closing connection stays in progress, so that it starts no further request.
        inProgress = !format.keepAlive();
        share.tryReserveRequestBytes(-requestBytes);
        share.trySetResponseBytes(0);
        lastProgressNanos = System.nanoTime();
        if (!format.keepAlive()) {
            var _ = channel.close();
        } else if (!pipelinedExchanges.isEmpty()) {
            handleRequest(pipelinedExchanges.remove());
        }
    }

    private void closeOnFailure(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            // The error is that of the limit on direct memory; an exhausted heap ends the process.
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private static MatrixException createBufferError(String bufferName) {
        return MatrixException.createLimitExceededError(
                "the server's " + bufferName + " buffer is full, and this client holds the most", BUSY_RETRY_MILLIS);
    }

    /** Returns the size of {@code message} without line ends and chunk framing. */
    private static int getDecodedSize(HttpObject message) {
        if (message.decoderResult() instanceof HttpMessageDecoderResult head) {
            return head.totalSize();
        }
        return message instanceof HttpContent content ? content.content().readableBytes() : 0;
    }
}
