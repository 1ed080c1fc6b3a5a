package org.dunmore.weft.lab.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import java.net.URLEncoder;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.RoomVersion;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * One user's asynchronous view of the Matrix client API. Responses that can be large are returned as JSON bytes, for
 * the caller to parse as a stream.
 */
public record MatrixClient(HttpEndpoint endpoint, String userId, String accessToken) {
    private static final String PREFIX = "/_matrix/client/v3";
    private static final byte[] NO_BODY = {};

    /** Registers {@code username} with {@code m.login.dummy}. Lab servers accept a null {@code password}. */
    public static CompletableFuture<MatrixClient> registerUser(
            HttpEndpoint endpoint, String username, @Nullable String password) {
        ObjectNode body = createObject().put("username", username);
        body.putObject("auth").put("type", "m.login.dummy");
        if (password != null) {
            body.put("password", password);
        }
        return requestLogin(endpoint, "/register", body);
    }

    public static CompletableFuture<MatrixClient> logInUser(HttpEndpoint endpoint, String username, String password) {
        ObjectNode body = createObject().put("type", "m.login.password").put("password", password);
        body.putObject("identifier").put("type", "m.id.user").put("user", username);
        return requestLogin(endpoint, "/login", body);
    }

    private static CompletableFuture<MatrixClient> requestLogin(HttpEndpoint endpoint, String path, JsonNode body) {
        return endpoint.sendRequest(HttpMethod.POST, PREFIX + path, null, encodeJson(body))
                .thenApply(JsonMapper.shared()::readTree)
                .thenApply(response -> new MatrixClient(
                        endpoint,
                        response.required("user_id").asString(),
                        response.required("access_token").asString()));
    }

    public static ObjectNode createObject() {
        return JsonMapper.shared().createObjectNode();
    }

    public static ObjectNode createTextContent(String body) {
        return createObject().put("msgtype", "m.text").put("body", body);
    }

    /** Returns the same login on another connection pool. */
    public MatrixClient withEndpoint(HttpEndpoint other) {
        return new MatrixClient(other, userId, accessToken);
    }

    /** Returns whether the server knows the access token. It fails with status 503 while the login may still return. */
    public CompletableFuture<Boolean> checkLogin() {
        return getBytes("/account/whoami")
                .thenApply(_ -> true)
                .exceptionallyCompose(failure -> HttpStatusException.getStatus(failure) == 401
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Creates a public room with shared history and returns its ID. A null {@code version} selects the default. */
    public CompletableFuture<String> createRoom(String name, @Nullable RoomVersion version) {
        ObjectNode body = createObject().put("name", name).put("preset", "public_chat");
        if (version != null) {
            body.put("room_version", version.getIdentifier());
        }
        return requestField(HttpMethod.POST, "/createRoom", body, "room_id");
    }

    /** Joins through the server named {@code via} and returns the room's ID. */
    public CompletableFuture<String> joinRoom(String roomId, String via) {
        String path = "/join/" + encodeSegment(roomId) + "?via=" + encodeSegment(via);
        return requestField(HttpMethod.POST, path, createObject(), "room_id");
    }

    /** Sends an {@code m.room.message} and returns its event ID. */
    public CompletableFuture<String> sendMessage(String roomId, String transactionId, JsonNode content) {
        return sendEvent(roomId, "m.room.message", transactionId, content);
    }

    /** Sends an event without a state key and returns its ID. */
    public CompletableFuture<String> sendEvent(String roomId, String type, String transactionId, JsonNode content) {
        String path = getRoomPath(roomId) + "/send/" + type + "/" + encodeSegment(transactionId);
        return requestField(HttpMethod.PUT, path, content, "event_id");
    }

    /** Sends a state event and returns its event ID. */
    public CompletableFuture<String> sendState(String roomId, String type, String stateKey, JsonNode content) {
        return requestField(HttpMethod.PUT, getStatePath(roomId, type, stateKey), content, "event_id");
    }

    public CompletableFuture<JsonNode> getStateContent(String roomId, String type, String stateKey) {
        return getBytes(getStatePath(roomId, type, stateKey)).thenApply(JsonMapper.shared()::readTree);
    }

    public CompletableFuture<byte[]> getRoomState(String roomId) {
        return getBytes(getRoomPath(roomId) + "/state");
    }

    /** Fails with status 404 if the server does not serve {@code eventId} to this user. */
    public CompletableFuture<byte[]> getEvent(String roomId, String eventId) {
        return getBytes(getRoomPath(roomId) + "/event/" + encodeSegment(eventId));
    }

    /** Returns a page of history, newest event first. A null {@code from} starts at the end of the room. */
    public CompletableFuture<byte[]> getEarlierMessages(String roomId, @Nullable String from, int limit) {
        return getBytes(getRoomPath(roomId) + "/messages?dir=b&limit=" + limit
                + (from == null ? "" : "&from=" + encodeSegment(from)));
    }

    /** Long-polls {@code /sync}. A null {@code since} requests an initial sync, and an empty {@code filter} all events. */
    public <T> CompletableFuture<T> syncEvents(
            @Nullable String since, String filter, int timeoutMillis, HttpEndpoint.BodyReader<T> reader) {
        String query = "?filter=" + encodeSegment(filter)
                + (since == null ? "" : "&timeout=" + timeoutMillis + "&since=" + encodeSegment(since));
        return endpoint.sendRequest(HttpMethod.GET, PREFIX + "/sync" + query, accessToken, NO_BODY, reader);
    }

    /** Adds a push rule that notifies the user of each message with {@code keyword}. */
    public CompletableFuture<byte[]> addKeyword(String keyword) {
        ObjectNode rule = createObject().put("pattern", keyword);
        rule.putArray("actions").add("notify").addObject().put("set_tweak", "highlight");
        return endpoint.sendRequest(
                HttpMethod.PUT, PREFIX + "/pushrules/global/content/keyword", accessToken, encodeJson(rule));
    }

    /** Uploads {@code content} and returns its {@code mxc} URI. */
    public CompletableFuture<String> uploadFile(byte[] content) {
        return endpoint.sendRequest(HttpMethod.POST, "/_matrix/media/v3/upload", accessToken, content)
                .thenApply(response -> readField(response, "content_uri"));
    }

    /** Fails with status 504 if the file has not reached the server after {@code timeoutMillis}. */
    public CompletableFuture<byte[]> downloadFile(String uri, int timeoutMillis) {
        String path = uri.replace("mxc://", "/_matrix/client/v1/media/download/") + "?timeout_ms=" + timeoutMillis;
        return endpoint.sendRequest(HttpMethod.GET, path, accessToken, NO_BODY);
    }

    public static String encodeSegment(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    private CompletableFuture<byte[]> getBytes(String path) {
        return endpoint.sendRequest(HttpMethod.GET, PREFIX + path, accessToken, NO_BODY);
    }

    private CompletableFuture<String> requestField(HttpMethod method, String path, JsonNode body, String field) {
        return endpoint.sendRequest(method, PREFIX + path, accessToken, encodeJson(body))
                .thenApply(response -> readField(response, field));
    }

    private static String readField(byte[] response, String field) {
        return JsonMapper.shared().readTree(response).required(field).asString();
    }

    private static byte[] encodeJson(JsonNode body) {
        return JsonMapper.shared().writeValueAsBytes(body);
    }

    private static String getRoomPath(String roomId) {
        return "/rooms/" + encodeSegment(roomId);
    }

    private static String getStatePath(String roomId, String type, String stateKey) {
        return getRoomPath(roomId) + "/state/" + encodeSegment(type) + "/" + encodeSegment(stateKey);
    }
}
