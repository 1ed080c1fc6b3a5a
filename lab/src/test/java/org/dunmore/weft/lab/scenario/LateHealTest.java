package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Generated networks whose heal is late. Each takes about a minute to simulate. */
@Tag("slow")
class LateHealTest {
    @Test
    @ExpectedToFail(
            value = "a camp's servers behind NAT reach each other only through its uplink",
            withExceptions = AssertionError.class)
    void campsBehindNatHealWithinTheirBound() {
        SweepResult result = SweepResult.simulateNetwork(new CampScenarioGenerator(430));

        assertThat(result.listMisses()).as(result.formatLine()).doesNotContain(SweepResult.Check.P4);
    }

    @Test
    @ExpectedToFail(value = "the gap crosses the thin link several times", withExceptions = AssertionError.class)
    void sidesThatOnePairJoinsHealWithinTheirTarget() {
        SweepResult result = SweepResult.simulateNetwork(new ScenarioGenerator(700_180));

        assertThat(result.listMisses())
                .as(result.formatLine())
                .doesNotContain(SweepResult.Check.P4, SweepResult.Check.TARGET);
    }
}
