package org.dunmore.weft.lab.matrix;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.nio.ByteBuffer;

/** Decompresses response bodies. Netty's decompressor would create a native context and a window for each response. */
final class BodyDecoder {
    private static final int INITIAL_BUFFER_BYTES = 1 << 20;
    private static final ThreadLocal<BodyDecoder> DECODER = ThreadLocal.withInitial(BodyDecoder::new);

    private final ZstdDecompressCtx context = new ZstdDecompressCtx();
    private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];

    private BodyDecoder() {}

    /**
     * Returns the body from index 0 to the limit of a buffer that this thread's next call may overwrite. Throws {@link
     * ZstdException} if a compressed body is malformed or decodes to more than {@code maxBytes}.
     */
    static ByteBuffer decodeBody(FullHttpResponse response, int maxBytes) {
        byte[] body = ByteBufUtil.getBytes(response.content());
        return response.headers().contains(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.ZSTD, true)
                ? DECODER.get().decompressFrame(body, maxBytes)
                : ByteBuffer.wrap(body);
    }

    private ByteBuffer decompressFrame(byte[] frame, int maxBytes) {
        while (true) {
            try {
                return ByteBuffer.wrap(
                        buffer, 0, context.decompressByteArray(buffer, 0, buffer.length, frame, 0, frame.length));
            } catch (ZstdException exception) {
                if (exception.getErrorCode() != Zstd.errDstSizeTooSmall() || buffer.length >= maxBytes) {
                    throw exception;
                }
                buffer = new byte[Math.min(4 * buffer.length, maxBytes)];
            }
        }
    }
}
