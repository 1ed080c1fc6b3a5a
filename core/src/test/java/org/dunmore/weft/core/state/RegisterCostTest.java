package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.state.RegisterBenchmark.Workload;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RegisterCostTest {
    /** The larger history has four times as many events. */
    @ParameterizedTest
    @CsvSource({
        "WEFT_2, GAP, 6",
        "WEFT_2, INVITE_CHAIN, 6",
        "WEFT_2, LIVE, 1.5",
        "WEFT_3, GAP, 6",
        "WEFT_3, INVITE_CHAIN, 6",
        "WEFT_3, LIVE, 1.5"
    })
    void workGrowsOnlyWithTheAffectedOperations(RoomVersion version, Workload workload, double maxGrowth) {
        RegisterBenchmark small = new RegisterBenchmark(version, workload, 5000);
        RegisterBenchmark large = new RegisterBenchmark(version, workload, 20_000);

        assertThat((double) large.workCount).isLessThan(maxGrowth * small.workCount);
        assertThat(large.maxSliceWorkCount).isLessThan(10_000);
    }

    @Test
    void readOfTheLevelsSkipsRemovedEntries() {
        TestRoom room = TestRoom.createPublicRoom(RoomVersion.WEFT_2, Event.CURRENT_FORMAT);
        for (int edit = 0; edit < 20; edit++) {
            for (String level : List.of("1", "null")) {
                room.setPowerLevels(IntStream.range(500 * edit, 500 * (edit + 1))
                        .mapToObj(number -> "\"@u" + number + ":home\":" + level)
                        .collect(Collectors.joining(",", "{\"users\":{", "}}")));
            }
        }
        room.setPowerLevels("{\"users\":{\"@last:home\":7}}");
        RoomState state = room.getState();
        long workCount = room.graph.getWorkCount();

        assertThat(state.getPowerLevels().getUserLevel("@last:home")).isEqualTo(7);

        assertThat(room.graph.getWorkCount() - workCount).isLessThan(100);
    }

    @ParameterizedTest
    @EnumSource(names = {"WEFT_2", "WEFT_3"})
    void restartLoadsTheResolutionOfAHealAndContinuesFromIt(RoomVersion version) {
        TestRoom room = new RegisterBenchmark(version, Workload.GAP, 20_000).room;
        int healed = room.frontier;
        room.frontier = FrontierTable.getSingleton(9500);
        room.mergeBranches(healed, room.setMembership(TestRoom.CREATOR, "@user1:home", "ban"));

        room.commitAndReload();
        byte[] digest = room.getState().computeDigest();
        long loadWorkCount = room.graph.getWorkCount();
        // A commit after the deletion could save the resolution again.
        room.graph.commit();
        room.store
                .listKeys(
                        Table.REGISTER_RESOLUTIONS.createKey(1),
                        Table.REGISTER_RESOLUTIONS.createKey(2),
                        Integer.MAX_VALUE)
                .forEach(room.store::delete);
        room.commitAndReload();

        assertThat(room.getState().computeDigest()).isEqualTo(digest);
        assertThat(loadWorkCount).isLessThan(room.graph.getWorkCount() / 4);
    }
}
