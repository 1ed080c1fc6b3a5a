package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class UserRoomRecordingTest {
    private static final int ROOM_COUNT = 200;

    private final ApiFixture server = new ApiFixture("a.test");

    @Test
    @Timeout(60)
    void shownRoomsAreRecordedWithTheResponseAndTheOthersLater() {
        ApiFixture.User user = server.registerUser("amal");
        IntStream.range(0, ROOM_COUNT).forEach(_ -> user.createRoom("{}"));

        user.post(
                        "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync",
                        "{'lists':{'all':{'ranges':[[0,19]],'timeline_limit':1}}}")
                .assertOk();

        assertThat(countRecordedRooms()).isGreaterThanOrEqualTo(20);
        while (countRecordedRooms() < ROOM_COUNT) {
            ApiFixture.awaitScheduledTasks(50);
        }
    }

    private int countRecordedRooms() {
        return ApiFixture.submitToLoop(() -> CompletableFuture.completedFuture(
                        server.store.listKeys(Table.USER_ROOMS.createKey()).size()))
                .join();
    }
}
