package org.dunmore.weft.lab.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.lab.simulator.RetainedSize;
import org.junit.jupiter.api.Test;

/** Colluding members can add any number of forks, which must not fill the heap of the servers that store them. */
class BranchMemoryTest {
    private static final String SERVER_NAME = "a.test";
    private static final String USER_ID = "@user:" + SERVER_NAME;
    private static final int FORK_COUNT = 500;
    private static final long MAX_BYTES_PER_FORK = 20;

    /** Less than the records of the forks take. */
    private static final int PAGE_CACHE_BYTES = 8 << 10;

    /** Both rooms have the same number of events, whose rows fill the caches alike. */
    @Test
    void mergedBranchesTakeAFewBytesEach() {
        assertThat(measureRestartedBytes(createStore(true)) - measureRestartedBytes(createStore(false)))
                .isLessThan(MAX_BYTES_PER_FORK * FORK_COUNT);
    }

    private static MemoryStore createStore(boolean hasForks) {
        MemoryStore store = new MemoryStore();
        RoomRegistry rooms = GapGenerator.createRegistry(store, SERVER_NAME);
        Room room = rooms.createRoom(USER_ID, "{}".getBytes(UTF_8));
        rooms.authorEvent(
                room, new EventBody(USER_ID, EventTypes.MEMBER, USER_ID, "{\"membership\":\"join\"}".getBytes(UTF_8)));
        MemoryStore backup = store.copy();
        sendMessage(rooms, -1);

        for (int index = 0; index < FORK_COUNT; index++) {
            if (hasForks) {
                Room fork = sendMessage(GapGenerator.createRegistry(backup.copy(), SERVER_NAME), index);
                int length = fork.getLength();
                GapGenerator.importPack(
                        rooms,
                        room,
                        PackBuilder.buildPack(fork, length - 1, length, 1, _ -> false)
                                .pack());
            } else {
                sendMessage(rooms, index);
            }
            sendMessage(rooms, index);
        }

        assertThat(room.getChains().getBranchCount()).isEqualTo(hasForks ? FORK_COUNT + 1 : 1);
        return store;
    }

    private static Room sendMessage(RoomRegistry rooms, int number) {
        Room room = rooms.getRooms().getFirst();
        byte[] content = ("{\"body\":\"" + number + "\"}").getBytes(UTF_8);
        rooms.authorEvent(room, new EventBody(USER_ID, EventTypes.MESSAGE, null, content));
        return room;
    }

    /** A restart empties the caches. The result omits the store. */
    private static long measureRestartedBytes(MemoryStore store) {
        store.setPageCacheBytes(PAGE_CACHE_BYTES);
        return RetainedSize.measureObjectBytes(GapGenerator.createRegistry(store, SERVER_NAME))
                - RetainedSize.measureObjectBytes(store);
    }
}
