package org.dunmore.weft.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * An immutable HTTP response. The server compresses a large body if the client accepts that.
 *
 * @param coding the coding that {@code body} or {@code chunks} already has
 * @param chunks the source of a streamed body, or null
 */
public record Response(
        int status,
        String contentType,
        Map<String, String> headers,
        byte[] body,
        ContentCoding coding,
        @Nullable ChunkSource chunks) {
    private static final String JSON_TYPE = "application/json";

    public static final Response EMPTY_OBJECT = fromJson("{}".getBytes(UTF_8));

    public static Response fromBytes(String contentType, byte[] body) {
        return new Response(200, contentType, Map.of(), body, ContentCoding.IDENTITY, null);
    }

    public static Response fromJson(byte[] body) {
        return fromBytes(JSON_TYPE, body);
    }

    /** Serializes {@code value}, which is a Jackson tree, a map, a list or a record. */
    public static Response fromJson(Object value) {
        return fromJson(JsonMapper.shared().writeValueAsBytes(value));
    }

    public static Response fromChunks(String contentType, ChunkSource chunks) {
        return new Response(200, contentType, Map.of(), new byte[0], ContentCoding.IDENTITY, chunks);
    }

    public Response withStatus(int newStatus) {
        return new Response(newStatus, contentType, headers, body, coding, chunks);
    }

    /** Declares that the body already has {@code newCoding}, which must be {@link Request#getResponseCoding} or, for chunks, another accepted one. */
    public Response withCoding(ContentCoding newCoding) {
        return new Response(status, contentType, headers, body, newCoding, chunks);
    }

    /** {@code name} must be a lower-case constant. */
    public Response withHeader(String name, String value) {
        if (!value.chars().allMatch(unit -> unit >= ' ' && unit <= '~')) {
            throw new IllegalArgumentException("the value of header " + name + " is not printable ASCII");
        }
        Map<String, String> newHeaders = new LinkedHashMap<>(headers);
        newHeaders.put(name, value);
        return new Response(status, contentType, newHeaders, body, coding, chunks);
    }

    /** Produces a streamed body. The server calls it on the event loop after the socket took the previous chunk. */
    @FunctionalInterface
    public interface ChunkSource {
        /** Returns the next chunk, or null at the end of the body. */
        byte @Nullable [] readChunk();

        /** Completes, on the event loop, when {@link #readChunk} will not block. A failure closes the connection. */
        default CompletableFuture<Void> prepareChunk() {
            return CompletableFuture.completedFuture(null);
        }

        /** Called once after the last {@link #prepareChunk}, if there was any: the body has ended or the connection closed. */
        default void releaseResources() {}

        /** Returns the most memory that this source and one of its chunks take. It is reserved before the head is sent. */
        default int estimateRetainedBytes() {
            return 128 << 10;
        }
    }
}
