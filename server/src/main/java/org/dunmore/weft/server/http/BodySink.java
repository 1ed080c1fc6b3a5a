package org.dunmore.weft.server.http;

import java.util.concurrent.CompletableFuture;

/** Takes a request body as it arrives. The server calls it on the event loop, where its futures must complete. */
public interface BodySink {
    /** Completes when {@code bytes} are no longer buffered. Throws {@link MatrixException} to refuse the request. */
    CompletableFuture<?> writeBytes(byte[] bytes);

    /** Called after the last bytes. */
    CompletableFuture<Response> finishBody();

    /** Discards the body. It has no effect after {@link #finishBody} or an earlier call. */
    void abortBody();
}
