package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.admin.AdminApi;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Blocking JSON requests to a server on this machine. Failures are {@link ConfigException}s. */
record JsonClient(String baseUrl, String token) {
    private static final int TIMEOUT_MILLIS = 120_000;
    private static final int POLL_INTERVAL_MILLIS = 500;

    static JsonClient forAdminApi(ServerConfig config) {
        return forAddress(
                config.admin().listen(), AdminApi.PATH_PREFIX, config.admin().readToken());
    }

    static JsonClient forSynapseApi(ServerConfig config) {
        return forAddress(
                config.admin().listen(), AdminApi.SYNAPSE_PREFIX, config.admin().readToken());
    }

    static JsonClient forAddress(InetSocketAddress listen, String pathPrefix, String token) {
        InetSocketAddress target = listen.getAddress().isAnyLocalAddress()
                ? new InetSocketAddress(InetAddress.getLoopbackAddress(), listen.getPort())
                : listen;
        return new JsonClient("http://" + HostAndPort.format(target) + pathPrefix, token);
    }

    JsonNode get(String path) {
        return sendRequest("GET", path, null);
    }

    JsonNode post(String path, Map<String, ?> body) {
        return sendRequest("POST", path, body);
    }

    /** For a request whose duration grows with the stored data. */
    JsonNode postWithoutTimeout(String path) {
        return postWithoutTimeout(path, Map.of());
    }

    JsonNode postWithoutTimeout(String path, Map<String, ?> body) {
        return sendRequest("POST", path, body, 0);
    }

    /** Returns whether a response for {@code path} has passed {@code condition} within {@code timeoutSeconds}. */
    boolean pollUntil(String path, Predicate<JsonNode> condition, int timeoutSeconds) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        while (!condition.test(get(path))) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        return true;
    }

    /** Passes each line of a streamed response to {@code consumer}. Throws {@link IOException} if the stream breaks off. */
    void readLines(String path, Consumer<String> consumer) throws IOException {
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(openStream(path), UTF_8))) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                consumer.accept(line);
            }
        }
    }

    JsonNode sendRequest(String method, String path, @Nullable Map<String, ?> body) {
        return sendRequest(method, path, body, TIMEOUT_MILLIS);
    }

    JsonNode postBytes(String path, byte[] body) {
        try {
            return readResponse(openRequest("POST", path, "application/octet-stream", body, 0));
        } catch (IOException e) {
            throw createConnectionError(e);
        }
    }

    /** Returns the body of a response that is not JSON. */
    InputStream openStream(String path) {
        try {
            HttpURLConnection connection = openRequest("GET", path, "", null, TIMEOUT_MILLIS);
            if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
                readResponse(connection);
            }
            return connection.getInputStream();
        } catch (IOException e) {
            throw createConnectionError(e);
        }
    }

    private JsonNode sendRequest(String method, String path, @Nullable Map<String, ?> body, int readTimeoutMillis) {
        try {
            byte[] bytes = body == null ? null : Json.MAPPER.writeValueAsBytes(body);
            return readResponse(openRequest(method, path, "application/json", bytes, readTimeoutMillis));
        } catch (IOException e) {
            throw createConnectionError(e);
        }
    }

    private HttpURLConnection openRequest(
            String method, String path, String contentType, byte @Nullable [] body, int readTimeoutMillis)
            throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(baseUrl + path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(readTimeoutMillis);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestMethod(method);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        if (body != null) {
            connection.setDoOutput(true);
            connection.setRequestProperty("Content-Type", contentType);
            connection.getOutputStream().write(body);
        }
        return connection;
    }

    private ConfigException createConnectionError(IOException cause) {
        return new ConfigException(
                "no answer from " + baseUrl + " (" + cause.getMessage() + "); is the server running?", cause);
    }

    private static JsonNode readResponse(HttpURLConnection connection) throws IOException {
        int status = connection.getResponseCode();
        try (InputStream stream = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            JsonNode response = stream == null ? null : Json.parseObject(stream.readAllBytes());
            if (response == null) {
                throw new IOException("status " + status + " without a JSON object");
            }
            if (status != HttpURLConnection.HTTP_OK) {
                throw new ConfigException(response.path("error").asString("status " + status));
            }
            return response;
        }
    }
}
