package org.dunmore.weft.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/** Assembles the requests of one {@link HttpConnection}, and charges their bytes to the client's share. */
final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
    /** Reading pauses while a {@link BodySink} buffers this much. */
    private static final int SINK_BUFFER_BYTES = 64 << 10;

    final InputThrottle throttle;

    private final HttpConnection connection;
    private final HttpServer server;
    private final SocketChannel channel;
    private final ClientShare share;
    private @Nullable Exchange incoming;

    /** An upper bound of the input that the decoder holds, such as an incomplete head. */
    private int undecodedBytes;

    private int latestReadBytes;
    private int sinkBufferedBytes;

    RequestReader(HttpConnection connection, SocketChannel channel, ClientShare share) {
        this.connection = connection;
        this.channel = channel;
        this.share = share;
        server = connection.server;
        throttle = new InputThrottle(connection::scheduleTask, this::reserveDeferredInput, share::mayReadAhead);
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
                    connection.refuseInput();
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
                connection.closeWithError(chunkError);
                return;
            }
            appendBody(exchange, content);
            if (content instanceof LastHttpContent) {
                finishRequest(exchange);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (incoming != null) {
            incoming.releaseBody();
            incoming = null;
        }
        context.fireChannelInactive();
    }

    private void startRequest(HttpRequest head, int headBytes) {
        Request request = new Request(head, new byte[0], channel.remoteAddress().getAddress());
        Exchange exchange = new Exchange(
                head,
                headBytes,
                request,
                server.router.identifyClient(request),
                server.router.getMaxBodyBytes(head.uri(), server.limits.maxBodyBytes()));
        incoming = exchange;
        if (exchange.isChunked) {
            // The time to decode chunks is not proportional to their bytes, and the head has identified the client.
            throttle.endAllowance();
        }
        if (!connection.isInProgress()) {
            share.setClientId(exchange.clientId);
        }
        if (connection.isPipelineFull() || !share.tryReserveRequestBytes(headBytes)) {
            connection.refuseInput();
            return;
        }
        if (head.decoderResult().isSuccess()) {
            exchange.openSink(server.router);
        }
        if (connection.isInProgress()) {
            return;
        }
        boolean awaitsContinue = HttpUtil.is100ContinueExpected(head);
        if (exchange.refusal != null && (awaitsContinue || (exchange.keepAlive && !exchange.isChunked))) {
            // The client need not send the body. If it does, the body is discarded.
            exchange.keepAlive &= !awaitsContinue;
            finishRequest(exchange);
        } else if (awaitsContinue) {
            connection.writer.sendContinue();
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
        } else if (exchange.getBodyLength() + length > exchange.maxBodyBytes) {
            exchange.refusal =
                    MatrixException.createTooLargeError("the request body exceeds " + exchange.maxBodyBytes + " bytes");
        } else if (!exchange.tryAppendBody(content.content(), share)) {
            exchange.refusal = ClientShare.createBufferError("request");
        }
    }

    private void writeToSink(Exchange exchange, BodySink sink, byte[] bytes) {
        int length = bytes.length;
        if (!share.tryReserveRequestBytes(length)) {
            exchange.refusal = ClientShare.createBufferError("request");
            return;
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

    private void finishRequest(Exchange exchange) {
        incoming = null;
        connection.enqueueExchange(exchange);
    }

    private boolean reserveDeferredInput(int byteCount) {
        if (!connection.isInProgress() && incoming == null) {
            // A reverse proxy reuses a connection for other users than the last one.
            share.setClientId(connection.addressId);
        }
        boolean reserved = share.tryReserveRequestBytes(byteCount);
        if (!reserved) {
            connection.refuseInput();
        }
        return reserved;
    }

    /** Returns the size of {@code message} without line ends and chunk framing. */
    private static int getDecodedSize(HttpObject message) {
        if (message.decoderResult() instanceof HttpMessageDecoderResult head) {
            return head.totalSize();
        }
        return message instanceof HttpContent content ? content.content().readableBytes() : 0;
    }
}
