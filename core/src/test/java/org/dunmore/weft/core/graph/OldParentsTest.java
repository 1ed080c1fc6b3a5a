package org.dunmore.weft.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cost of events that cite random old events. Bytes read from the store stand for time. */
class OldParentsTest {
    private static final int EVENT_COUNT = 100;
    private static final int PARENT_COUNT = 60;

    @Test
    @ExpectedToFail("each old parent costs a scan of an index bucket and the load of a log segment")
    void costOfAnOldParentDoesNotGrowWithTheRoom() {
        long smallRoomBytes = measureReadBytes(2 * IdIndex.GENERATION_SIZE);
        long largeRoomBytes = measureReadBytes(32 * IdIndex.GENERATION_SIZE);

        assertThat(largeRoomBytes)
                .as("bytes read for each parent, against %d in a room of 1/16 the size", smallRoomBytes)
                .isLessThan(Math.max(4096, 2 * smallRoomBytes));
    }

    /** Returns the bytes read for each parent. A restart leaves the heap's tables as empty as they are for the old part of a large room. */
    private static long measureReadBytes(int historyLength) {
        TestServer honest = new TestServer("honest.test");
        TestServer hostile = new TestServer("hostile.test");
        RoomId roomId = honest.createPublicRoom();
        hostile.pullFrom(honest, roomId, 10);
        hostile.joinRoom(roomId);
        honest.pullFrom(hostile, roomId, 10);
        EventId previousId = honest.getRoom(roomId).getTipIds().getFirst();
        List<EventId> oldIds = new ArrayList<>();
        while (oldIds.size() < historyLength) {
            oldIds.add(honest.send(roomId, "text").getId());
        }
        SplittableRandom random = new SplittableRandom(1);
        List<Event> events = new ArrayList<>();
        while (events.size() < EVENT_COUNT) {
            EventId[] parents = random.ints(0, historyLength)
                    .distinct()
                    .limit(PARENT_COUNT)
                    .mapToObj(oldIds::get)
                    .toArray(EventId[]::new);
            events.add(hostile.craftEvent(
                    roomId,
                    2 + events.size(),
                    previousId,
                    TestServer.createMessage(hostile.getUserId(), "text"),
                    parents));
            previousId = events.getLast().id();
        }
        CountingStore store = new CountingStore(honest.store);
        honest.rooms = new RoomRegistry(store, honest.identity, () -> 0);
        int length = honest.getRoom(roomId).getLength();
        long startBytes = store.readBytes;

        honest.importPack(roomId, hostile.craftPack(events, List.of(events.getLast())));

        assertThat(honest.getRoom(roomId).getLength()).isGreaterThanOrEqualTo(length + EVENT_COUNT);
        return (store.readBytes - startBytes) / (EVENT_COUNT * PARENT_COUNT);
    }

    private static final class CountingStore implements KeyValueStore {
        private final KeyValueStore delegate;
        long readBytes;

        CountingStore(KeyValueStore delegate) {
            this.delegate = delegate;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            byte[] value = delegate.get(key);
            readBytes += value == null ? 0 : value.length;
            return value;
        }

        @Override
        public void put(byte[] key, byte[] value) {
            delegate.put(key, value);
        }

        @Override
        public void delete(byte[] key) {
            delegate.delete(key);
        }

        @Override
        public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
            delegate.scan(startKey, endKey, wrapVisitor(visitor));
        }

        @Override
        public void scanBackward(byte[] startKey, byte[] endKey, Visitor visitor) {
            delegate.scanBackward(startKey, endKey, wrapVisitor(visitor));
        }

        private Visitor wrapVisitor(Visitor visitor) {
            return (key, value) -> {
                readBytes += value.length;
                return visitor.visit(key, value);
            };
        }
    }
}
