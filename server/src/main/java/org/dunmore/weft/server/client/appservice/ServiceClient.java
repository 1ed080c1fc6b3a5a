package org.dunmore.weft.server.client.appservice;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.server.client.common.OutboundHttp;
import org.dunmore.weft.server.config.ApplicationService;

/** Sends the requests of the Application Service API to one service with a URL. Futures complete on the event loop. */
record ServiceClient(ApplicationService service, EventLoop eventLoop) {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(60);

    CompletableFuture<HttpResponse<byte[]>> putTransaction(String transactionId, byte[] body) {
        return sendRequest("PUT", "transactions/" + transactionId, body, TRANSACTION_TIMEOUT);
    }

    CompletableFuture<HttpResponse<byte[]>> postPing(byte[] body) {
        return sendRequest("POST", "ping", body, QUERY_TIMEOUT);
    }

    CompletableFuture<HttpResponse<byte[]>> queryUser(String userId) {
        return sendQuery("users/", userId);
    }

    CompletableFuture<HttpResponse<byte[]>> queryAlias(String alias) {
        return sendQuery("rooms/", alias);
    }

    private CompletableFuture<HttpResponse<byte[]>> sendQuery(String path, String identifier) {
        return sendRequest(
                "GET", path + URLEncoder.encode(identifier, UTF_8).replace("+", "%20"), new byte[0], QUERY_TIMEOUT);
    }

    private CompletableFuture<HttpResponse<byte[]>> sendRequest(
            String method, String path, byte[] body, Duration timeout) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(service.url() + "/_matrix/app/v1/" + path))
                .header("Authorization", "Bearer " + service.serverToken())
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        return OutboundHttp.sendRequest(request, timeout, eventLoop).whenCompleteAsync((_, _) -> {}, eventLoop);
    }
}
