package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.Test;

/** Limits on requests that write many events or that wait. */
class UserLimitsTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");

    @Test
    void newRoomsAndNameChangesAreChargedForEachEvent() {
        server.restartServer(ServerConfig.Registration.OPEN, true);
        String largeRoom = IntStream.range(0, 100)
                .mapToObj(index -> "{'type':'a','state_key':'" + index + "','content':{}}")
                .collect(Collectors.joining(",", "{'initial_state':[", "]}"));
        for (int count = 0; count < 29; count++) {
            amal.createRoom(largeRoom);
        }
        List<Reply> replies = IntStream.range(0, 20)
                .mapToObj(index -> changeName("name" + index).join())
                .toList();
        assertThat(replies.stream().filter(reply -> reply.status() == 200).count())
                .isBetween(8L, 12L);
        replies.getLast().assertError(429, "M_LIMIT_EXCEEDED");
        amal.post("/createRoom", largeRoom).assertError(429, "M_LIMIT_EXCEEDED");
        amal.createRoom("{}");
        amal.sendText(roomId, "unaffected").assertOk();

        server.nowMillis += replies.getLast().body().get("retry_after_ms").longValue();
        changeName("last").join().assertOk();
    }

    @Test
    void concurrentNameChangesWriteOnlyTheLatestName() {
        int previousLength = server.getRoom(roomId).getLength();
        server.gateway.sendReadiness = new CompletableFuture<>();
        List<CompletableFuture<Reply>> replies =
                Stream.of("a", "b", "c").map(this::changeName).toList();
        ApiFixture.runOnLoop(() -> server.gateway.sendReadiness.complete(null));
        replies.forEach(reply -> reply.join().assertOk());
        assertThat(server.getRoom(roomId).getLength()).isEqualTo(previousLength + 1);
        assertThat(server.getStateContent(roomId, "m.room.member", amal.id)).contains("'displayname':'c'");
    }

    @Test
    void waitingRequestsAreLimitedForEachUser() {
        server.restartServer(ServerConfig.Registration.OPEN, true);
        server.gateway.joinOutcome = new CompletableFuture<>();
        String path = "/join/" + roomId;
        List<CompletableFuture<Reply>> joins = IntStream.rangeClosed(0, 32)
                .mapToObj(index -> (index < 32 ? bo : amal).startRequest("POST", path, "{}"))
                .toList();
        bo.post(path, "{}").assertError(429, "M_LIMIT_EXCEEDED");
        ApiFixture.runOnLoop(() -> server.gateway.joinOutcome.complete(null));
        joins.forEach(join -> join.join().assertOk());
        bo.post(path, "{}").assertOk();
    }

    @Test
    void joinsThatWaitForOneServerRefuseNoOtherJoin() {
        server.restartServer(ServerConfig.Registration.OPEN, true);
        ApiFixture remoteServer = new ApiFixture("b.test");
        String remoteId = remoteServer.registerUser("remote").createRoom("{'preset':'public_chat'}");
        CompletableFuture<Void> history = new CompletableFuture<>();
        server.gateway.historyFetcher =
                id -> id.toString().equals(remoteId) ? history : CompletableFuture.completedFuture(null);
        IntStream.range(0, 32).forEach(_ -> {
            var _ = bo.startRequest("POST", "/join/" + remoteId + "?via=dead.test", "{}");
        });

        bo.post("/join/" + remoteId + "?via=dead.test", "{}").assertError(429, "M_LIMIT_EXCEEDED");
        bo.post("/join/" + roomId + "?via=dead.test", "{}").assertOk();
        CompletableFuture<Reply> otherJoin = bo.startRequest("POST", "/join/" + remoteId + "?via=b.test", "{}");
        server.pullFrom(remoteServer, remoteId);
        ApiFixture.runOnLoop(() -> history.complete(null));
        otherJoin.join().assertOk();
    }

    @Test
    void queriesThatWaitForOneServerRefuseNoOtherQuery() {
        server.restartServer(ServerConfig.Registration.OPEN, true);
        ApiFixture remoteServer = new ApiFixture("b.test");
        User remoteUser = remoteServer.registerUser("remote");
        server.gateway.reachablePeers.put("b.test", remoteServer.gateway);
        server.gateway.silentPeerNames.add("dead.test");
        IntStream.range(0, 600).forEach(index -> {
            var _ = bo.startRequest("GET", "/profile/@user" + index + ":dead.test", "");
        });

        bo.get("/profile/" + amal.id).assertOk();
        bo.get("/profile/" + remoteUser.id).assertOk();
    }

    private CompletableFuture<Reply> changeName(String name) {
        return amal.startRequest("PUT", "/profile/" + amal.id + "/displayname", "{'displayname':'" + name + "'}");
    }
}
