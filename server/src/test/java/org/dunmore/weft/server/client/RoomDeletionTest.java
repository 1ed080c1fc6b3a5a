package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.ErasureScrubber;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomTombstone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** South holds a copy of a private room, to which its user is invited. */
class RoomDeletionTest {
    private final ApiFixture north = new ApiFixture("north.test");
    private final ApiFixture south = new ApiFixture("south.test");
    private final ApiFixture.User owner = north.registerUser("owner");
    private final ApiFixture.User invitee = south.registerUser("invitee");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningClientContinuesAfterADeletion(boolean restarts) {
        String ownRoomId = invitee.createRoom("{}");
        String roomId = owner.createRoom("{'invite':['" + invitee.id + "']}");
        owner.sendText(roomId, "private text").assertOk();
        south.pullFrom(north, roomId);
        ApiFixture.Reply first = invitee.get("/sync");
        assertThat(first.body().at("/rooms/invite").has(roomId)).isTrue();
        assertThat(south.dumpStore()).contains("private text");

        Room room = south.getRoom(roomId);
        ApiFixture.runOnLoop(() -> south.rooms.deleteRoom(room));
        if (restarts) {
            ApiFixture.runOnLoop(south::restartServer);
        }
        ApiFixture.runOnLoop(() -> {
            ErasureScrubber scrubber = new ErasureScrubber(south.store, south.rooms);
            while (scrubber.scrubSlice()) {}
        });
        invitee.sendText(ownRoomId, "own text").assertOk();

        assertThat(south.dumpStore()).doesNotContain("private text", owner.id);
        ApiFixture.Reply second = invitee.get("/sync?since=" + first.getString("next_batch"));
        assertThat(second.body().findValuesAsString("body")).containsExactly("own text");
        assertThat(second.body().at("/rooms/leave").has(roomId)).isTrue();

        south.pullFrom(north, roomId);
        invitee.joinRoom(roomId).assertOk();
        assertThat(invitee.get("/sync?since=" + second.getString("next_batch"))
                        .body()
                        .findValuesAsString("body"))
                .containsExactly("private text");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientLeavesADeletedRoomWhoseJoinAMergeCanceled(boolean isBanned) {
        String roomId = owner.createRoom("{'preset':'public_chat'}");
        south.pullFrom(north, roomId);
        invitee.joinRoom(roomId).assertOk();
        ApiFixture.Reply first = invitee.get("/sync");
        assertThat(first.body().at("/rooms/join").has(roomId)).isTrue();
        if (isBanned) {
            owner.post("/rooms/" + roomId + "/ban", "{'user_id':'" + invitee.id + "'}")
                    .assertOk();
        } else {
            owner.put("/rooms/" + roomId + "/state/m.room.join_rules", "{'join_rule':'invite'}")
                    .assertOk();
        }
        south.pullFrom(north, roomId);

        Room room = south.getRoom(roomId);
        ApiFixture.runOnLoop(() -> south.rooms.deleteRoom(room));

        ApiFixture.Reply second = invitee.get("/sync?since=" + first.getString("next_batch"));
        assertThat(second.body().at("/rooms/leave").has(roomId)).isTrue();
    }

    @Test
    void clientGetsTheLeaveOfADeletedRoomBeforeANewInvite() {
        String roomId = owner.createRoom("{'preset':'public_chat'}");
        south.pullFrom(north, roomId);
        invitee.joinRoom(roomId).assertOk();
        north.pullFrom(south, roomId);
        String token = invitee.get("/sync").getString("next_batch");
        String target = "{'user_id':'" + invitee.id + "'}";
        owner.post("/rooms/" + roomId + "/kick", target).assertOk();
        south.pullFrom(north, roomId);
        Room room = south.getRoom(roomId);
        ApiFixture.runOnLoop(() -> south.rooms.deleteRoom(room));
        owner.post("/rooms/" + roomId + "/invite", target).assertOk();
        EventBody invite = north.getRoom(roomId)
                .getEvent(north.getRoom(roomId).getLength() - 1)
                .getBody();
        ApiFixture.runOnLoop(() -> south.gateway.addInvite(invitee.id, room.getId(), EventId.ZERO, invite));

        List<String> sections = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            ApiFixture.Reply reply = invitee.get("/sync?since=" + token);
            token = reply.getString("next_batch");
            Stream.of("invite", "leave")
                    .filter(section -> reply.body().at("/rooms/" + section).has(roomId))
                    .forEach(sections::add);
        }

        assertThat(sections).containsExactly("leave", "invite");
    }

    @Test
    void clientThatSyncsDuringARefetchGetsTheWholeStateAfterItsRejoin() {
        String roomId = owner.createRoom("{'preset':'public_chat','name':'Ward'}");
        south.pullFrom(north, roomId);
        invitee.joinRoom(roomId).assertOk();
        ApiFixture stale = new ApiFixture("stale.test");
        stale.pullFrom(south, roomId);
        invitee.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        north.pullFrom(south, roomId);
        String token = invitee.get("/sync").getString("next_batch");
        Room room = south.getRoom(roomId);
        ApiFixture.runOnLoop(() -> {
            new RoomTombstone(room.getTipIds(), List.of()).writeTo(south.store, room.getId());
            south.rooms.deleteRoom(room);
        });

        south.pullFrom(stale, roomId);
        ApiFixture.Reply partial = invitee.get("/sync?since=" + token);
        assertThat(partial.body().toString()).doesNotContain(roomId);
        assertThat(invitee.get("/joined_rooms").body().path("joined_rooms")).isEmpty();
        assertThat(invitee.sendText(roomId, "fork").status()).isIn(403, 502);

        south.pullFrom(north, roomId);
        invitee.joinRoom(roomId).assertOk();
        assertThat(invitee.get("/sync?since=" + partial.getString("next_batch"))
                        .body()
                        .findValuesAsString("type"))
                .contains("m.room.create", "m.room.name");
    }
}
