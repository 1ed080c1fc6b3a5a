package org.dunmore.weft.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cost of events that cite random old events. Bytes read from the store stand for time. */
@Tag("slow")
class OldParentsTest {
    private static final int EVENT_COUNT = 100;
    private static final int PARENT_COUNT = 60;

    @Test
    @ExpectedToFail(
            value = "a parent in a segment of its own costs the load of that whole segment",
            withExceptions = AssertionError.class)
    void costOfAnOldParentDoesNotGrowWithTheRoom() {
        long smallRoomBytes = measureReadBytes(2 * IdIndex.GENERATION_SIZE);
        long largeRoomBytes = measureReadBytes(32 * IdIndex.GENERATION_SIZE);

        assertThat(largeRoomBytes)
                .as("bytes read for each parent, against %d in a room of 1/16 the size", smallRoomBytes)
                .isLessThan(Math.max(4096, 2 * smallRoomBytes));
    }

    @Test
    void packReadsTheRoomOnceInBoundedSlicesBetweenWhichSendsProceed() {
        Attack attack = new Attack(16 * IdIndex.GENERATION_SIZE);
        CountingStore store = attack.restartServer();
        store.scanPrefix(Table.SEGMENTS.createKey(), (_, _) -> true);
        store.scanPrefix(Table.ID_INDEX.createKey(), (_, _) -> true);
        long roomBytes = store.takeReadBytes();
        PackImport packImport = attack.honest.startImport(attack.roomId, attack.createPack());

        List<Long> sliceBytes = new ArrayList<>();
        while (packImport.resolveReferences() == PackImport.Resolution.INCOMPLETE) {
            sliceBytes.add(store.takeReadBytes());
            attack.honest.send(attack.roomId, "between slices");
        }
        sliceBytes.add(store.takeReadBytes());
        packImport.verifyEvents();
        packImport.commitEvents();

        assertThat(store.takeReadBytes()).as("bytes read without slices").isLessThan(roomBytes / 100);
        assertThat(sliceBytes.stream().mapToLong(Long::longValue).sum()).isLessThan(roomBytes + roomBytes / 100);
        assertThat(sliceBytes).allMatch(bytes -> bytes < roomBytes / 2);
        attack.assertStored();
    }

    /** The index is then in the heap, and only the segments are in the store. */
    @Test
    void segmentsOfRecentParentsAreChargedAndLoadedInSlices() {
        Attack attack = new Attack(8 * IdIndex.GENERATION_SIZE);
        EventLog log = attack.honest.getRoom(attack.roomId).getLog();
        PackImport packImport = attack.honest.startImport(attack.roomId, attack.createPack());
        packImport.takeCost();

        PackImport.Resolution resolution;
        do {
            long startLoadCount = log.getLoadCount();
            resolution = packImport.resolveReferences();
            long loadCount = log.getLoadCount() - startLoadCount;
            assertThat(loadCount).isLessThanOrEqualTo(200);
            assertThat(packImport.takeCost()).isGreaterThanOrEqualTo(loadCount * ReferenceResolver.SEGMENT_LOAD_COST);
        } while (resolution == PackImport.Resolution.INCOMPLETE);
        packImport.verifyEvents();
        packImport.commitEvents();

        attack.assertStored();
    }

    @Test
    void inventedParentWithTheFingerprintOfAnOldEventIsMissing() {
        Attack attack = new Attack(2 * IdIndex.GENERATION_SIZE);
        EventId inventedId = new EventId(attack.oldIds.getFirst().getLeadingWord(), 1, 2, 3);
        Event event = attack.craftMessage(2, attack.joinId, inventedId);
        Pack pack = attack.hostile.craftPack(List.of(event), List.of(event));

        assertThat(attack.honest.startImport(attack.roomId, pack).resolveReferences())
                .isEqualTo(PackImport.Resolution.MISSING_PARENTS);
        attack.restartServer();
        assertThat(attack.honest.startImport(attack.roomId, pack).resolveReferences())
                .isEqualTo(PackImport.Resolution.MISSING_PARENTS);
    }

    /** Each event of a fork may be a duplicate, so each costs a look-up. */
    @Test
    void longForkIsSearchedInSlicesBetweenWhichSendsProceed() {
        Attack attack = new Attack(0);
        attack.honest.importPack(attack.roomId, attack.createChain(1000));
        PackImport packImport = attack.honest.startImport(attack.roomId, attack.createChain(1000));
        packImport.resolveReferences();

        int sendCount = 0;
        for (; !packImport.findDuplicates(); sendCount++) {
            attack.honest.send(attack.roomId, "between slices");
        }
        packImport.verifyEvents();
        packImport.commitEvents();

        assertThat(sendCount).isEqualTo(3);
        assertThat(packImport.isAborted()).isFalse();
        attack.assertStored();
    }

    /** Returns the bytes read for each parent. */
    private static long measureReadBytes(int historyLength) {
        Attack attack = new Attack(historyLength);
        Pack pack = attack.createPack();
        CountingStore store = attack.restartServer();

        attack.honest.importPack(attack.roomId, pack);

        long readBytes = store.takeReadBytes();
        attack.assertStored();
        return readBytes / (EVENT_COUNT * PARENT_COUNT);
    }

    private static final class Attack {
        final TestServer honest = new TestServer("honest.test");
        final TestServer hostile = new TestServer("hostile.test");
        final RoomId roomId = honest.createPublicRoom();
        final List<EventId> oldIds = new ArrayList<>();
        final EventId joinId;
        private final List<Event> events = new ArrayList<>();

        Attack(int historyLength) {
            hostile.pullFrom(honest, roomId, 10);
            hostile.joinRoom(roomId);
            honest.pullFrom(hostile, roomId, 10);
            joinId = honest.getRoom(roomId).getTipIds().getFirst();
            while (oldIds.size() < historyLength) {
                oldIds.add(honest.send(roomId, "text").getId());
            }
        }

        /** A restart leaves the heap's tables as empty as they are for the old part of a large room. */
        CountingStore restartServer() {
            CountingStore store = new CountingStore(honest.store);
            honest.rooms = new RoomRegistry(store, honest.identity, () -> 0);
            store.takeReadBytes();
            return store;
        }

        Pack createPack() {
            SplittableRandom random = new SplittableRandom(1);
            return createChain(
                    EVENT_COUNT,
                    () -> random.ints(0, oldIds.size())
                            .distinct()
                            .limit(PARENT_COUNT)
                            .mapToObj(oldIds::get)
                            .toArray(EventId[]::new));
        }

        Pack createChain(int length) {
            return createChain(length, () -> new EventId[0]);
        }

        private Pack createChain(int length, Supplier<EventId[]> parentSupplier) {
            events.clear();
            while (events.size() < length) {
                EventId previousId =
                        events.isEmpty() ? joinId : events.getLast().id();
                events.add(craftMessage(2 + events.size(), previousId, parentSupplier.get()));
            }
            return hostile.craftPack(events, List.of(events.getLast()));
        }

        Event craftMessage(int sequence, EventId previousId, EventId... parents) {
            return hostile.craftEvent(
                    roomId, sequence, previousId, TestServer.createMessage(hostile.getUserId(), "text"), parents);
        }

        /** An ID that is computed anew covers the positions of all parents. */
        void assertStored() {
            Room room = honest.getRoom(roomId);
            for (Event event : events) {
                StoredEvent stored = room.getEvent(room.findPosition(event.id()));
                assertThat(stored.isAccepted()).isTrue();
                assertThat(room.rebuildEvent(stored).id()).isEqualTo(event.id());
            }
        }
    }

    private static final class CountingStore implements KeyValueStore {
        private final KeyValueStore delegate;
        private long readBytes;

        CountingStore(KeyValueStore delegate) {
            this.delegate = delegate;
        }

        long takeReadBytes() {
            long takenBytes = readBytes;
            readBytes = 0;
            return takenBytes;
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
