package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each of six servers takes its turn as the attacker. So it is the root, a leaf, and the top of the other site, which is
 * both an interior relay and the second end of the one link across the heal.
 */
@Tag("slow")
class BadSourceTest {
    private static final int SERVER_COUNT = 6;

    @ParameterizedTest
    @EnumSource(names = {"WITHHOLD", "TRICKLE", "FALSE_SUMMARY", "REPLAY"})
    void aBadSourceCostsSecondsAtAnyRank(Behavior behavior) {
        for (int index = 0; index < SERVER_COUNT; index++) {
            AttackFixture fixture = new AttackFixture(1, SERVER_COUNT, List.of(new Attacker(index, behavior)));
            fixture.startAttacks();

            assertThat(fixture.measureDelivery(4000))
                    .as("delivery past s%d", index)
                    .isLessThan(15_000);
            // At the rate of the trickle, this gap would take 50 s.
            assertThat(fixture.measureHeal(2000)).as("heal past s%d", index).isLessThan(15_000);
            fixture.stopAttacksAndConverge();
            assertThat(fixture.getThrottledHonestPeers()).isEmpty();
        }
    }
}
