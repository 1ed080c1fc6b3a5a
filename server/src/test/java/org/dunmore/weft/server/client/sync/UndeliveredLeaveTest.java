package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import tools.jackson.databind.JsonNode;

/** A client that holds a room learns that its user has left it. */
class UndeliveredLeaveTest extends TwoServerRoom {
    private static final String LIST_BODY =
            "{'lists':{'all':{'ranges':[[0,%d]],'timeline_limit':5,'required_state':[['*','*']]}}}";

    @Test
    void slidingClientGetsTheLeaveOfAForgottenRoomAfterARestore() {
        TestUser dave = west.getUser("dave");
        RoomId busyRoomId = creator.createRoom(dave);
        MemoryStore backup = west.copyStore();
        dave.joinRoom(room);
        healServers();
        SlidingClient client = new SlidingClient(dave, LIST_BODY.formatted(19));
        client.catchUp();
        west.restoreBackup(backup);
        healServers();
        dave.sendText(busyRoomId, "moves this room to index 0");
        client.body = LIST_BODY.formatted(0);
        client.catchUp();

        dave.setMembership(room, dave, "leave");
        west.userData.forgottenRoomIds.add(room);

        List<String> memberships = new ArrayList<>();
        for (int lastIndex : List.of(0, 0, 19, 19)) {
            client.body = LIST_BODY.formatted(lastIndex);
            memberships.add(client.syncRoom(room).path("membership").asString(""));
        }
        assertThat(memberships.contains("leave"))
                .as("a leave among the memberships %s", memberships)
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "the leave waits for the evicted messages before it",
            withExceptions = AssertionFailedError.class)
    void leaveArrivesWhileEvictedMessagesBeforeItAreUnreadable() {
        SyncClient client = new SyncClient(alice, room);
        creator.sendText(room, "evicted");
        alice.setMembership(room, alice, "leave");
        creator.sendTexts(room, "later", 3 * EvictedHistory.SEGMENT_LENGTH);
        west.rooms.getFetchedChunks().setFetcher(_ -> {
            CompletableFuture<Boolean> fetch = new CompletableFuture<>();
            west.beforeNextTasks = () -> fetch.complete(false);
            return fetch;
        });
        EvictedHistory history = west.getRoom(room).getEvictedHistory();
        history.evictSegment(history.planEviction(0));

        for (int attempt = 0; attempt < 3; attempt++) {
            CompletableFuture<TestUser.Reply> reply = alice.startRequest("/sync?timeout=20000&since=" + client.token);
            west.advanceSeconds(90);
            JsonNode response = reply.resultNow().assertOk();
            client.token = response.get("next_batch").stringValue();
            client.section = response.at("/rooms/leave").has(room.toString()) ? "leave" : client.section;
        }

        assertThat(client.section).isEqualTo("leave");
    }
}
