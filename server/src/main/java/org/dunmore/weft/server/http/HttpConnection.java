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
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.server.transport.Sockets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection. It answers requests in order, one at a time, each after earlier writes are durable. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_PIPELINED_REQUESTS = 64;
    /** A response up to this size fits in a socket buffer, so it is sent even above the limit on buffered bytes. */
    private static final int SMALL_RESPONSE_BYTES = 16 << 10;
    /** A connection may always buffer this much input, so that large requests cannot block ordinary ones. */
    private static final int GUARANTEED_REQUEST_BYTES = 2 << 10;
    /** Netty's decoder never shrinks its line buffer, so a connection is closed after a longer head. */
    private static final int MAX_KEEP_ALIVE_HEAD_BYTES = 4 << 10;

    private static final long BUSY_RETRY_MILLIS = 1000;

    private final HttpServer server;
    private final SocketChannel channel;
    private final Consumer<Response> responder = this::sendResponse;

    /** The complete requests behind the one in progress. */
    private final ArrayDeque<Exchange> pipelinedExchanges = new ArrayDeque<>(1);

    // Only these fields remain of the request in progress, because what a long poll retains is promoted.
    private boolean inProgress;
    private int requestBytes;
    private ResponseEncoder.Format format = new ResponseEncoder.Format(ContentCoding.IDENTITY, true, true, false);
    private @Nullable Runnable disconnectListener;

    private @Nullable Exchange incoming;
    private long lastProgressNanos = System.nanoTime();
    private boolean awaitingHandler;
    /** This connection's part of the server's buffered request bytes. */
    private int bufferedBytes;
    /** An upper bound of the input that the decoder holds, such as an incomplete head. */
    private int undecodedBytes;

    private int latestReadBytes;
    private int unsentResponseBytes;

    HttpConnection(HttpServer server, SocketChannel channel) {
        this.server = server;
        this.channel = channel;
    }

    /** Returns a TLS handler whose incomplete record, of up to 16 KiB, counts as buffered input. */
    SslHandler createTlsHandler(SslContext tls) {
        return new SslHandler(tls.newEngine(channel.alloc())) {
            private int reservedBytes;

            @Override
            public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
                super.channelRead(context, input);
                int previousBytes = reservedBytes;
                reservedBytes = actualReadableBytes();
                if (channel.isActive() && !reserveBytes(reservedBytes - previousBytes)) {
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
                if (channel.isActive() && !reserveBytes(undecodedBytes - previousBytes)) {
                    close();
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
        if (exchange == null) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            exchange.keepAlive = false;
            exchange.refusal = new MatrixException(400, "M_UNKNOWN", "malformed HTTP request, or its head is too long");
            finishRequest(exchange);
        } else if (message instanceof HttpContent content) {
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
        reserveBytes(-bufferedBytes);
        pipelinedExchanges.clear();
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

    private void startRequest(HttpRequest head, int headBytes) {
        Exchange exchange = new Exchange(head, headBytes);
        incoming = exchange;
        if (pipelinedExchanges.size() + 1 >= MAX_PIPELINED_REQUESTS || !reserveBytes(headBytes)) {
            close();
        } else if (!inProgress) {
            lastProgressNanos = System.nanoTime();
            if (HttpUtil.is100ContinueExpected(head)) {
                var _ = channel.writeAndFlush(ResponseEncoder.encodeContinue(channel.alloc()));
            }
        }
    }

    /** Discards the body of a refused request, so that the client can finish its upload and read the error. */
    private void appendBody(Exchange exchange, HttpContent content) {
        int length = content.content().readableBytes();
        if (length == 0 || exchange.refusal != null) {
            return;
        }
        if (exchange.body.size() + length > server.limits.maxBodyBytes()) {
            exchange.refusal = MatrixException.createTooLargeError(
                    "the request body exceeds " + server.limits.maxBodyBytes() + " bytes");
        } else if (reserveBytes(length)) {
            exchange.body.writeBytes(ByteBufUtil.getBytes(content.content()));
        } else {
            exchange.refusal =
                    MatrixException.createLimitExceededError("the server's request buffer is full", BUSY_RETRY_MILLIS);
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
        Request request = new Request(
                exchange.head,
                exchange.body.toByteArray(),
                channel.remoteAddress().getAddress());
        format = new ResponseEncoder.Format(
                request.getResponseCoding(),
                exchange.keepAlive,
                !exchange.head.protocolVersion().equals(HttpVersion.HTTP_1_0),
                request.getMethod().equals("HEAD"));
        inProgress = true;
        awaitingHandler = true;
        requestBytes = exchange.headBytes + exchange.body.size();
        if (exchange.refusal != null) {
            sendResponse(exchange.refusal.toResponse());
        } else if (request.getMethod().equals("OPTIONS")) {
            sendResponse(ResponseEncoder.PREFLIGHT);
        } else {
            server.router.routeRequest(request, responder);
            // An immediate response may already have started the next request, which then has set its own listener.
            if (awaitingHandler && disconnectListener == null) {
                disconnectListener = request.getDisconnectListener();
            }
        }
    }

    private void sendResponse(Response handlerResponse) {
        if (channel.isActive()) {
            closeOnFailure(() -> {
                Response response = limitResponse(ResponseEncoder.compressIfAccepted(handlerResponse, format.coding()));
                Response.ChunkSource chunks = response.chunks();
                writeWhenDurable(
                        () -> server.encoder.encodeResponse(response, format, channel.alloc()),
                        response.body().length,
                        chunks == null || format.omitsBody() ? this::finishResponse : () -> sendChunk(chunks));
            });
        }
    }

    private Response limitResponse(Response response) {
        boolean refused = (response.chunks() != null || response.body().length > SMALL_RESPONSE_BYTES)
                && server.bufferedResponseBytes > server.limits.maxBufferedResponseBytes();
        return refused
                ? MatrixException.createLimitExceededError("the server's response buffer is full", BUSY_RETRY_MILLIS)
                        .toResponse()
                : response;
    }

    private void sendChunk(Response.ChunkSource chunks) {
        Runnable task = () -> {
            byte[] chunk = chunks.readChunk();
            writeWhenDurable(
                    () -> server.encoder.encodeChunk(chunk, format, channel.alloc()),
                    chunk == null ? 0 : chunk.length,
                    chunk == null ? this::finishResponse : () -> sendChunk(chunks));
        };
        // One task a chunk: a fast reader must not keep the event loop from other work.
        var _ = channel.eventLoop().schedule(() -> closeOnFailure(task), 1, TimeUnit.NANOSECONDS);
    }

    private void writeWhenDurable(Supplier<ByteBuf> encoder, int byteCount, Runnable continuation) {
        server.bufferedResponseBytes += byteCount;
        var _ = server.commitGate.awaitDurable().whenComplete((_, failure) -> {
            server.bufferedResponseBytes -= byteCount;
            if (failure == null) {
                closeOnFailure(() -> writeMessage(encoder.get(), byteCount, continuation));
            } else {
                // The client retries a request that it never saw confirmed.
                close();
            }
        });
    }

    private void writeMessage(ByteBuf message, int byteCount, Runnable continuation) {
        awaitingHandler = false;
        disconnectListener = null;
        lastProgressNanos = System.nanoTime();
        unsentResponseBytes = byteCount;
        server.bufferedResponseBytes += byteCount;
        channel.writeAndFlush(message).addListener(outcome -> {
            unsentResponseBytes = 0;
            server.bufferedResponseBytes -= byteCount;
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
        reserveBytes(-requestBytes);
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

    /** Returns false if the bytes do not fit. A negative {@code byteCount} releases bytes. */
    private boolean reserveBytes(int byteCount) {
        if (byteCount > 0
                && bufferedBytes + byteCount > GUARANTEED_REQUEST_BYTES
                && server.bufferedRequestBytes + byteCount > server.limits.maxBufferedRequestBytes()) {
            return false;
        }
        server.bufferedRequestBytes += byteCount;
        bufferedBytes += byteCount;
        return true;
    }

    /** Returns the size of {@code message} without line ends and chunk framing. */
    private static int getDecodedSize(HttpObject message) {
        if (message.decoderResult() instanceof HttpMessageDecoderResult head) {
            return head.totalSize();
        }
        return message instanceof HttpContent content ? content.content().readableBytes() : 0;
    }

    /** A request, from its first byte until its handler starts. */
    private static final class Exchange {
        final int headBytes;
        final HttpRequest head;
        final ByteWriter body = new ByteWriter(0);
        boolean keepAlive;

        @Nullable
        MatrixException refusal;

        Exchange(HttpRequest head, int headBytes) {
            this.headBytes = headBytes;
            this.head = head;

            keepAlive = headBytes <= MAX_KEEP_ALIVE_HEAD_BYTES
                    && head.protocolVersion().isKeepAliveDefault()
                    && HttpUtil.isKeepAlive(head);
        }
    }
}
