package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.dunmore.weft.lab.load.GapMeter;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.RoomClass;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.network.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AwaitReportTest {
    private static final Map<String, Set<Integer>> SITES = Map.of("west", Set.of(0), "east", Set.of(1));

    /** 100,000 bytes a second. */
    private static final Link LINK = new Link("west", "east", 600, 0.8, 0);

    /** An event has 164 body bytes that compress to 82, so its copy has 100 bytes. */
    @ParameterizedTest
    @CsvSource({"100000, 100000, 160", "100000, 0, 160", "20000, 200000, 310", "30000, 30000, 60", "0, 0, 60"})
    void boundFollowsTheDirectionWithTheLargerGap(long westEventCount, long eastEventCount, int boundSeconds) {
        List<AwaitReport.HostFigures> hosts = List.of(createHost(0, westEventCount), createHost(1, eastEventCount));
        assertThat(describeAwait(hosts, boundSeconds - 0.1)).isEmpty();
        assertThat(describeAwait(hosts, boundSeconds + 0.1))
                .hasValueSatisfying(
                        message -> assertThat(message).endsWith("at most %.1f s".formatted((double) boundSeconds)));
    }

    @Test
    void gapMeterAttributesOnlyMissingEventsToTheirServers() {
        RoomClass.Range two = new RoomClass.Range(2, 2);
        Population population =
                Population.createPopulation(1, 2, 2, Set.of(), List.of(new RoomClass("room", 1, two, two, 1)), 1);
        Topology connected = new Topology(population);
        GapMeter meter = new GapMeter(population);
        meter.changeTopology(connected.withCut(List.of(Set.of(0), Set.of(1))));
        meter.recordEvent(0, 0, "abc");
        meter.recordEvent(0, 1, "a");
        meter.recordEvent(0, 0, "abcde");
        meter.changeTopology(connected);
        meter.recordEvent(0, 1, "live");
        assertThat(meter.takeGap().origins())
                .containsExactly(new GapMeter.Origin(0, 2, 10), new GapMeter.Origin(1, 1, 2));
        assertThat(meter.takeGap().origins()).isEmpty();
    }

    private static AwaitReport.HostFigures createHost(int server, long eventCount) {
        GapMeter.Origin origin = new GapMeter.Origin(server, eventCount, 164 * eventCount);
        return new AwaitReport.HostFigures(
                new UsageMeter.Usage(List.of(), List.of(), 0, 0, 0),
                new GapMeter.Gap(eventCount, origin.bodyBytes(), 82 * eventCount, 0, 1, List.of(origin)),
                0,
                0);
    }

    private static Optional<String> describeAwait(List<AwaitReport.HostFigures> hosts, double seconds) {
        long endMicros = Math.round(seconds * 1e6);
        ConvergenceWaiter.Result result = new ConvergenceWaiter.Result(endMicros, endMicros, Map.of(), List.of());
        return new AwaitReport(0, 0, 0, result, endMicros, hosts).describeLateConvergence(List.of(LINK), SITES);
    }
}
