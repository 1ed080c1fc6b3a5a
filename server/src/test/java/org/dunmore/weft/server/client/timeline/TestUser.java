package org.dunmore.weft.server.client.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.http.BodyWriterTest;
import org.dunmore.weft.server.http.ContentCoding;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A user who authors events directly, and reads through the routes. JSON arguments use single quotes. */
record TestUser(TestServer server, String id) {
    static final RoomVersion DEFAULT_VERSION = RoomVersion.valueOf(System.getProperty("weft.room.version", "WEFT_2"));

    record Reply(int status, boolean compressed, JsonNode body) {
        static Reply fromResponse(Response response) {
            ByteWriter bytes = new ByteWriter().writeBytes(response.body());
            if (response.chunks() != null) {
                Stream.generate(response.chunks()::readChunk)
                        .takeWhile(Objects::nonNull)
                        .forEach(bytes::writeBytes);
            }
            try {
                return new Reply(
                        response.status(),
                        response.coding() != ContentCoding.IDENTITY,
                        Json.MAPPER.readTree(BodyWriterTest.decodeBody(response.coding(), bytes.toByteArray())));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        JsonNode assertOk() {
            assertThat(status).as("status of %s", body).isEqualTo(200);
            return body;
        }

        void assertError(int expectedStatus, String expectedCode) {
            assertThat(status + " " + body.path("errcode").stringValue(""))
                    .isEqualTo(expectedStatus + " " + expectedCode);
        }
    }

    static String encodeFilter(String filter) {
        return "&filter=" + URLEncoder.encode(filter.replace('\'', '"'), UTF_8);
    }

    /** Returns the {@code body} of each message among {@code events}; "" for one without content. */
    static List<String> listTexts(Iterable<JsonNode> events) {
        List<String> texts = new ArrayList<>();
        for (JsonNode event : events) {
            if (event.get("type").stringValue().equals(EventTypes.MESSAGE)) {
                texts.add(event.get("content").path("body").stringValue(""));
            }
        }
        return texts;
    }

    static List<String> listIds(Iterable<JsonNode> events) {
        List<String> ids = new ArrayList<>();
        events.forEach(event -> ids.add(event.get("event_id").stringValue()));
        return ids;
    }

    /** Creates a public room, and joins it and {@code members}, whose servers then all hold it. */
    RoomId createRoom(TestUser... members) {
        return createRoom(DEFAULT_VERSION, members);
    }

    RoomId createRoom(RoomVersion version, TestUser... members) {
        RoomId roomId = server.rooms
                .createRoom(id, TestServer.toJson("{'room_version':'" + version.getIdentifier() + "'}"))
                .getId();
        joinRoom(roomId);
        setState(roomId, EventTypes.POWER_LEVELS, "", "{}");
        setState(roomId, EventTypes.JOIN_RULES, "", "{'join_rule':'public'}");
        for (TestUser member : members) {
            member.server.pullFrom(server, roomId);
            member.joinRoom(roomId);
            server.pullFrom(member.server, roomId);
        }
        for (TestUser member : members) {
            member.server.pullFrom(server, roomId);
        }
        return roomId;
    }

    EventId sendEvent(RoomId roomId, String type, String stateKey, byte[] content) {
        return server.rooms
                .authorEvent(server.getRoom(roomId), new EventBody(id, type, stateKey, content))
                .getId();
    }

    EventId sendText(RoomId roomId, String text) {
        return sendEvent(roomId, EventTypes.MESSAGE, null, TestServer.toJson("{'body':'" + text + "'}"));
    }

    List<String> sendTexts(RoomId roomId, String prefix, int count) {
        List<String> texts =
                IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
        texts.forEach(text -> sendText(roomId, text));
        return texts;
    }

    EventId setState(RoomId roomId, String type, String stateKey, String content) {
        return sendEvent(roomId, type, stateKey, TestServer.toJson(content));
    }

    EventId setMembership(RoomId roomId, TestUser target, String membership) {
        return setState(roomId, EventTypes.MEMBER, target.id, "{'membership':'" + membership + "'}");
    }

    EventId joinRoom(RoomId roomId) {
        return setMembership(roomId, this, "join");
    }

    void setLevel(RoomId roomId, TestUser target, int level) {
        setState(roomId, EventTypes.POWER_LEVELS, "", "{'users':{'" + target.id + "':" + level + "}}");
    }

    void setSeal(RoomId roomId, String stateKey, boolean sealed) {
        setState(roomId, EventTypes.SEAL, stateKey, "{'sealed':" + sealed + "}");
    }

    EventId redactEvent(RoomId roomId, EventId targetId) {
        return sendEvent(roomId, EventTypes.REDACTION, null, TestServer.toJson("{'redacts':'" + targetId + "'}"));
    }

    CompletableFuture<Reply> startRequest(String path) {
        return startRequest(HttpMethod.GET, path, "");
    }

    CompletableFuture<Reply> startRequest(HttpMethod method, String path, String body) {
        String version = path.matches("/rooms/[^/]+/(relations|threads).*") ? "v1" : "v3";
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, "/_matrix/client/" + version + path);
        head.headers().add("authorization", "Bearer " + id).add("accept-encoding", server.acceptEncoding);
        CompletableFuture<Response> response = new CompletableFuture<>();
        server.router.routeRequest(
                new Request(head, body.getBytes(UTF_8), InetAddress.getLoopbackAddress()), response::complete);
        CompletableFuture<Reply> reply = response.thenApply(Reply::fromResponse);
        server.runTasks();
        return reply;
    }

    Reply get(String path) {
        CompletableFuture<Reply> reply = startRequest(path);
        assertThat(reply).isDone();
        return reply.join();
    }

    Reply get(RoomId roomId, String path) {
        return get("/rooms/" + roomId + path);
    }

    JsonNode getEvent(RoomId roomId, EventId eventId) {
        return get(roomId, "/event/" + eventId).assertOk();
    }

    /** Follows {@code end} tokens from {@code from}, which may be empty, and returns the events as they were read. */
    List<JsonNode> readPages(RoomId roomId, String from, String query) {
        List<JsonNode> events = new ArrayList<>();
        String token = from;
        while (token != null) {
            JsonNode page = get(roomId, "/messages?from=" + token + "&" + query).assertOk();
            page.get("chunk").forEach(events::add);
            token = page.path("end").stringValue(null);
        }
        return events;
    }

    /** Returns the whole history without {@code unsigned.arrival_index}, which is all that may differ among servers. */
    List<JsonNode> readHistory(RoomId roomId) {
        List<JsonNode> events = readPages(roomId, "", "dir=f&limit=100");
        events.forEach(event -> ((ObjectNode) event.get("unsigned")).remove("org.dunmore.weft.arrival_index"));
        return events;
    }

    List<String> readTexts(RoomId roomId) {
        return listTexts(readHistory(roomId));
    }
}
