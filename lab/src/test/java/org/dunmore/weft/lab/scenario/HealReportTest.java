package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.lab.load.FlowFloor;
import org.dunmore.weft.lab.load.Gap;
import org.dunmore.weft.lab.load.GapMeter;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.RoomClass;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.network.Link;
import org.dunmore.weft.lab.network.LinkTable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Three sites of one server each: a reaches c directly at 0.08 Mbit/s, and through b at 0.8. */
class HealReportTest {
    private static final Map<String, Set<Integer>> SITES = Map.of("a", Set.of(0), "b", Set.of(1), "c", Set.of(2));
    private static final List<Link> LINKS = List.of(
            new Link("a", "b", 50, 8, 0), new Link("b", "c", 600, 0.8, 0.4, 0), new Link("a", "c", 600, 0.08, 0));

    private long nowMicros;
    private LinkTable links = new LinkTable(3, SITES, LINKS, Set.of());
    private Topology connected = new Topology(createPopulation(Set.of()));
    private GapMeter meter = new GapMeter(createPopulation(Set.of()), () -> nowMicros);

    @Test
    void judgesByTheWidestPath() {
        recordGap(0);
        HealReport report = judgeHeal(connected, 60.1);
        assertThat(report.getFloorSeconds()).isBetween(18.0, 18.1);
        assertThat(report.getTargetSeconds()).isBetween(37.0, 37.2);
        assertThat(report.describeLateConvergence()).hasValue("step 0 converged in 60.1 s, expected at most 60.0 s");
    }

    @Test
    void usesTheRateOfTheGapsDirection() {
        recordGap(2);
        HealReport report = judgeHeal(connected, 63);
        assertThat(report.getBoundSeconds()).isBetween(64.0, 64.2);
        assertThat(report.describeLateConvergence()).isEmpty();
    }

    @Test
    void avoidsBlockedPairs() {
        recordGap(0);
        assertThat(judgeHeal(connected.withBlock(Set.of(1), Set.of(2)), 0).getFloorSeconds())
                .isBetween(180.0, 181.0);
    }

    @Test
    void avoidsHostileRelays() {
        connected = new Topology(createPopulation(Set.of(1)));
        meter = new GapMeter(createPopulation(Set.of(1)), () -> nowMicros);
        recordGap(0);
        assertThat(judgeHeal(connected, 0).getFloorSeconds()).isBetween(180.0, 181.0);
    }

    @Test
    void followsAChangedLink() {
        recordGap(0);
        links = links.withLink(new Link("c", "a", 10, 1, 8, 0));
        assertThat(judgeHeal(connected, 0).getFloorSeconds()).isBetween(1.8, 1.9);
    }

    @Test
    void omitsWhatAnEarlierAwaitDelivered() {
        recordGap(2);
        judgeHeal(connected.withCut(List.of(Set.of(0), Set.of(1, 2))), 0);
        assertThat(judgeHeal(connected, 0).getFloorSeconds()).isBetween(1.8, 1.9);
        assertThat(judgeHeal(connected, 0).getFloorSeconds()).isZero();
    }

    @Test
    void flowFloorAddsParallelLinks() {
        recordGap(0);
        assertThat(FlowFloor.computeSeconds(judgeHeal(connected, 0).gap(), links))
                .isBetween(16.3, 16.5);
    }

    @Test
    void uplinkLimitsAllLinksOfItsSiteTogether() {
        links = new LinkTable(
                3,
                SITES,
                Stream.concat(LINKS.stream(), Stream.of(new Link(Link.OUTSIDE, "c", 600, 0.4, 8, 0)))
                        .toList(),
                Set.of());
        recordGap(0);
        HealReport report = judgeHeal(connected, 0);
        assertThat(report.getFloorSeconds()).isBetween(36.0, 36.1);
        assertThat(FlowFloor.computeSeconds(report.gap(), links)).isBetween(36.0, 36.1);
    }

    @Test
    void liveTrafficOnHalfOfTheLinksDoublesTheFlowFloor() {
        recordGap(0);
        meter.changeTopology(connected);
        IntStream.range(0, 5500).forEach(_ -> meter.recordEvent(0, 1, ""));
        nowMicros += 10_000_000;
        assertThat(FlowFloor.computeSeconds(judgeHeal(connected, 0).gap(), links))
                .isBetween(32.6, 33.0);
    }

    /** Empty bodies compress to almost nothing, so one copy has 18 bytes an event: 1.8 MB. */
    private void recordGap(int origin) {
        meter.changeTopology(connected.withCut(List.copyOf(SITES.values())));
        IntStream.range(0, 100_000).forEach(_ -> meter.recordEvent(0, origin, ""));
    }

    private HealReport judgeHeal(Topology topology, double seconds) {
        meter.changeTopology(topology);
        // The hosts of a run exchange their gaps as JSON.
        Gap gap =
                JsonMapper.shared().readValue(JsonMapper.shared().writeValueAsString(meter.takeGap(links)), Gap.class);
        return new HealReport(0, seconds, false, Map.of(), gap, links, 0, Map.of());
    }

    private static Population createPopulation(Set<Integer> hostileServers) {
        RoomClass.Range three = new RoomClass.Range(3, 3);
        return Population.createPopulation(
                1, 3, 3, hostileServers, List.of(new RoomClass("room", 1, three, three, 1, null)), 1);
    }
}
