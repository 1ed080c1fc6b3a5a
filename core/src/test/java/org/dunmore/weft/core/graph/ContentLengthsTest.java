package org.dunmore.weft.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Test;

class ContentLengthsTest {
    private final TestServer server = new TestServer("a.test");
    private final RoomId roomId = server.createPublicRoom();

    @Test
    void estimateFollowsTheRequestedRangeWithoutReadingRows() {
        sendMessages(1500, 100);
        sendMessages(100, 5000);
        Room room = server.getRoom(roomId);
        server.rooms.caches.tails().remove(room.getNumber(), 0);

        assertThat(estimateMeanLength(1)).isBetween(5000, 5050);
        assertThat(estimateMeanLength(100)).isBetween(4600, 5050);
        assertThat(estimateMeanLength(500)).isBetween(1050, 1150);
        assertThat(estimateMeanLength(1600)).isBetween(580, 620);
        assertThat(server.rooms.caches.tails().peek(room.getNumber(), 0)).isNull();
    }

    @Test
    void estimateCoversEventsFromBeforeARestart() {
        sendMessages(200, 3000);
        server.rooms = new RoomRegistry(server.store, server.identity, () -> 0);
        assertThat(estimateMeanLength(100)).isBetween(3000, 3050);

        sendMessages(100, 1000);
        assertThat(estimateMeanLength(50)).isBetween(1000, 1050);
        assertThat(estimateMeanLength(200)).isBetween(1950, 2100);
    }

    private void sendMessages(int messageCount, int textLength) {
        IntStream.range(0, messageCount).forEach(_ -> server.send(roomId, "x".repeat(textLength)));
    }

    private int estimateMeanLength(int eventCount) {
        return ContentLengths.estimateMeanLength(server.getRoom(roomId), eventCount);
    }
}
