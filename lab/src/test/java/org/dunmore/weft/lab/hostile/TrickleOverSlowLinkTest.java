package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each of six servers takes its turn as a trickling source, while one copy of the gap takes 25 s of the link. */
class TrickleOverSlowLinkTest {
    @Test
    @ExpectedToFail(
            value = "a trickle passes for a slow link, and defers the other sources",
            withExceptions = AssertionError.class)
    void healEndsWithinAMinute() {
        for (int index : List.of(5, 2, 0, 1, 3, 4)) {
            AttackFixture fixture =
                    new AttackFixture(1, 6, List.of(new Attacker(index, Behavior.TRICKLE)), simulation -> {
                        simulation.disableEventChecks();
                        simulation
                                .getNetwork()
                                .addLink(
                                        simulation.selectServers(0, 1, 2),
                                        simulation.selectServers(3, 4, 5),
                                        500_000,
                                        600,
                                        0);
                    });
            fixture.startAttacks();

            assertThatCode(() -> fixture.measureHeal(2600))
                    .as("heal past s%d", index)
                    .doesNotThrowAnyException();
        }
    }
}
