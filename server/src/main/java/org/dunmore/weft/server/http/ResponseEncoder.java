package org.dunmore.weft.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import org.dunmore.weft.core.codec.ByteWriter;

/** Turns a {@link Response} into Netty's message: content coding, framing and CORS headers. */
final class ResponseEncoder {
    /** A smaller body fits in one IP packet as it is. */
    private static final int MIN_COMPRESSED_BYTES = 1200;

    static final Response PREFLIGHT = Response.EMPTY_OBJECT
            .withHeader("access-control-allow-methods", "GET, HEAD, POST, PUT, DELETE, OPTIONS")
            .withHeader("access-control-allow-headers", "Authorization, Content-Type, X-Requested-With")
            .withHeader("access-control-max-age", "86400");

    private ResponseEncoder() {}

    static Response compressIfAccepted(Response response, Request request) {
        ContentCoding coding = request.getResponseCoding();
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

    /** Returns the whole message, or only its head if the body is streamed. Without chunks, a close ends that body. */
    static HttpResponse encodeResponse(Response response, boolean keepAlive, boolean acceptsChunks) {
        HttpResponseStatus status = HttpResponseStatus.valueOf(response.status());
        HttpResponse message = response.chunks() != null
                ? new DefaultHttpResponse(HttpVersion.HTTP_1_1, status)
                : new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(response.body()));
        HttpHeaders headers = message.headers()
                .add(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .add(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        if (response.chunks() == null) {
            headers.addInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
        } else if (acceptsChunks) {
            headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        if (response.coding() != ContentCoding.IDENTITY) {
            headers.add(HttpHeaderNames.CONTENT_ENCODING, response.coding().getToken());
        }
        if (!keepAlive) {
            headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        }
        response.headers().forEach(headers::set);
        return message;
    }
}
