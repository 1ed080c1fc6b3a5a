package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The mentions that become unread highlights only after their arrival. */
class DelayedMentionPushTest {
    private static final String NOTIFY_PATH = "/_matrix/push/v1/notify";

    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");
    private final BlockingQueue<String> pushedEventIds = new LinkedBlockingQueue<>();
    private HttpServer gateway;

    @BeforeEach
    void startGateway() throws IOException {
        gateway = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, NOTIFY_PATH, exchange -> {
                    pushedEventIds.add(Json.MAPPER
                            .readTree(exchange.getRequestBody().readAllBytes())
                            .at("/notification/event_id")
                            .asString());
                    byte[] response = "{}".getBytes(UTF_8);
                    exchange.sendResponseHeaders(200, response.length);
                    exchange.getResponseBody().write(response);
                    exchange.close();
                });
        gateway.start();
        server.pushGateways = List.of("http://127.0.0.1:" + gateway.getAddress().getPort());
        ApiFixture.runOnLoop(server::restartServer);
    }

    @AfterEach
    void stopGateway() {
        gateway.stop(0);
    }

    @Test
    void mentionBetweenAnInviteAndItsAcceptanceIsPushed() throws InterruptedException {
        setPusher();
        amal.post("/rooms/" + roomId + "/invite", "{'user_id':'@bo:a.test'}").assertOk();
        String eventId = sendMention(amal, "early");
        ApiFixture.awaitScheduledTasks(500);

        bo.joinRoom(roomId).assertOk();

        assertThat(listPushesUntilNextMention()).contains(eventId);
    }

    @Test
    void mentionThatAnUnsealShowsIsPushed() throws InterruptedException {
        User carol = server.registerUser("carol");
        carol.joinRoom(roomId).assertOk();
        bo.joinRoom(roomId).assertOk();
        setPusher();
        String sealPath = "/rooms/" + roomId + "/state/org.dunmore.weft.seal/user:@carol:a.test";
        amal.put(sealPath, "{'sealed':true}").assertOk();
        String eventId = sendMention(carol, "hidden");
        ApiFixture.awaitScheduledTasks(500);

        amal.put(sealPath, "{'sealed':false}").assertOk();

        assertThat(listPushesUntilNextMention()).contains(eventId);
    }

    @Test
    void unsealAfterARestartPushesTheMentionOnce() throws InterruptedException {
        User carol = server.registerUser("carol");
        carol.joinRoom(roomId).assertOk();
        bo.joinRoom(roomId).assertOk();
        setPusher();
        String sealPath = "/rooms/" + roomId + "/state/org.dunmore.weft.seal/user:@carol:a.test";
        amal.put(sealPath, "{'sealed':true}").assertOk();
        String eventId = sendMention(carol, "hidden");
        ApiFixture.awaitScheduledTasks(500);
        ApiFixture.runOnLoop(server::restartServer);

        amal.put(sealPath, "{'sealed':false}").assertOk();
        ApiFixture.awaitScheduledTasks(500);
        amal.put("/rooms/" + roomId + "/state/m.room.topic/", "{'topic':'x'}").assertOk();

        assertThat(listPushesUntilNextMention()).containsOnlyOnce(eventId);
    }

    /** Sends a further mention, and returns the IDs of the events that are pushed up to it. */
    private List<String> listPushesUntilNextMention() throws InterruptedException {
        ApiFixture.awaitScheduledTasks(500);
        String lastId = sendMention(amal, "last");
        List<String> eventIds = new ArrayList<>();
        while (!eventIds.contains(lastId)) {
            eventIds.add(requireNonNull(pushedEventIds.poll(30, TimeUnit.SECONDS), "no push within 30 s"));
        }
        return eventIds;
    }

    private void setPusher() {
        bo.post(
                        "/pushers/set",
                        "{'kind':'http','app_id':'app','pushkey':'key','app_display_name':'a','device_display_name':'d','lang':'en','data':{'url':'%s'}}"
                                .formatted(server.pushGateways.getFirst() + NOTIFY_PATH))
                .assertOk();
    }

    private String sendMention(User sender, String transactionId) {
        return sender.put(
                        "/rooms/" + roomId + "/send/m.room.message/" + transactionId,
                        "{'msgtype':'m.text','body':'x','m.mentions':{'user_ids':['@bo:a.test']}}")
                .getString("event_id");
    }
}
