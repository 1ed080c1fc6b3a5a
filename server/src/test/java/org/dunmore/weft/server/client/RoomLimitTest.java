package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.room.RoomLimit;
import org.junit.jupiter.api.Test;

/** The heap fits eight rooms, so the first user's share is four. */
class RoomLimitTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final RoomLimit limit = new RoomLimit(server.rooms, 8L * RoomLimit.HEAP_BYTES_PER_ROOM);

    @Test
    void leftRoomsCountTowardTheShareAndInvitesDoNot() {
        for (int count = 0; count < 4; count++) {
            amal.post("/rooms/" + createRoom(amal, "{'invite':['@bo:a.test']}") + "/leave", "{}")
                    .assertOk();
        }

        assertThatThrownBy(() -> createRoom(amal, "{}")).hasMessageContaining("4 stored rooms, and the limit is 4");
        assertThatCode(() -> createRoom(bo, "{}")).doesNotThrowAnyException();
    }

    @Test
    void forgottenRoomsOfTwoUsersDoNotBlockAThirdUser() {
        for (User creator : List.of(amal, bo)) {
            assertThatThrownBy(() -> IntStream.range(0, 8).forEach(_ -> {
                        String path = "/rooms/" + createRoom(creator, "{}");
                        creator.post(path + "/leave", "{}").assertOk();
                        creator.post(path + "/forget", "{}").assertOk();
                    }))
                    .hasMessageContaining(creator.id + " has joined");
        }

        assertThatCode(() -> createRoom(server.registerUser("third"), "{}")).doesNotThrowAnyException();
    }

    @Test
    void fullServerRefusesAUserWithoutRooms() {
        for (int count = 0; count < 8; count++) {
            createRoom(server.registerUser("user" + count), "{}");
        }

        assertThatThrownBy(() -> createRoom(amal, "{}")).hasMessageContaining("holds 8 rooms, and the limit is 8");
    }

    private String createRoom(User creator, String body) {
        ApiFixture.runOnLoop(() -> limit.admitRoom(creator.id));
        return creator.createRoom(body);
    }
}
