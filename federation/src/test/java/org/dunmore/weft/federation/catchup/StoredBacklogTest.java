package org.dunmore.weft.federation.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.dunmore.weft.federation.catchup.StoredBacklog.RoomCount;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredBacklogTest {
    private final StoredBacklog backlog = new StoredBacklog();
    private final RoomCount waitingRoom = new RoomCount();

    /** The other rooms store 100 kB each in every second for ten minutes. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # other rooms, bytes of the waiting gap, explained wait
            1,  0,          16384
            10, 0,          163840
            1,  100000,     32768
            1,  2000000000, 600000
            """)
    void eachOtherRoomExplainsAWaitByTheSizeOfTheWaitingGap(int roomCount, long gapBytes, long expectedMillis) {
        RoomCount[] rooms = new RoomCount[roomCount];
        Arrays.setAll(rooms, _ -> new RoomCount());
        for (long now = 0; now <= 600_000; now += 1000) {
            for (RoomCount room : rooms) {
                backlog.recordPack(room, 100_000, now);
            }
        }

        assertThat(backlog.getQueuedUntilMillis(waitingRoom, gapBytes, 0)).isEqualTo(expectedMillis);
    }

    @Test
    void ownPacksExplainNoWait() {
        backlog.recordPack(new RoomCount(), 50_000, 1000);
        backlog.recordPack(waitingRoom, 50_000, 2000);
        backlog.recordPack(waitingRoom, 50_000, 3000);

        assertThat(backlog.getQueuedUntilMillis(waitingRoom, 0, 0)).isEqualTo(1000);
    }

    @Test
    void gapsOfAnEarlierHealDoNotCount() {
        RoomCount otherRoom = new RoomCount();
        backlog.recordPack(otherRoom, 50_000, 0);
        long now = StoredBacklog.MAX_PAUSE_MILLIS + 1;
        backlog.recordPack(otherRoom, 4000, now);

        assertThat(backlog.getQueuedUntilMillis(waitingRoom, 0, 0)).isEqualTo(1000);
    }
}
