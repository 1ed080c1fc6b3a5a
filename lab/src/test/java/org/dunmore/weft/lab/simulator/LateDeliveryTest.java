package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Networks in which P3 or P4 is late without an attacker. Each test stops at its first late input. */
class LateDeliveryTest {
    /** The cut divides both sites. The limit is 2 s plus the side's longest round trip. */
    @Test
    @ExpectedToFail("the path to a server of the same side crossed the cut, and is replaced only after timeouts")
    void sideDeliversWithinTwoSecondsOfACut() {
        int sideSize = 12;
        for (long seed = 1; seed <= 8; seed++) {
            Simulation simulation = new Simulation(seed, 2 * sideSize);
            List<SimulatedServer> west = simulation.getServers().subList(0, sideSize);
            List<SimulatedServer> east = simulation.getServers().subList(sideSize, 2 * sideSize);
            simulation.getNetwork().addLink(west, east, 1_000_000, 900, 0);
            west.forEach(server -> server.setSite("west"));
            east.forEach(server -> server.setSite("east"));
            Fixture fixture = Fixture.createFixture(simulation, 2 * sideSize);
            simulation.runFor(150_000);
            fixture.splitNetwork(
                    IntStream.range(0, sideSize).map(index -> 2 * index).toArray());
            long startMillis = simulation.getNowMillis();

            List<EventId> eventIds = IntStream.range(0, 2 * sideSize)
                    .mapToObj(fixture::sendMessage)
                    .toList();
            for (int sender = 0; sender < eventIds.size(); sender++) {
                for (int receiver = sender % 2; receiver < eventIds.size(); receiver += 2) {
                    fixture.awaitEvent(receiver, eventIds.get(sender));
                }
            }

            assertThat(simulation.getNowMillis() - startMillis)
                    .as("seed %d: delivery in ms", seed)
                    .isLessThan(2900);
        }
    }
}
