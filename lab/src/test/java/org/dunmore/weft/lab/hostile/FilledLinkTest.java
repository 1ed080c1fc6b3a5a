package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
}
