package org.dunmore.weft.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request, from its first byte until its handler starts. */
final class Exchange {
    /** Netty's decoder never shrinks its line buffer, so a connection is closed after a longer head. */
    private static final int MAX_KEEP_ALIVE_HEAD_BYTES = 4 << 10;

    /** A body may have this many chunks of any size. Each takes microseconds to decode, however small it is. */
    private static final int FREE_CHUNK_COUNT = 128;

    private static final int MIN_MEAN_CHUNK_BYTES = 64;

    final int headBytes;
    final Request request;
    final String clientId;
    final boolean acceptsChunks;

    final boolean isChunked;
    final int maxBodyBytes;
    private final int maxBodyLength;

    /** Outside the heap: a body that waits would be promoted, and a flood of them would cause full collections. */
    private ByteBuf body = Unpooled.EMPTY_BUFFER;

    private long chunkCreditBytes = FREE_CHUNK_COUNT * MIN_MEAN_CHUNK_BYTES;
    boolean keepAlive;

    @Nullable
    MatrixException refusal;

    Exchange(HttpRequest head, int headBytes, Request request, String clientId, int maxBodyBytes) {
        this.headBytes = headBytes;
        this.request = request;
        this.clientId = clientId;
        this.maxBodyBytes = maxBodyBytes;
        isChunked = HttpUtil.isTransferEncodingChunked(head);
        maxBodyLength = isChunked || head.decoderResult().isFailure()
                ? maxBodyBytes
                : (int) Math.min(HttpUtil.getContentLength(head, 0L), maxBodyBytes);
        acceptsChunks = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
        keepAlive = headBytes <= MAX_KEEP_ALIVE_HEAD_BYTES
                && head.protocolVersion().isKeepAliveDefault()
                && HttpUtil.isKeepAlive(head);
    }

    ResponseEncoder.Format createResponseFormat() {
        return new ResponseEncoder.Format(
                request.getResponseCoding(),
                keepAlive,
                acceptsChunks,
                request.getMethod().equals("HEAD"));
    }

    /** Opens the sink for the body if the request matches a streaming route, or records that route's refusal. */
    void openSink(Router router) {
        try {
            request.setBodySink(router.openBodySink(request));
        } catch (MatrixException e) {
            refusal = e;
        }
    }

    int getBodyLength() {
        return body.readableBytes();
    }

    int getReservedBytes() {
        return headBytes + body.capacity();
    }

    /** Copies {@code content} to the body. Returns false if {@code share} refuses the memory for it. */
    boolean tryAppendBody(ByteBuf content, ClientShare share) {
        int length = body.readableBytes() + content.readableBytes();
        if (length > body.capacity()) {
            int capacity = Math.max(length, Math.min(2 * body.capacity(), maxBodyLength));
            if (!share.tryReserveRequestBytes(capacity - body.capacity())) {
                return false;
            }
            ByteBuf previousBody = body;
            body = content.alloc().directBuffer(capacity, capacity).writeBytes(previousBody);
            previousBody.release();
        }
        body.writeBytes(content);
        return true;
    }

    byte[] copyBody() {
        return ByteBufUtil.getBytes(body);
    }

    /** Frees the buffered body, and aborts a sink that no handler has finished. Call it once. */
    void releaseBody() {
        body.release();
        BodySink sink = request.getBodySink();
        if (sink != null) {
            sink.abortBody();
        }
    }

    /** Like {@link #releaseBody}, but leaves the sink to a handler, which an interceptor may delay. */
    void releaseBuffer() {
        body.release();
    }

    /** Returns a responder that first aborts a sink that no handler has finished. */
    Consumer<Response> abortSinkBefore(Consumer<Response> responder) {
        BodySink sink = request.getBodySink();
        return sink == null
                ? responder
                : response -> {
                    sink.abortBody();
                    responder.accept(response);
                };
    }

    /** Counts {@code byteCount} bytes of the body as one chunk. Returns an error if the body has too many small chunks. */
    @Nullable
    MatrixException recordChunk(int byteCount) {
        chunkCreditBytes += byteCount - MIN_MEAN_CHUNK_BYTES;
        if (isChunked && chunkCreditBytes < 0) {
            return MatrixException.createTooLargeError("the request body exceeds " + FREE_CHUNK_COUNT
                    + " chunks plus one for every " + MIN_MEAN_CHUNK_BYTES + " bytes");
        }
        return null;
    }
}
