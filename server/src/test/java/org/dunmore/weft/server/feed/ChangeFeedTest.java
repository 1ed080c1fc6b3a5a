package org.dunmore.weft.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;

class ChangeFeedTest extends TwoServerRoom {
    private final List<Integer> positions = new ArrayList<>();

    @Test
    void listenersRunOnceAfterTheAppendsOfATask() {
        west.advanceSeconds(1);
        List<String> calls = new ArrayList<>();
        west.feed.addLiveListener(_ -> calls.add("live"));
        west.feed.addStateListener(_ -> calls.add("state"));
        west.feed.addBatchListener(_ -> calls.add("batch"));
        alice.sendTexts(room, "message", 3);
        assertThat(calls).isEmpty();
        west.runTasks();
        assertThat(calls).containsExactly("live");
        creator.setState(room, "m.room.topic", "", "{}");
        west.runTasks();
        west.advanceSeconds(1);
        assertThat(calls).containsExactly("live", "live", "state", "batch");
    }

    @Test
    void failedListenerAffectsNeitherTheAppendNorOtherListeners() {
        List<Room> rooms = new ArrayList<>();
        west.feed.addLiveListener(_ -> {
            throw new IllegalStateException("injected failure");
        });
        west.feed.addLiveListener(rooms::add);
        alice.sendText(room, "saved");
        assertThat(alice.readTexts(room)).containsExactly("saved");
        assertThat(rooms).containsExactly(west.getRoom(room));
    }

    @Test
    void consumerResumesAtItsStoredCursorAfterARestart() {
        int startPosition = west.getRoom(room).getLength();
        west.feed.addConsumer("test", this::consumeOneEvent);
        alice.sendTexts(room, "consumed", 2);
        west.advanceSeconds(1);
        alice.sendTexts(room, "pending", 3);
        west.restartServer(west.copyStore());
        west.feed.addConsumer("test", this::consumeOneEvent);
        west.advanceSeconds(1);
        assertThat(positions)
                .isEqualTo(IntStream.range(startPosition, startPosition + 5)
                        .boxed()
                        .toList());
    }

    @Test
    void consumerReadsANewRoomFromItsStartAndRetriesAFailure() {
        AtomicInteger callCount = new AtomicInteger();
        west.feed.addConsumer("test", (changedRoom, startPosition, endPosition) -> {
            if (callCount.incrementAndGet() == 2) {
                throw new IllegalStateException("injected failure");
            }
            return consumeOneEvent(changedRoom, startPosition, endPosition);
        });
        alice.createRoom();
        west.advanceSeconds(3);
        assertThat(positions).containsExactly(0, 1, 2, 3);
    }

    private int consumeOneEvent(Room changedRoom, int startPosition, int endPosition) {
        assertThat(endPosition).isEqualTo(changedRoom.getLength());
        positions.add(startPosition);
        return startPosition + 1;
    }
}
