package org.dunmore.weft.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PopulationTest {
    private static final List<RoomClass> CLASSES = List.of(
            new RoomClass("large", 2, new RoomClass.Range(10, 10), new RoomClass.Range(200, 200), 0.3, null),
            new RoomClass("small", 200, new RoomClass.Range(1, 6), new RoomClass.Range(2, 30), 0.7, null));

    private final Population population = Population.createPopulation(7, 20, 600, Set.of(3, 19), CLASSES, 1);

    @Test
    void sameSeedDrawsSameRooms() {
        assertThat(Population.createPopulation(7, 20, 600, Set.of(3, 19), CLASSES, 1))
                .isEqualTo(population);
        assertThat(Population.createPopulation(8, 20, 600, Set.of(3, 19), CLASSES, 1))
                .isNotEqualTo(population);
    }

    @Test
    void firstRoomHasItsSizeAndEveryHostileServer() {
        Population.Room room = population.rooms().getFirst();
        assertThat(room.servers()).hasSize(10).contains(3, 19);
        assertThat(room.users()).hasSize(200);
    }

    @Test
    void observersAreMembersAndNeverTargets() {
        for (Population.Room room : population.rooms()) {
            assertThat(population.isHonest(room.creator())).isTrue();
            assertThat(room.users())
                    .doesNotHaveDuplicates()
                    .containsAll(room.servers())
                    .contains(room.creator());
            assertThat(room.users()).allMatch(user -> room.servers().contains(population.getServerOf(user)));
            assertThat(room.targets()).noneMatch(room.servers()::contains);
        }
    }

    @Test
    void classWeightIsSpreadByZipf() {
        assertThat(population.rooms().get(0).weight()).isCloseTo(0.2, within(1e-9));
        assertThat(population.rooms().get(1).weight()).isCloseTo(0.1, within(1e-9));
    }
}
