package org.dunmore.weft.federation.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.dunmore.weft.federation.catchup.StoredBacklog.RoomAccount;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredBacklogTest {
    private final StoredBacklog backlog = new StoredBacklog();
    private final RoomAccount waitingRoom = backlog.new RoomAccount();

    StoredBacklogTest() {
        waitingRoom.startWait();
    }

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
        RoomAccount[] rooms = new RoomAccount[roomCount];
        Arrays.setAll(rooms, _ -> backlog.new RoomAccount());
        for (long now = 0; now <= 600_000; now += 1000) {
            for (RoomAccount room : rooms) {
                room.recordPack(100_000, now);
            }
        }

        assertThat(waitingRoom.getQueuedUntilMillis(gapBytes, 0)).isEqualTo(expectedMillis);
    }

    @Test
    void ownPacksExplainNoWait() {
        backlog.new RoomAccount().recordPack(50_000, 1000);
        waitingRoom.recordPack(50_000, 2000);
        waitingRoom.recordPack(50_000, 3000);

        assertThat(waitingRoom.getQueuedUntilMillis(0, 0)).isEqualTo(1000);
    }

    @Test
    void packsBeforeTheReportDoNotCount() {
        RoomAccount otherRoom = backlog.new RoomAccount();
        otherRoom.recordPack(50_000, 0);
        waitingRoom.startWait();
        otherRoom.recordPack(4000, 60_000);

        assertThat(waitingRoom.getQueuedUntilMillis(0, 0)).isEqualTo(1000);
    }

    @Test
    void roomCountsAgainWithItsNextGap() {
        RoomAccount otherRoom = backlog.new RoomAccount();
        otherRoom.recordPack(1_000_000, 0);
        long sinceMillis = StoredBacklog.MAX_PAUSE_MILLIS;
        waitingRoom.startWait();
        otherRoom.recordPack(4000, sinceMillis + 60_000);

        assertThat(waitingRoom.getQueuedUntilMillis(0, sinceMillis)).isEqualTo(sinceMillis + 1000);
    }
}
