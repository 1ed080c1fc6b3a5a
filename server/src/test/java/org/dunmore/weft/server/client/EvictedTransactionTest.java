package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.room.TransactionSweep;
import org.dunmore.weft.server.client.room.Transactions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EvictedTransactionTest {
    private final ApiFixture server = new ApiFixture("a.test");

    @Test
    @ExpectedToFail(value = "the sweep keeps only each device's last 256", withExceptions = AssertionError.class)
    void evictedEventKeepsItsTransactionId() {
        ApiFixture.User user = server.registerUser("amal");
        String deviceId = user.get("/account/whoami").getString("device_id");
        String roomId = user.createRoom("{}");
        List<String> eventIds = IntStream.rangeClosed(0, EvictedHistory.SEGMENT_LENGTH)
                .mapToObj(index -> user.put("/rooms/" + roomId + "/send/m.room.message/t" + index, "{'body':'text'}")
                        .getString("event_id"))
                .toList();
        Room room = server.getRoom(roomId);
        List<@Nullable String> transactionIds = new ArrayList<>();

        ApiFixture.runOnLoop(() -> {
            EvictedHistory history = room.getEvictedHistory();
            if (!history.evictSegment(history.planEviction(0))) {
                throw new IllegalStateException("the first segment was not evicted");
            }
            TransactionSweep sweep = new TransactionSweep(server.context);
            while (sweep.sweepSlice()) {}
            int position = room.findPosition(EventId.parse(eventIds.getFirst()));
            transactionIds.add(new Transactions(server.context).findTransactionId(deviceId, room, position));
        });

        assertThat(transactionIds).containsExactly("t0");
    }
}
