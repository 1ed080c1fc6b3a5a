package org.dunmore.weft.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import org.dunmore.weft.lab.cluster.ServerEndpoint;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Blocking calls to the admin API. It streams responses, because an export can exceed the heap. */
final class AdminClient implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** Returns nothing if the server holds no event of the room. */
    Optional<JsonNode> findSummary(ServerEndpoint server, String roomId) throws IOException, InterruptedException {
        try (InputStream body = openResponse(server, createRequest(server, getRoomPath(roomId)))) {
            return Optional.of(JsonMapper.shared().readTree(body));
        } catch (FileNotFoundException _) {
            return Optional.empty();
        }
    }

    InputStream openExport(ServerEndpoint server, String roomId) throws IOException, InterruptedException {
        return openResponse(server, createRequest(server, getRoomPath(roomId) + "/export"));
    }

    /** Resets the password of the account, or creates the account if the server has none. */
    void setPassword(ServerEndpoint server, String username, String password) throws IOException, InterruptedException {
        HttpRequest.BodyPublisher body = HttpRequest.BodyPublishers.ofString(MatrixClient.createObject()
                .put("username", username)
                .put("password", password)
                .toString());
        HttpRequest reset =
                createRequest(server, "/users/reset_password").POST(body).build();
        HttpResponse<String> response = client.send(reset, HttpResponse.BodyHandlers.ofString());
        // An unknown account gets 404, or 503 while a replica may still return it.
        if (response.statusCode() == 404 || response.statusCode() == 503) {
            openResponse(server, createRequest(server, "/users").POST(body)).close();
            // The reset confirms the owner, so that the account is not locked when the lost one returns.
            openResponse(server, createRequest(server, "/users/reset_password").POST(body))
                    .close();
        } else if (response.statusCode() != 200) {
            throw createStatusError(server, reset, response.statusCode(), response.body());
        }
    }

    private static String getRoomPath(String roomId) {
        return "/rooms/" + MatrixClient.encodeSegment(roomId);
    }

    private static HttpRequest.Builder createRequest(ServerEndpoint server, String path) {
        return HttpRequest.newBuilder(server.adminUrl().resolve("/_weft/admin/v1" + path))
                .header("Authorization", "Bearer " + server.adminToken())
                .timeout(TIMEOUT);
    }

    private InputStream openResponse(ServerEndpoint server, HttpRequest.Builder builder)
            throws IOException, InterruptedException {
        HttpRequest request = builder.build();
        HttpResponse<InputStream> response = client.send(request, HttpResponse.BodyHandlers.ofInputStream());
        if (response.statusCode() == 200) {
            return response.body();
        }
        try (InputStream body = response.body()) {
            throw createStatusError(server, request, response.statusCode(), new String(body.readAllBytes(), UTF_8));
        }
    }

    private static IOException createStatusError(ServerEndpoint server, HttpRequest request, int status, String body) {
        String message = "server %d answered %s with status %d: %s".formatted(server.index(), request, status, body);
        return status == 404 ? new FileNotFoundException(message) : new IOException(message);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
