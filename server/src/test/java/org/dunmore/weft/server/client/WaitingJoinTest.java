package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins that wait for a room's history, and whose clients may have given up. */
@Tag("slow")
class WaitingJoinTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");

    @BeforeEach
    void delayJoins() {
        server.gateway.joinOutcome = new CompletableFuture<>();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declineEndsAnEarlierJoin(boolean isRemoteInvite) {
        amal.changeMembership(roomId, "invite", bo.id).assertOk();
        Room room = server.getRoom(roomId);
        StoredEvent invite = room.getEvent(room.getLength() - 1);
        if (isRemoteInvite) {
            server.gateway.addInvite(bo.id, room.getId(), invite.getId(), invite.getBody());
        }
        List<CompletableFuture<Reply>> joins = List.of(
                bo.startRequest("POST", "/join/" + roomId, "{}"),
                bo.startRequest("PUT", "/rooms/" + roomId + "/state/m.room.member/" + bo.id, "{'membership':'join'}"));
        bo.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        bo.get("/_weft/client/v1/joins").assertBody("{'joins':[]}");

        ApiFixture.runOnLoop(() -> server.gateway.joinOutcome.complete(null));

        joins.forEach(join -> join.join().assertError(403, "M_FORBIDDEN"));
        assertThat(server.gateway.getInvites(bo.id)).isEmpty();
        // A signed decline changes no state.
        assertThat(room.getCurrentState().getMembership(bo.id))
                .isEqualTo(isRemoteInvite ? Membership.INVITE : Membership.LEAVE);
        bo.joinRoom(roomId).assertOk();
    }

    @Test
    void joinAfterALeaveSucceedsBesideAnEarlierOne() {
        CompletableFuture<Reply> earlierJoin = bo.startRequest("POST", "/join/" + roomId, "{}");
        amal.changeMembership(roomId, "invite", bo.id).assertOk();
        bo.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        CompletableFuture<Reply> laterJoin = bo.startRequest("POST", "/join/" + roomId, "{}");

        ApiFixture.runOnLoop(() -> server.gateway.joinOutcome.complete(null));

        earlierJoin.join().assertError(403, "M_FORBIDDEN");
        laterJoin.join().assertOk();
    }

    /** The fixture has no request pool, which is also the case after a disconnect. */
    @Test
    void bodiesOfWaitingJoinsAreLimitedForEachUser() {
        String body = "{'third_party_signed':'" + "x".repeat(250_000) + "'}";
        List<CompletableFuture<Reply>> joins = IntStream.range(0, 100)
                .mapToObj(_ -> bo.startRequest("POST", "/join/" + roomId, body))
                .toList();
        assertThat(joins.getLast()).succeedsWithin(Duration.ofSeconds(30));
        joins.getLast().join().assertError(429, "M_LIMIT_EXCEEDED");
        assertThat(joins).filteredOn(join -> !join.isDone()).hasSize((16 << 20) / body.length());
        amal.post("/createRoom", body).assertOk();

        ApiFixture.runOnLoop(() -> server.gateway.joinOutcome.complete(null));

        bo.post("/join/" + roomId, body).assertOk();
    }

    @Test
    void waitingJoinsOfTwoUsersLeaveCapacityForAThirdUsersJoin() {
        startJoinsUntilRefused(bo, 128 << 10);
        startJoinsUntilRefused(server.registerUser("cy"), 128 << 10);

        CompletableFuture<Reply> join =
                server.registerUser("di").startRequest("POST", "/join/" + roomId, createPaddedBody(3000));
        ApiFixture.runOnLoop(() -> server.gateway.joinOutcome.complete(null));

        join.join().assertOk();
    }

    @Test
    void waitingJoinsOfManyUsersBlockNoLongMessage() {
        for (int bodyBytes = 128 << 10; bodyBytes > 2 << 10; bodyBytes /= 2) {
            for (int index = 0; index < (bodyBytes == 128 << 10 ? 8 : 2); index++) {
                startJoinsUntilRefused(server.registerUser("u" + bodyBytes + "." + index), bodyBytes);
            }
        }

        amal.startRequest("PUT", "/rooms/" + roomId + "/send/m.room.message/1", createPaddedBody(30_000))
                .join()
                .assertOk();
    }

    @Test
    void waitingJoinsOfManyUsersBlockNoJoinWithALongReason() {
        for (int index = 0; index < 14; index++) {
            startJoinsUntilRefused(server.registerUser("u" + index), Math.clamp((8 << 20) >> index, 2100, 128 << 10));
        }

        CompletableFuture<Reply> join =
                bo.startRequest("POST", "/join/" + roomId, "{'reason':'" + "x".repeat(3000) + "'}");
        ApiFixture.runOnLoop(() -> server.gateway.joinOutcome.complete(null));

        join.join().assertOk();
    }

    @Test
    void largestHolderLosesItsNewestJoinsWhenTheCapacityIsFull() {
        String body = createPaddedBody(128 << 10);
        List<CompletableFuture<Reply>> joins = IntStream.range(0, 128)
                .mapToObj(_ -> bo.startRequest("POST", "/join/" + roomId, body))
                .toList();
        for (int index = 0; index < 3; index++) {
            startJoinsUntilRefused(server.registerUser("u" + index), 128 << 10);
        }
        assertThat(joins).noneMatch(CompletableFuture::isDone);

        ApiFixture.runOnLoop(() -> server.gateway.joinOutcome.complete(null));

        joins.getFirst().join().assertOk();
        joins.getLast().join().assertError(429, "M_LIMIT_EXCEEDED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logoutEndsAnEarlierJoin(boolean isStateRequest) {
        CompletableFuture<Reply> join = isStateRequest
                ? bo.startRequest("PUT", "/rooms/" + roomId + "/state/m.room.member/" + bo.id, "{'membership':'join'}")
                : bo.startRequest("POST", "/join/" + roomId, "{}");
        bo.post("/logout", "{}").assertOk();

        ApiFixture.runOnLoop(() -> server.gateway.joinOutcome.complete(null));

        join.join().assertError(401, "M_UNKNOWN_TOKEN");
        assertThat(server.getRoom(roomId).getCurrentState().getMembership(bo.id))
                .isNotEqualTo(Membership.JOIN);
    }

    private void startJoinsUntilRefused(User user, int bodyBytes) {
        String body = createPaddedBody(bodyBytes);
        CompletableFuture<Reply> join;
        do {
            join = user.startRequest("POST", "/join/" + roomId, body);
            // Its response follows the response of a refused join.
            user.get("/account/whoami").assertOk();
        } while (!join.isDone());
        join.join().assertError(429, "M_LIMIT_EXCEEDED");
    }

    /** The padding is in a parameter that does not enter the member event. */
    private static String createPaddedBody(int byteCount) {
        return "{'third_party_signed':'" + "x".repeat(byteCount - "{'third_party_signed':''}".length()) + "'}";
    }
}
