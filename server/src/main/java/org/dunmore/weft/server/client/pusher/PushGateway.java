package org.dunmore.weft.server.client.pusher;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.OutboundHttp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Posts notifications to one gateway. Each has its own limit of requests, so that an unreachable one delays no other. */
final class PushGateway {
    private static final Logger LOG = LoggerFactory.getLogger(PushGateway.class);
    private static final int MAX_CONCURRENT_REQUESTS = 16;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final double WARNINGS_PER_SECOND = 1.0 / 60;

    enum Result {
        FINISHED,
        RETRY,
        REJECTED_KEY
    }

    private final ServerContext context;
    private final String url;
    private final TokenBucket warningBudget = new TokenBucket(WARNINGS_PER_SECOND, 1);

    /** Has at most one task for each pusher. */
    private final ArrayDeque<Runnable> waitingTasks = new ArrayDeque<>();

    private int requestCount;

    PushGateway(ServerContext context, String url) {
        this.context = context;
        this.url = url;
    }

    /** Runs {@code task}, which may call {@link #postRequest} once, when the gateway is below its limit. */
    void submitTask(Runnable task) {
        waitingTasks.add(task);
        runTasks();
    }

    /** Completes on the event loop. */
    CompletableFuture<PushGateway.Result> postRequest(ObjectNode body, String pushKey) {
        requestCount++;
        return CompletableFuture.completedFuture(JsonFields.serializeValue(body))
                .thenCompose(this::sendBytes)
                .handleAsync(
                        (response, failure) -> {
                            requestCount--;
                            context.eventLoop().execute(this::runTasks);
                            if (failure != null) {
                                logFailure(failure.toString());
                                return Result.RETRY;
                            }
                            return readResult(response, pushKey);
                        },
                        context.eventLoop());
    }

    private CompletableFuture<HttpResponse<byte[]>> sendBytes(byte[] body) {
        return OutboundHttp.sendRequest(
                HttpRequest.newBuilder(URI.create(url))
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                        .build(),
                TIMEOUT,
                context.eventLoop());
    }

    private PushGateway.Result readResult(HttpResponse<byte[]> response, String pushKey) {
        int status = response.statusCode();
        if (status / 100 != 2) {
            logFailure("status " + status);
            return status >= 500 || status == 408 || status == 429 ? Result.RETRY : Result.FINISHED;
        }
        ObjectNode body = Json.parseObject(response.body());
        return body != null
                        && body.path("rejected").valueStream().anyMatch(key -> pushKey.equals(key.stringValue(null)))
                ? Result.REJECTED_KEY
                : Result.FINISHED;
    }

    private void runTasks() {
        while (requestCount < MAX_CONCURRENT_REQUESTS && !waitingTasks.isEmpty()) {
            waitingTasks.remove().run();
        }
    }

    private void logFailure(String cause) {
        if (warningBudget.tryAcquire(context.time().getMonotonicMillis())) {
            LOG.warn("a request to the push gateway {} failed: {}", url, cause);
        }
    }
}
