package org.dunmore.weft.server.client.common;

import io.netty.channel.EventLoop;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends requests to the URLs that the operator has configured. */
public final class OutboundHttp {
    private static final int MAX_RESPONSE_BYTES = 16 << 10;

    /** It follows no redirect, which could lead to an address that the operator has not allowed. */
    private static final HttpClient CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER)
            .build();

    private OutboundHttp() {}

    /** Completes on any thread. After {@code timeout} it fails with a {@link CancellationException}. */
    public static CompletableFuture<HttpResponse<byte[]>> sendRequest(
            HttpRequest request, Duration timeout, EventLoop eventLoop) {
        return sendRequest(
                request,
                HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES),
                timeout,
                eventLoop);
    }

    /** Like {@link #sendRequest}, but it discards a response body of any length. */
    public static CompletableFuture<Integer> requestStatus(HttpRequest request, Duration timeout, EventLoop eventLoop) {
        return sendRequest(request, HttpResponse.BodyHandlers.discarding(), timeout, eventLoop)
                .thenApply(HttpResponse::statusCode);
    }

    private static <T> CompletableFuture<HttpResponse<T>> sendRequest(
            HttpRequest request, HttpResponse.BodyHandler<T> bodyHandler, Duration timeout, EventLoop eventLoop) {
        CompletableFuture<HttpResponse<T>> response = CLIENT.sendAsync(request, bodyHandler);
        // The request's own timeout would end with the response's headers.
        var timer = eventLoop.schedule(() -> response.cancel(true), timeout.toMillis(), TimeUnit.MILLISECONDS);
        return response.whenComplete((_, _) -> timer.cancel(false));
    }
}
