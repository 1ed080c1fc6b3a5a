package org.dunmore.weft.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import org.dunmore.weft.core.codec.ByteWriter;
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
    final ByteWriter body = new ByteWriter(0);
    final boolean isChunked;
    private long chunkCreditBytes = FREE_CHUNK_COUNT * MIN_MEAN_CHUNK_BYTES;
    long streamedBytes;
    boolean keepAlive;

    @Nullable
    MatrixException refusal;

    Exchange(HttpRequest head, int headBytes, Request request, String clientId) {
        this.headBytes = headBytes;
        this.request = request;
        this.clientId = clientId;
        isChunked = HttpUtil.isTransferEncodingChunked(head);
        acceptsChunks = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
        keepAlive = headBytes <= MAX_KEEP_ALIVE_HEAD_BYTES
                && head.protocolVersion().isKeepAliveDefault()
                && HttpUtil.isKeepAlive(head);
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
