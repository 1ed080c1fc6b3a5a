package org.dunmore.weft.lab.demo;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.dunmore.weft.lab.cluster.ServerEndpoint;
import org.dunmore.weft.lab.matrix.HttpEndpoint;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The demo's account on one server. */
record DemoUser(ServerEndpoint server, MatrixClient client, HttpEndpoint adminEndpoint, String password) {
    private static final int PAGE_SIZE = 1000;
    private static final int PASSWORD_BYTES = 6;

    static DemoUser registerUser(EventLoopGroup eventLoops, ServerEndpoint server, String username) {
        byte[] passwordBytes = new byte[PASSWORD_BYTES];
        new SecureRandom().nextBytes(passwordBytes);
        String password = HexFormat.of().formatHex(passwordBytes);
        HttpEndpoint endpoint = new HttpEndpoint(eventLoops, server.clientUrl(), 2);
        return new DemoUser(
                server,
                MatrixClient.registerUser(endpoint, username, password).join(),
                new HttpEndpoint(eventLoops, server.adminUrl(), 1),
                password);
    }

    int fetchEventCount(String roomId) {
        String path = "/_weft/admin/v1/rooms/" + MatrixClient.encodeSegment(roomId);
        byte[] response = adminEndpoint
                .sendRequest(HttpMethod.GET, path, server.adminToken(), new byte[0])
                .join();
        return JsonMapper.shared().readTree(response).required("event_count").asInt();
    }

    /** Returns the ID of every event that {@code /messages} serves, newest first. */
    List<String> fetchHistory(String roomId) {
        List<String> eventIds = new ArrayList<>();
        String token = null;
        do {
            JsonNode page = JsonMapper.shared()
                    .readTree(
                            client.getEarlierMessages(roomId, token, PAGE_SIZE).join());
            page.required("chunk")
                    .forEach(event -> eventIds.add(event.required("event_id").asString()));
            token = page.has("end") ? page.required("end").asString() : null;
        } while (token != null);
        return eventIds;
    }
}
