package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RemoteFailureException;

/** A {@link FakeFederation} whose servers also answer each other's queries, and serve a private room only to its invitees. */
final class QueryFederation {
    final FakeFederation events = new FakeFederation();
    private final Map<String, ApiFixture> serversByName = new LinkedHashMap<>();

    QueryFederation(String... serverNames) {
        for (String name : serverNames) {
            ApiFixture server = events.addServer(name);
            var fetcher = server.gateway.historyFetcher;
            server.gateway.historyFetcher = roomId -> mayRead(name, roomId)
                    ? fetcher.apply(roomId)
                    : CompletableFuture.failedFuture(
                            new RemoteFailureException(RemoteFailureException.Reason.FORBIDDEN, "no invite"));
            serversByName.put(name, server);
        }
        healSplit();
    }

    ApiFixture getServer(String name) {
        return serversByName.get(name);
    }

    ApiFixture.User registerUser(String serverName, String localpart) {
        return getServer(serverName).registerUser(localpart);
    }

    void splitOff(String serverName) {
        events.splitOff(getServer(serverName));
        ApiFixture.runOnLoop(() -> {
            getServer(serverName).gateway.reachablePeers.clear();
            serversByName.values().forEach(server -> server.gateway.reachablePeers.remove(serverName));
        });
    }

    void healSplit() {
        ApiFixture.runOnLoop(() -> serversByName
                .keySet()
                .forEach(origin -> serversByName.forEach((name, peer) -> {
                    FakeGateway connection = new FakeGateway();
                    connection.queryHandler = (_, request) -> peer.gateway.queryHandler.apply(origin, request);
                    getServer(origin).gateway.reachablePeers.put(name, connection);
                })));
        events.healSplit();
    }

    /** {@code query} may use single quotes. */
    String sendQuery(String origin, String destination, String query) {
        return new String(
                ApiFixture.submitToLoop(() -> getServer(origin)
                                .gateway
                                .sendQuery(destination, query.replace('\'', '"').getBytes(UTF_8)))
                        .join(),
                UTF_8);
    }

    private boolean mayRead(String serverName, RoomId roomId) {
        return serversByName.values().stream().anyMatch(server -> {
            Room room = server.rooms.findRoom(roomId);
            return room != null
                    && (room.getCurrentState().getJoinRule().equals("public")
                            || !room.getCurrentState()
                                    .listEvents(event -> (event.getMembership() == Membership.INVITE
                                                    || event.getMembership() == Membership.JOIN)
                                            && Identifiers.isUserOfServer(event.getStateKey(), serverName))
                                    .isEmpty());
        });
    }
}
