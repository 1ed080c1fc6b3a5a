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

    CompletableFuture<Integer> putTransaction(String transactionId, byte[] body) {
        return requestStatus("PUT", "transactions/" + transactionId, body, TRANSACTION_TIMEOUT);
    }

    CompletableFuture<HttpResponse<byte[]>> postPing(byte[] body) {
        return OutboundHttp.sendRequest(createRequest("POST", "ping", body), QUERY_TIMEOUT, eventLoop)
                .whenCompleteAsync((_, _) -> {}, eventLoop);
    }

    CompletableFuture<Integer> queryUser(String userId) {
        return sendQuery("users/", userId);
    }

    CompletableFuture<Integer> queryAlias(String alias) {
        return sendQuery("rooms/", alias);
    }

    private CompletableFuture<Integer> sendQuery(String path, String identifier) {
        return requestStatus(
                "GET", path + URLEncoder.encode(identifier, UTF_8).replace("+", "%20"), new byte[0], QUERY_TIMEOUT);
    }

    private CompletableFuture<Integer> requestStatus(String method, String path, byte[] body, Duration timeout) {
        return OutboundHttp.requestStatus(createRequest(method, path, body), timeout, eventLoop)
                .whenCompleteAsync((_, _) -> {}, eventLoop);
    }

    private HttpRequest createRequest(String method, String path, byte[] body) {
        return HttpRequest.newBuilder(URI.create(service.url() + "/_matrix/app/v1/" + path))
                .header("Authorization", "Bearer " + service.serverToken())
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
    }
}
