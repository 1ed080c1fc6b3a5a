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
import org.junitpioneer.jupiter.ExpectedToFail;

/** Colluding members can add any number of forks, which must not fill the heap of the servers that store them. */
class BranchMemoryTest {
    private static final String SERVER_NAME = "a.test";
    private static final String USER_ID = "@user:" + SERVER_NAME;
    private static final int FORK_COUNT = 500;
    private static final long MAX_BYTES_PER_FORK = 20;

    private final MemoryStore store = new MemoryStore();

    @Test
    @ExpectedToFail("a room keeps a record of every branch")
    void mergedBranchesTakeAFewBytesEach() {
        RoomRegistry rooms = GapGenerator.createRegistry(store, SERVER_NAME);
        Room room = rooms.createRoom(USER_ID, "{}".getBytes(UTF_8));
        rooms.authorEvent(
                room, new EventBody(USER_ID, EventTypes.MEMBER, USER_ID, "{\"membership\":\"join\"}".getBytes(UTF_8)));
        MemoryStore backup = store.copy();
        sendMessage(rooms, -1);
        long startBytes = measureRestartedBytes();

        for (int index = 0; index < FORK_COUNT; index++) {
            Room fork = sendMessage(GapGenerator.createRegistry(backup.copy(), SERVER_NAME), index);
            int length = fork.getLength();
            GapGenerator.importPack(
                    rooms,
                    room,
                    PackBuilder.buildPack(fork, length - 1, length, 1, _ -> false)
                            .pack());
            sendMessage(rooms, index);
        }

        assertThat(measureRestartedBytes() - startBytes).isLessThan(MAX_BYTES_PER_FORK * FORK_COUNT);
    }

    private static Room sendMessage(RoomRegistry rooms, int number) {
        Room room = rooms.getRooms().getFirst();
        byte[] content = ("{\"body\":\"" + number + "\"}").getBytes(UTF_8);
        rooms.authorEvent(room, new EventBody(USER_ID, EventTypes.MESSAGE, null, content));
        return room;
    }

    /** A restart empties the caches. The result omits the store. */
    private long measureRestartedBytes() {
        return RetainedSize.measureObjectBytes(GapGenerator.createRegistry(store, SERVER_NAME))
                - RetainedSize.measureObjectBytes(store);
    }
}
