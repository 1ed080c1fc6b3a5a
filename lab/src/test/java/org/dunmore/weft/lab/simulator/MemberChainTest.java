package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P4 where each member reaches only the adjacent indexes, so that the room has several trees. Times are simulated. */
class MemberChainTest {
    private static final int SERVER_COUNT = 12;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void messagesCrossMeteredMembersWithoutSlowAnnouncements(int seed) {
        Fixture fixture = createChain(seed);
        for (int round = 0; round < 6; round++) {
            assertThat(measureDeliveryMillis(fixture))
                    .as("delivery in round %d", round)
                    .isLessThan(10_000);
            fixture.simulation().runFor(11_000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void resumedMemberReconnectsToBothNeighbors(int seed) {
        Fixture fixture = createChain(seed);
        for (int index : List.of(2, 4, 6, 8)) {
            fixture.getServer(index).getProcess().setPaused(true);
            for (int second = 0; second < 10; second++) {
                fixture.sendMessage(index - 1);
                fixture.sendMessage(index + 1);
                fixture.simulation().runFor(1000);
            }
            fixture.getServer(index).getProcess().setPaused(false);
            assertThat(measureDeliveryMillis(fixture))
                    .as("delivery after the pause of server %d", index)
                    .isLessThan(20_000);
        }
    }

    private static Fixture createChain(int seed) {
        Simulation simulation = new Simulation(seed, SERVER_COUNT);
        simulation.selectServers(3, 7).forEach(server -> server.setMetered(true));
        Fixture fixture = Fixture.createFixture(simulation, SERVER_COUNT);
        for (int index = 0; index < SERVER_COUNT - 2; index++) {
            fixture.getNetwork()
                    .cutGroups(
                            simulation.selectServers(index),
                            simulation.getServers().subList(index + 2, SERVER_COUNT));
        }
        // The first messages make the servers detect the cuts.
        measureDeliveryMillis(fixture);
        return fixture;
    }

    /** Sends a message from each end of the chain, and returns the time until both have reached the other end. */
    private static long measureDeliveryMillis(Fixture fixture) {
        EventId firstId = fixture.sendMessage(0);
        EventId lastId = fixture.sendMessage(SERVER_COUNT - 1);
        return fixture.awaitEvent(SERVER_COUNT - 1, firstId) + fixture.awaitEvent(0, lastId);
    }
}
