package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Tag("slow")
class SimulatedRunTest {
    @Test
    void reportsOneCopyAndAtLeastItsTransferTime() {
        JsonNode await = runScenario(60, "").at("/awaits/0");

        double transferSeconds = await.at("/frame_bytes/PackChunk").asDouble() / 2 * 8 / 500_000;
        assertThat(await.get("seconds").asDouble()).isGreaterThan(transferSeconds);
        assertThat(await.get("copies").asDouble()).isBetween(0.6, 1.25);
        assertThat(await.get("large_transfers").asInt()).isEqualTo(2);
        // A copy has 8,000 bodies of 84 bytes at 0.4 of their size, and 18 bytes each, whatever coding the packs have.
        double copySeconds = 8000 * (84 * 0.4 + 18) * 8 / 500_000;
        assertThat(await.get("floor_seconds").asDouble())
                .isGreaterThan(transferSeconds)
                .isBetween(0.97 * copySeconds, 1.03 * copySeconds);
        assertThat(await.at("/frame_bytes/PackChunk").asDouble())
                .isGreaterThan(0.75 * await.get("bytes").asDouble());
        assertThat(await.at("/links/0/bytes/0").asLong()
                        + await.at("/links/0/bytes/1").asLong())
                .isEqualTo(await.get("bytes").asLong());
        assertThat(await.get("site_seconds").propertyNames()).containsExactly("west", "east");
    }

    @Test
    void convergesAfterAnInterruptedTransfer() {
        ObjectNode report = runScenario(60, """
                {"do": "interrupt", "fault": "kill", "end": "fetcher", "after_bytes": 96000, "timeout_s": 30},""");

        assertThat(report.has("failure")).isFalse();
        assertThat(report.at("/interrupted").asString()).matches("servers \\[[0-7]] after [0-9]{1,4} ms");
    }

    /** A chunk takes longer than the least response timeout, and the rooms' upkeep alone could fill the link. */
    @Test
    void healsOverNarrowbandLinkWithinTheSlowLinkBound() throws IOException {
        JsonNode await = runFile("narrowband-12.json");

        double copyBytes = await.get("bytes").asDouble() / await.get("copies").asDouble() / 2;
        assertThat(await.get("seconds").asDouble()).isLessThan(1.5 * copyBytes * 8 / 32_000 + 10);
    }

    /** Half of the servers are paused at any time, for less than the response timeout, as on an overloaded host. */
    @Test
    void busyRelaysDoNotMultiplyTheBytes() throws IOException {
        assertThat(runFile("busy-relays.json").get("over_permitted").asDouble()).isLessThanOrEqualTo(1);
    }

    /** The retries of parents without an address could take a metered server's whole budget, and they need a relay. */
    @Test
    void meteredServersBehindNatReachTheSurvivingRelay() throws IOException {
        assertThat(runFile("metered-nat-loses-relay.json").get("seconds").asDouble())
                .isLessThan(60);
    }

    /** Each of these networks once broke P4: replays and forks on a thin link, and a heal through one pair. */
    @ParameterizedTest
    @ValueSource(longs = {200, 5007})
    void healsGeneratedNetworkUnderAttack(long seed) {
        Scenario scenario = new ScenarioGenerator(seed).getScenario();

        assertThat(new SimulatedRun(scenario, new SimulatedRun.Options(1, SweepResult.BODIES_PER_EVENT, 1, false))
                        .runScenario()
                        .get("failure"))
                .isNull();
    }

    /** The two small sites take the room from the large one until the cut. */
    @Test
    void judgesDeliveryWithinEachSideOfASplit() {
        ObjectNode report = runThreeSites(100);

        assertThat(report.get("split_delivery").valueStream())
                .extracting(
                        side -> side.get("servers").asString(),
                        side -> side.get("bound_ms").asInt(),
                        side -> side.get("meets_bound").asBoolean())
                .containsExactly(
                        tuple("0-7", 2000, true),
                        tuple("0-7", 2000, true),
                        tuple("8-11", 2600, true),
                        tuple("8-11", 2600, true));
        assertThat(report.get("penalties")).isEmpty();
    }

    @Test
    void reportsLateDeliveryWithinASide() {
        assertThat(runThreeSites(0.01).get("split_delivery").valueStream())
                .extracting(side -> side.get("meets_bound").asBoolean())
                .containsExactly(true, true, false, false);
    }

    /** The backdating servers write several events in each round trip, so the tips are never equal. */
    @Test
    void awaitEndsWhileHostileMembersKeepWriting() {
        Scenario scenario = ScenarioParser.parseScenario("""
            {"name": "test", "seed": 1, "servers": 6, "users": 6, "sites": {"west": "0-2", "east": "3-5"},
             "links": [{"between": ["west", "east"], "rtt_ms": 1500, "mbit_s": 10}],
             "hostile": [{"server": 2, "behavior": "backdate_after_ban"}, {"server": 5, "behavior": "backdate_after_ban"}],
             "rooms": [{"name": "all", "count": 1, "servers": 6, "users": 6, "weight": 1}],
             "traffic": {"room_zipf": 1, "sender_zipf": 1, "body_bytes": {"median": 55, "p99": 450},
                         "text": "english", "state_change_percent": 0},
             "steps": [{"do": "cut", "groups": ["0-2", "3-5"]}, {"do": "wait", "seconds": 5}, {"do": "heal"},
                       {"do": "await_convergence", "timeout_s": 60}]}
            """);

        ObjectNode report = new SimulatedRun(scenario, new SimulatedRun.Options(1, 1, 1, false)).runScenario();

        assertThat(report.get("failure")).isNull();
    }

    @Test
    void reportsATimeout() {
        assertThat(runScenario(1, "").get("failure").asString()).startsWith("timeout after 1000 ms");
    }

    private static ObjectNode runThreeSites(double sideMegabitsPerSecond) {
        Scenario scenario = ScenarioParser.parseScenario("""
            {"name": "test", "seed": 1, "servers": 12, "users": 12, "sites": {"hub": "0-7", "west": "8-9", "east": "10-11"},
             "links": [{"between": ["hub", "west"], "rtt_ms": 100, "mbit_s": 10},
                       {"between": ["hub", "east"], "rtt_ms": 100, "mbit_s": 10},
                       {"between": ["west", "east"], "rtt_ms": 600, "mbit_s": %s}],
             "rooms": [{"name": "all", "count": 1, "servers": 12, "users": 12, "weight": 1}],
             "traffic": {"room_zipf": 1, "sender_zipf": 0, "body_bytes": {"median": 55, "p99": 450},
                         "text": "english", "state_change_percent": 0},
             "steps": [{"do": "load", "rate": 20}, {"do": "wait", "seconds": 5}, {"do": "cut", "groups": ["0-7", "8-11"]},
                       {"do": "wait", "seconds": 20}]}
            """.formatted(sideMegabitsPerSecond));
        return new SimulatedRun(scenario, new SimulatedRun.Options(1, 1, 1, false)).runScenario();
    }

    private static JsonNode runFile(String fileName) throws IOException {
        Scenario scenario = ScenarioParser.readScenario(Path.of("..", "scenarios", "dissemination", fileName));
        ObjectNode report = new SimulatedRun(scenario, new SimulatedRun.Options(1, 1, 0, false)).runScenario();
        assertThat(report.get("failure")).isNull();
        assertThat(report.get("penalties")).isEmpty();
        return report.at("/awaits/0");
    }

    private static ObjectNode runScenario(int timeoutSeconds, String stepsAfterHeal) {
        Scenario scenario = ScenarioParser.parseScenario("""
            {"name": "test", "seed": 1, "servers": 8, "users": 8, "sites": {"west": "0-3", "east": "4-7"},
             "links": [{"between": ["west", "east"], "rtt_ms": 600, "mbit_s": 0.5}],
             "rooms": [{"name": "all", "count": 1, "servers": 8, "users": 8, "weight": 1}],
             "traffic": {"room_zipf": 1, "sender_zipf": 1, "body_bytes": {"median": 55, "p99": 450},
                         "text": "english", "state_change_percent": 0},
             "steps": [{"do": "cut", "groups": ["0-3", "4-7"]},
                       {"do": "fill", "room": "all", "servers": "0-3", "events": 8000},
                       {"do": "fill", "room": "all", "servers": "4-7", "events": 8000},
                       {"do": "wait", "seconds": 10}, {"do": "heal"}, %s
                       {"do": "await_convergence", "timeout_s": %d}]}
            """.formatted(stepsAfterHeal, timeoutSeconds));
        return new SimulatedRun(scenario, new SimulatedRun.Options(1, 1, 1, false)).runScenario();
    }
}
