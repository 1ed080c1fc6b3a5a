package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A public room of amal, and a gateway that records what is pushed to bo. */
abstract class PushGatewayFixture {
    private static final String NOTIFY_PATH = "/_matrix/push/v1/notify";

    final ApiFixture server = new ApiFixture("a.test");
    final User amal = server.registerUser("amal");
    final User bo = server.registerUser("bo");
    final String roomId = amal.createRoom("{'preset':'public_chat'}");
    final BlockingQueue<String> pushedEventIds = new LinkedBlockingQueue<>();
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

    void setPusher() {
        setPusher(bo);
    }

    void setPusher(User user) {
        user.post(
                        "/pushers/set",
                        "{'kind':'http','app_id':'app','pushkey':'key','app_display_name':'a','device_display_name':'d','lang':'en','data':{'url':'%s'}}"
                                .formatted(server.pushGateways.getFirst() + NOTIFY_PATH))
                .assertOk();
    }

    String sendMention(User sender, String transactionId) {
        return sender.put(
                        "/rooms/" + roomId + "/send/m.room.message/" + transactionId,
                        "{'msgtype':'m.text','body':'x','m.mentions':{'user_ids':['@bo:a.test']}}")
                .getString("event_id");
    }
}
