package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.room.RoomLimit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The heap fits eight rooms. A room that no other server has joined is never deleted. */
class AbandonedRoomLimitTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final RoomLimit limit = new RoomLimit(server.rooms, 8L * RoomLimit.HEAP_BYTES_PER_ROOM);

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void forgottenRoomsOfTwoUsersDoNotBlockAThirdUser() {
        for (String name : List.of("amal", "bo")) {
            User creator = server.registerUser(name);
            for (int count = 0; count < 4; count++) {
                String path = "/rooms/" + creator.createRoom("{}");
                creator.post(path + "/leave", "{}").assertOk();
                creator.post(path + "/forget", "{}").assertOk();
            }
        }
        User third = server.registerUser("third");

        assertThatCode(() -> ApiFixture.runOnLoop(() -> limit.admitRoom(third.id)))
                .doesNotThrowAnyException();
    }
}
