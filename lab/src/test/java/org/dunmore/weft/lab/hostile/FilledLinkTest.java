package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server claims a large gap and fills a 256 kbit/s link with a pack that takes minutes. Another withholds. */
class FilledLinkTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4})
    void messagesCrossTheLinkWithinThirtySeconds(int index) {
        AttackFixture fixture = new AttackFixture(
                1,
                6,
                List.of(
                        new AttackFixture.Attacker(index, Behavior.FALSE_SUMMARY),
                        new AttackFixture.Attacker((index + 3) % 6, Behavior.WITHHOLD)),
                simulation -> simulation
                        .getNetwork()
                        .addLink(
                                simulation.selectServers(0, 1, 2), simulation.selectServers(3, 4, 5), 256_000, 400, 0));
        fixture.measureDelivery(2000);
        fixture.startAttacks();

        assertThat(fixture.measureDelivery(60_000)).isLessThan(30_000);
    }

    /** A member shows a removed server no heads, so that server cannot count what it lacks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void kickCrossesTheLinkWithinThirtySeconds(int kickedIndex) {
        int attackerIndex = kickedIndex % 5 + 1;
        AttackFixture fixture = new AttackFixture(
                1,
                6,
                List.of(new AttackFixture.Attacker(attackerIndex, Behavior.FALSE_SUMMARY)),
                simulation -> simulation
                        .getNetwork()
                        .addLink(
                                simulation.selectServers(kickedIndex),
                                simulation.getServers().stream()
                                        .filter(server -> server.getIndex() != kickedIndex)
                                        .toList(),
                                256_000,
                                400,
                                0));
        Simulation simulation = fixture.simulation;
        // Only the attacker delivers at first, which earns it credit.
        simulation
                .getNetwork()
                .cutGroups(
                        simulation.selectServers(kickedIndex),
                        fixture.getHonestServers().stream()
                                .filter(server -> server.getIndex() != kickedIndex)
                                .toList());
        fixture.measureDelivery(20_000);
        fixture.startAttacks();
        simulation.runFor(3000);

        EventId kickId = simulation.awaitResult(
                simulation.getUser(0).setMembership(fixture.roomId, simulation.getUser(kickedIndex), "leave"));
        simulation.getNetwork().healNetwork();

        simulation.runUntil(
                () -> simulation.getServer(kickedIndex).hasEvent(fixture.roomId, kickId),
                30_000,
                () -> "the kick is missing");
    }
}
