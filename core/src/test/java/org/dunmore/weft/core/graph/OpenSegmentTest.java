package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Test;

/** The open segments of all rooms share one cache, which may evict any of them between two operations. */
class OpenSegmentTest {
    private final TestServer server = new TestServer("a.test");

    @Test
    void openSegmentsOfManyRoomsTakeBoundedHeap() {
        for (int index = 0; index < 16; index++) {
            RoomId roomId = server.createPublicRoom();
            IntStream.range(0, 240).forEach(_ -> server.send(roomId, "x".repeat(1950)));
        }

        assertThat(server.rooms.getRooms().stream()
                        .map(room -> server.rooms.caches.tails().peek(room.getNumber(), 0))
                        .filter(Objects::nonNull)
                        .mapToInt(Segment::getRetainedBytes)
                        .sum())
                .isBetween(1 << 20, 4 << 20);
    }

    @Test
    void rowsSurviveEvictionsAmongAppendsImportsErasuresAndRestarts() {
        TestServer peer = new TestServer("b.test");
        RoomId roomId = server.createPublicRoom();
        peer.pullFrom(server, roomId, 10);
        peer.joinRoom(roomId);
        Random random = new Random(1);
        List<EventId> eventIds = new ArrayList<>();
        Map<EventId, String> texts = new HashMap<>();

        for (int step = 0; step < 1500; step++) {
            TestServer sender = random.nextInt(4) == 0 ? peer : server;
            for (int count = sender.equals(peer) ? 1 + random.nextInt(9) : 1; count > 0; count--) {
                String text = "<" + eventIds.size() + ">";
                eventIds.add(sender.send(roomId, text).getId());
                texts.put(eventIds.getLast(), text);
            }
            if (sender.equals(peer)) {
                server.pullFrom(peer, roomId, 10);
            }
            Room room = server.getRoom(roomId);
            if (random.nextBoolean()) {
                server.rooms.caches.tails().remove(room.getNumber(), 0);
            }
            EventId recentId = eventIds.get(Math.max(0, eventIds.size() - 1 - random.nextInt(100)));
            switch (random.nextInt(20)) {
                case 0 -> {
                    room.eraseContent(room.findPosition(recentId), null);
                    texts.put(recentId, "");
                }
                case 1 -> room.getLog().deleteSupersededRows();
                case 2 -> server.rooms = new RoomRegistry(server.store, server.identity, () -> 0);
                case 3 -> assertContent(room, recentId, texts.get(recentId));
                default -> {}
            }
        }

        texts.forEach((eventId, text) -> assertContent(server.getRoom(roomId), eventId, text));
    }

    /** An empty {@code expectedText} stands for an erased event. */
    private static void assertContent(Room room, EventId eventId, String expectedText) {
        StoredEvent event = room.getEvent(room.findPosition(eventId));
        assertThat(new String(event.getBody().content(), UTF_8)).contains(expectedText);
        assertThat(event.getBody().erasure() != null).isEqualTo(expectedText.isEmpty());
        assertThat(room.rebuildEvent(event).id()).isEqualTo(eventId);
    }
}
