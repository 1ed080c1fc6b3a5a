package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Networks whose heal is late. Each takes about a minute to simulate. */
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
    @ExpectedToFail(
            value = "a hub of under eight servers does not rank above its camps, and control messages fill uplinks",
            withExceptions = AssertionError.class)
    void campsOfASmallHubHealWithinTheirBound() {
        SweepResult result = SweepResult.simulateNetwork(new CampScenarioGenerator(103));

        assertThat(result.listMisses()).as(result.formatLine()).doesNotContain(SweepResult.Check.P4);
    }

    /** Six seeds take 23 to 41 s. The limit is the heal target, not P4's 60 s. */
    @Test
    @ExpectedToFail(
            value = "while a collapsed link is reported as slow, a fetch over a wide link waits for two turns",
            withExceptions = AssertionError.class)
    void gapLeavesACollapsedLinkOfAMeteredSite() {
        Scenario scenario = ScenarioParser.parseScenario("""
            {"name": "collapsing-link", "seed": 3, "servers": 6, "users": 60, "metered": "4-5",
             "sites": {"a": "0-1", "b": "2", "c": "3", "d": "4-5"},
             "links": [{"between": ["a", "b"], "rtt_ms": 20, "mbit_s": 50}, {"between": ["a", "c"], "rtt_ms": 20, "mbit_s": 50},
                       {"between": ["b", "c"], "rtt_ms": 20, "mbit_s": 50}, {"between": ["a", "d"], "rtt_ms": 300, "mbit_s": 0.6},
                       {"between": ["b", "d"], "rtt_ms": 100, "mbit_s": 0.3}, {"between": ["c", "d"], "rtt_ms": 200, "mbit_s": 0.6}],
             "hostile": [{"server": 1, "behavior": "request_flood"}, {"server": 5, "behavior": "request_flood"}],
             "rooms": [{"name": "all", "count": 3, "servers": 6, "users": 30, "weight": 1}],
             "traffic": {"room_zipf": 1, "sender_zipf": 1, "body_bytes": {"median": 55, "p99": 450}, "text": "english", "state_change_percent": 0},
             "steps": [{"do": "load", "rate": 5}, {"do": "cut", "groups": ["0-3", "4-5"]},
                       {"do": "fill", "room": "all", "servers": "4", "events": 80000}, {"do": "fill", "room": "all", "servers": "0", "events": 6000},
                       {"do": "wait", "seconds": 20}, {"do": "heal"}, {"do": "wait", "seconds": 5},
                       {"do": "link", "between": ["b", "d"], "rtt_ms": 700, "mbit_s": 5}, {"do": "wait", "seconds": 10},
                       {"do": "link", "between": ["c", "d"], "rtt_ms": 200, "mbit_s": 0.03}, {"do": "await_convergence", "timeout_s": 200}]}
            """);

        JsonNode await = new SimulatedRun(scenario, new SimulatedRun.Options(1, SweepResult.BODIES_PER_EVENT, 1, false))
                .runScenario()
                .at("/awaits/0");

        // The links have their final rates after 15 s.
        assertThat(await.get("seconds").asDouble())
                .isLessThan(15 + 1.25 * await.get("floor_seconds").asDouble());
    }

    /** About one seed in six meets the target by chance. The test ends at the first miss. */
    @Test
    @ExpectedToFail(value = "hostile servers take half of the thin link", withExceptions = AssertionError.class)
    void sidesThatOnePairJoinsHealWithinTheirTarget() {
        ObjectNode source =
                (ObjectNode) new ScenarioGenerator(700_180).getScenario().source();
        for (long seed : List.of(700_180L, 1L, 2L, 3L)) {
            Scenario scenario =
                    ScenarioParser.parseScenario(source.put("seed", seed).toString());

            JsonNode report = new SimulatedRun(
                            scenario, new SimulatedRun.Options(1, SweepResult.BODIES_PER_EVENT, 1, false))
                    .runScenario();

            assertThat(report.get("failure")).as("seed %d", seed).isNull();
            assertThat(report.at("/awaits/0/seconds").asDouble())
                    .as("seed %d", seed)
                    .isLessThanOrEqualTo(report.at("/awaits/0/target_seconds").asDouble());
        }
    }
}
