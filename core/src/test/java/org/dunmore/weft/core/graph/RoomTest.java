package org.dunmore.weft.core.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.event.ShortIds;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.api.Test;

class RoomTest {
    private final TestServer west = new TestServer("west.test");
    private final RoomId roomId = west.createPublicRoom();

    @Test
    void resolvesAShortIdOnlyAsAReferenceAndOnlyWithItsCheck() {
        for (int index = 0; index < IdIndex.GENERATION_SIZE; index++) {
            west.send(roomId, "message");
        }
        west.restartServer(west.store);
        Room room = west.getRoom(roomId);
        for (int position : new int[] {5, room.getLength() - 1}) {
            EventId id = room.getEvent(position).getId();
            EventId idWithSamePrefix = new EventId(id.getLeadingWord(), 1, 2, 3);

            assertThat(room.resolveReference(id)).isEqualTo(position);
            assertThat(room.resolveReference(ShortIds.shortenId(id, 7))).isEqualTo(position);
            assertThat(room.resolveReference(ShortIds.shortenId(id, -8))).isEqualTo(position);
            assertThat(room.resolveReference(idWithSamePrefix)).isEqualTo(-1);
            assertThat(room.resolveReference(ShortIds.shortenId(idWithSamePrefix, 7)))
                    .isEqualTo(-1);
            assertThat(room.findPosition(ShortIds.shortenId(id, 7))).isEqualTo(-1);
        }
    }

    @Test
    void findsEveryEventAfterRestartsAcrossSegmentsAndCheckpoints() {
        TestServer east = joinServer("east.test");
        List<EventId> ids = new ArrayList<>();
        for (int length : new int[] {255, 256, 257, IdIndex.GENERATION_SIZE, 18 * IdIndex.GENERATION_SIZE + 300}) {
            while (west.getRoom(roomId).getLength() < length) {
                ids.add(west.send(roomId, "x".repeat(ids.size() % 1000 == 0 ? 5000 : 10))
                        .getId());
            }
            // The heap has tables only for the generations since the last restart.
            for (int index = 0; index < ids.size(); index += 100) {
                assertThat(west.getRoom(roomId).findPosition(ids.get(index))).isEqualTo(length - ids.size() + index);
            }
            west.restartServer(west.store);
            assertThat(west.getRoom(roomId).getLength()).isEqualTo(length);
            assertThat(west.getRoom(roomId).getTipIds()).containsExactly(ids.getLast());
        }
        east.pullFrom(west, roomId, 3000);
        for (EventId id : ids) {
            Room room = east.getRoom(roomId);
            assertThat(room.getEvent(room.findRecentPosition(id)).getId()).isEqualTo(id);
        }
        assertThat(east.getRoom(roomId).findRecentPosition(new EventId(1, 2, 3, 4)))
                .isEqualTo(-1);
        east.restartServer(east.store);
        for (TestServer server : List.of(west, east)) {
            Room room = server.getRoom(roomId);
            for (int index = 0; index < ids.size(); index += 100) {
                assertThat(room.rebuildEvent(room.getEvent(room.findPosition(ids.get(index))))
                                .id())
                        .isEqualTo(ids.get(index));
            }
            assertThat(room.findPosition(new EventId(1, 2, 3, 4))).isEqualTo(-1);
        }
    }

    @Test
    void checkpointInsideAPackStoresTheHeadsAtItsPosition() {
        TestServer east = joinServer("east.test");
        Room source = west.getRoom(roomId);
        while (source.getLength() < IdIndex.GENERATION_SIZE + 10) {
            west.send(roomId, "x");
        }

        east.pullFrom(west, roomId, 3000);

        Room room = east.getRoom(roomId);
        assertThat(new Chains(east.store, room.getNumber(), east.store.createPageCache()).getTips())
                .extracting(Branch::getHeadId)
                .containsExactly(room.getEvent(IdIndex.GENERATION_SIZE - 1).getId());
    }

    @Test
    void sendAboveSixtyFourTipsMergesFirstAndDependsOnEverything() {
        List<TestServer> others = IntStream.range(0, 140)
                .mapToObj(index -> new TestServer("s" + index + ".test"))
                .toList();
        others.forEach(other -> other.pullFrom(west, roomId, 100));
        others.forEach(other -> other.joinRoom(roomId));
        others.forEach(other -> west.pullFrom(other, roomId, 100));
        Room room = west.getRoom(roomId);
        assertThat(room.getTipIds()).hasSize(140);
        StoredEvent sent = west.send(roomId, "x");
        assertThat(room.getTipIds()).containsExactly(sent.getId());
        assertThat(room.getEvent(sent.getPosition() - 1).isMerge()).isTrue();
        assertThat(room.getServers().getJoinedServers()).hasSize(141);
    }

    @Test
    void refusesLocalEventThatTheStateForbids() {
        assertThatThrownBy(() -> west.rooms.authorEvent(
                        west.getRoom(roomId), TestServer.createMessage("@stranger:west.test", "x")))
                .isInstanceOf(UnauthorizedException.class);
        assertThat(west.getRoom(roomId).getLength()).isEqualTo(3);
    }

    @Test
    void randomHistoriesWithRestoresConvergeAndHaveExactCausalPasts() {
        List<TestServer> servers = List.of(west, joinServer("b.test"), joinServer("c.test"), joinServer("d.test"));
        List<MemoryStore> snapshots =
                servers.stream().map(server -> server.store.copy()).toList();
        Random random = new Random(1);
        for (int step = 0; step < 1500; step++) {
            int index = random.nextInt(step < 700 ? 4 : 3);
            int action = random.nextInt(100);
            if (action < 10) {
                servers.get(index).joinRoom(roomId);
            } else if (action < 85) {
                servers.get(index).send(roomId, "m" + step);
            } else if (action < 98) {
                servers.get(index).pullFrom(servers.get(random.nextInt(4)), roomId, 1 + random.nextInt(200));
            } else {
                servers.get(index)
                        .restartServer(action == 98 ? snapshots.get(index).copy() : servers.get(index).store);
            }
        }
        servers.forEach(server -> west.pullFrom(server, roomId, 50));
        servers.forEach(server -> server.pullFrom(west, roomId, 50));
        Room room = west.getRoom(roomId);
        assertThat(room.getChains().getBranchCount()).isGreaterThan(4);
        for (TestServer server : servers) {
            assertThat(server.getRoom(roomId).getTipIds()).isEqualTo(room.getTipIds());
            assertThat(server.getRoom(roomId).getLength()).isEqualTo(room.getLength());
        }
        List<BitSet> expectedPasts = new ArrayList<>();
        for (int position = 0; position < room.getLength(); position++) {
            BitSet expected = new BitSet();
            expected.set(position);
            Arrays.stream(room.getEvent(position).getParentPositions())
                    .forEach(parent -> expected.or(expectedPasts.get(parent)));
            expectedPasts.add(expected);
            EventSet past = EventSet.computeCausalPast(room, position);
            BitSet actual = new BitSet();
            IntStream.range(0, room.getLength())
                    .filter(other -> past.contains(room.getEvent(other)))
                    .forEach(actual::set);
            assertThat(actual).isEqualTo(expected);
            assertThat(past.countMissing()).isEqualTo(room.getLength() - expected.cardinality());
            assertThat(past.findFirstGapBound()).isLessThanOrEqualTo(expected.nextClearBit(0));
        }
    }

    private TestServer joinServer(String name) {
        TestServer server = new TestServer(name);
        server.pullFrom(west, roomId, 100);
        server.joinRoom(roomId);
        west.pullFrom(server, roomId, 100);
        return server;
    }
}
