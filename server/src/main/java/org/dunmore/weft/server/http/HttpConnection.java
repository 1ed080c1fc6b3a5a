package org.dunmore.weft.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.ByteWriter;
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
    /** The first element is the request in progress. */
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(2);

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
        Request request = exchanges.isEmpty() ? null : exchanges.getFirst().request;
        exchanges.clear();
        if (request != null) {
            request.notifyDisconnected();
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

    /** Closes at once. The TLS handler would first wait for unsent bytes, and go on reading meanwhile. */
    void close() {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        var _ = first != null ? first.close() : channel.close();
    }

    private void startRequest(HttpRequest head, int headBytes) {
        Exchange exchange = new Exchange(head, headBytes);
        incoming = exchange;
        if (exchanges.size() >= MAX_PIPELINED_REQUESTS || !reserveBytes(headBytes)) {
            close();
        } else if (exchanges.isEmpty()) {
            lastProgressNanos = System.nanoTime();
            if (HttpUtil.is100ContinueExpected(head)) {
                var _ = channel.writeAndFlush(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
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
            exchange.refusal =
                    MatrixException.tooLarge("the request body exceeds " + server.limits.maxBodyBytes() + " bytes");
        } else if (reserveBytes(length)) {
            exchange.body.writeBytes(ByteBufUtil.getBytes(content.content()));
        } else {
            exchange.refusal = MatrixException.limitExceeded("the server's request buffer is full", BUSY_RETRY_MILLIS);
        }
    }

    private void finishRequest(Exchange exchange) {
        incoming = null;
        exchanges.add(exchange);
        if (exchanges.size() == 1) {
            handleRequest(exchange);
        }
    }

    private void handleRequest(Exchange exchange) {
        Request request = new Request(
                requireNonNull(exchange.head),
                exchange.body.toByteArray(),
                channel.remoteAddress().getAddress());
        exchange.head = null;
        exchange.request = request;
        awaitingHandler = true;
        if (exchange.refusal != null) {
            sendResponse(exchange, request, exchange.refusal.toResponse());
        } else if (request.getMethod().equals("OPTIONS")) {
            sendResponse(exchange, request, ResponseEncoder.PREFLIGHT);
        } else {
            closeOnFailure(
                    server.router.route(request).thenAccept(response -> sendResponse(exchange, request, response)));
        }
    }

    private void sendResponse(Exchange exchange, Request request, Response handlerResponse) {
        if (!channel.isActive()) {
            return;
        }
        Response response = limitResponse(ResponseEncoder.compressIfAccepted(handlerResponse, request));
        Response.ChunkSource chunks = response.chunks();
        writeWhenDurable(
                ResponseEncoder.encodeResponse(response, exchange.keepAlive, exchange.acceptsChunks),
                response.body().length,
                chunks == null ? () -> finishResponse(exchange) : () -> sendChunk(exchange, chunks));
    }

    private Response limitResponse(Response response) {
        boolean refused = (response.chunks() != null || response.body().length > SMALL_RESPONSE_BYTES)
                && server.bufferedResponseBytes > server.limits.maxBufferedResponseBytes();
        return refused
                ? MatrixException.limitExceeded("the server's response buffer is full", BUSY_RETRY_MILLIS)
                        .toResponse()
                : response;
    }

    private void sendChunk(Exchange exchange, Response.ChunkSource chunks) {
        // One task a chunk: a fast reader must not keep the event loop from other work.
        closeOnFailure(CompletableFuture.runAsync(
                () -> {
                    byte[] chunk = chunks.readChunk();
                    if (chunk == null) {
                        writeWhenDurable(LastHttpContent.EMPTY_LAST_CONTENT, 0, () -> finishResponse(exchange));
                    } else {
                        writeWhenDurable(
                                new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)),
                                chunk.length,
                                () -> sendChunk(exchange, chunks));
                    }
                },
                task -> {
                    var _ = channel.eventLoop().schedule(task, 1, TimeUnit.NANOSECONDS);
                }));
    }

    private void writeWhenDurable(HttpObject message, int byteCount, Runnable continuation) {
        server.bufferedResponseBytes += byteCount;
        var _ = server.commitGate.awaitDurable().whenComplete((_, failure) -> {
            if (failure != null) {
                // The write below then fails, and the client retries a request that it never saw confirmed.
                close();
            }
            awaitingHandler = false;
            lastProgressNanos = System.nanoTime();
            unsentResponseBytes = byteCount;
            channel.writeAndFlush(message).addListener(outcome -> {
                unsentResponseBytes = 0;
                server.bufferedResponseBytes -= byteCount;
                if (outcome.isSuccess() && channel.isActive()) {
                    continuation.run();
                } else {
                    close();
                }
            });
        });
    }

    private void finishResponse(Exchange exchange) {
        exchanges.remove(exchange);
        reserveBytes(-exchange.headBytes - exchange.body.size());
        lastProgressNanos = System.nanoTime();
        if (!exchange.keepAlive) {
            var _ = channel.close();
        } else if (!exchanges.isEmpty()) {
            handleRequest(exchanges.getFirst());
        }
    }

    private void closeOnFailure(CompletableFuture<Void> work) {
        var _ = work.exceptionally(failure -> {
            channel.pipeline().fireExceptionCaught(failure);
            return null;
        });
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

    /** A request, from its first byte until its response is written. */
    private static final class Exchange {
        final int headBytes;
        final boolean acceptsChunks;
        final ByteWriter body = new ByteWriter(0);
        boolean keepAlive;

        /** Replaced by {@code request} when its handler starts. */
        @Nullable
        HttpRequest head;

        @Nullable
        MatrixException refusal;

        @Nullable
        Request request;

        Exchange(HttpRequest head, int headBytes) {
            this.headBytes = headBytes;
            this.head = head;
            acceptsChunks = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
            keepAlive = headBytes <= MAX_KEEP_ALIVE_HEAD_BYTES
                    && head.protocolVersion().isKeepAliveDefault()
                    && HttpUtil.isKeepAlive(head);
        }
    }
}
