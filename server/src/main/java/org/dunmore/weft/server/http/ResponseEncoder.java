package org.dunmore.weft.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.dunmore.weft.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Turns a {@link Response} into bytes: content coding, framing and CORS headers. A response is one buffer and so one
 * system call. Netty's encoder took twice as long as building a sync response.
 */
final class ResponseEncoder {
    /** A smaller body fits in one IP packet as it is. */
    private static final int MIN_COMPRESSED_BYTES = 1200;

    private static final String LINE_END = "\r\n";

    static final Response PREFLIGHT = Response.EMPTY_OBJECT
            .withHeader("access-control-allow-methods", "GET, HEAD, POST, PUT, DELETE, OPTIONS")
            .withHeader("access-control-allow-headers", "Authorization, Content-Type, X-Requested-With")
            .withHeader("access-control-max-age", "86400");

    private final ByteWriter head = new ByteWriter();

    /** What a request determines about the form of its response. */
    record Format(ContentCoding coding, boolean keepAlive, boolean acceptsChunks, boolean omitsBody) {
        /** For an error that ends the connection, whatever its request. */
        static final Format FINAL_ERROR = new Format(ContentCoding.IDENTITY, false, false, false);
    }

    static Response compressIfAccepted(Response response, ContentCoding coding) {
        if (response.coding() == coding || response.body().length < MIN_COMPRESSED_BYTES) {
            return response;
        }
        BodyPart part = coding.encodePart(ByteWriter.wrap(response.body()));
        BodyWriter writer = coding.createWriter(part.bytes().length + BodyWriter.MAX_FRAMING_BYTES);
        writer.writePart(part);
        writer.writeTrailer();
        return new Response(
                response.status(), response.contentType(), response.headers(), writer.takeOutput(), coding, null);
    }

    static ByteBuf encodeContinue(ByteBufAllocator allocator) {
        return allocator.directBuffer().writeBytes("HTTP/1.1 100 Continue\r\n\r\n".getBytes(UTF_8));
    }

    /** Returns the whole message, or only its head if the body is streamed. Without chunks, a close ends that body. */
    ByteBuf encodeResponse(Response response, Format format, ByteBufAllocator allocator) {
        HttpResponseStatus status = HttpResponseStatus.valueOf(response.status());
        head.clear();
        head.writeAscii("HTTP/1.1 ")
                .writeAscii(status.codeAsText().toString())
                .writeByte(' ')
                .writeAscii(status.reasonPhrase())
                .writeAscii("\r\naccess-control-allow-origin: *\r\n");
        if (!response.headers().containsKey("cache-control")) {
            head.writeAscii("cache-control: no-store\r\n");
        }
        writeHeader("content-type", response.contentType());

        if (response.chunks() == null) {
            writeHeader("content-length", Integer.toString(response.body().length));
        } else if (format.acceptsChunks) {
            writeHeader("transfer-encoding", "chunked");
        }
        if (response.coding() != ContentCoding.IDENTITY) {
            writeHeader("content-encoding", response.coding().getToken());
        }
        if (!format.keepAlive) {
            writeHeader("connection", "close");
        }
        response.headers().forEach(this::writeHeader);
        head.writeAscii(LINE_END);
        return copyMessage(response.body(), format.omitsBody ? 0 : response.body().length, allocator);
    }

    /** Returns a piece of a streamed body, or the body's end if {@code chunk} is null. */
    ByteBuf encodeChunk(byte @Nullable [] chunk, Format format, ByteBufAllocator allocator) {
        byte[] content = chunk == null ? new byte[0] : chunk;
        // A chunk of size 0 ends the body.
        boolean isFramed = format.acceptsChunks && (chunk == null || chunk.length > 0);
        head.clear();
        head.writeAscii(isFramed ? Integer.toHexString(content.length) + LINE_END : "");
        return copyMessage(content, content.length, allocator).writeBytes((isFramed ? LINE_END : "").getBytes(UTF_8));
    }

    private void writeHeader(String name, String value) {
        head.writeAscii(name)
                .writeByte(':')
                .writeByte(' ')
                .writeAscii(value)
                .writeByte('\r')
                .writeByte('\n');
    }

    private ByteBuf copyMessage(byte[] body, int bodyLength, ByteBufAllocator allocator) {
        return allocator
                .directBuffer(head.size() + bodyLength + LINE_END.length())
                .writeBytes(head.getBuffer(), 0, head.size())
                .writeBytes(body, 0, bodyLength);
    }
}
