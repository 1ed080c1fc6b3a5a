package org.dunmore.weft.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dunmore.weft.lab.load.RunClock;

/**
 * Host 0's HTTP service for the runners of a multi-host run. It takes barrier values and tells the time.
 * It never tells a runner what to do.
 */
final class HostCoordinator implements AutoCloseable {
    /** A runner asks for the time every second, so one that is silent for this long has ended. */
    private static final long SILENCE_TIMEOUT_MICROS = 60_000_000;

    private static final int MAX_VALUE_BYTES = 64 << 20;
    private static final Pattern PATH = Pattern.compile("/(\\d{1,4})/(clock|gather|abort)");

    private final int hostCount;
    private final RunClock clock;
    private final HttpServer server;
    private final Map<Integer, Long> lastContactMicros = new HashMap<>();
    private final Map<Integer, String> values = new TreeMap<>();
    private CompletableFuture<byte[]> barrier = new CompletableFuture<>();

    HostCoordinator(InetSocketAddress address, int hostCount, RunClock clock) throws IOException {
        this.hostCount = hostCount;
        this.clock = clock;
        // Otherwise Nagle's algorithm holds each response body until the headers are acknowledged.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", String.valueOf(4 * hostCount));
        server = HttpServer.create(address, 2 * hostCount, "/", this::handleRequest);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        int status = 200;
        byte[] response;
        try {
            response = createResponse(exchange);
        } catch (CompletionException | IllegalArgumentException exception) {
            status = 409;
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            response = String.valueOf(cause.getMessage()).getBytes(UTF_8);
        }
        try (exchange) {
            exchange.sendResponseHeaders(status, response.length);
            exchange.getResponseBody().write(response);
        }
    }

    private byte[] createResponse(HttpExchange exchange) throws IOException {
        Matcher path = PATH.matcher(exchange.getRequestURI().getPath());
        if (!path.matches() || Integer.parseInt(path.group(1)) >= hostCount) {
            throw new IllegalArgumentException(
                    "path " + exchange.getRequestURI() + " is not part of a run on " + hostCount + " hosts");
        }
        int host = Integer.parseInt(path.group(1));
        String body = new String(exchange.getRequestBody().readNBytes(MAX_VALUE_BYTES), UTF_8);
        switch (path.group(2)) {
            case "gather" -> {
                return addValue(host, body).join();
            }
            case "abort" -> abortRun("host " + host + " failed: " + body);
            default -> recordContact(host);
        }
        return Long.toString(clock.getMicros()).getBytes(UTF_8);
    }

    /**
     * Returns the JSON array of all hosts' values, which completes when the last host has added its own. It is
     * compressed, because every host receives it while a heal is measured.
     */
    private synchronized CompletableFuture<byte[]> addValue(int host, String json) {
        CompletableFuture<byte[]> result = barrier;
        if (values.put(host, json) != null) {
            abortRun("two runners have --host-index " + host);
        }
        if (values.size() == hostCount
                && result.complete(Zstd.compress(("[" + String.join(",", values.values()) + "]").getBytes(UTF_8)))) {
            values.clear();
            barrier = new CompletableFuture<>();
        }
        return result;
    }

    private synchronized void recordContact(int host) {
        long nowMicros = clock.getMicros();
        lastContactMicros.put(host, nowMicros);
        lastContactMicros.forEach((other, micros) -> {
            if (nowMicros - micros > SILENCE_TIMEOUT_MICROS) {
                abortRun("host " + other + " has been silent for " + TimeUnit.MICROSECONDS.toSeconds(nowMicros - micros)
                        + " s");
            }
        });
    }

    /** Fails the current barrier and every later one. */
    private synchronized void abortRun(String reason) {
        barrier.completeExceptionally(new IllegalStateException(reason));
    }

    @Override
    public void close() {
        server.stop(2);
    }
}
