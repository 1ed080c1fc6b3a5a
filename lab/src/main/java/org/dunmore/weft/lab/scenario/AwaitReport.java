package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;
import static org.dunmore.weft.lab.scenario.RunContext.convertToSeconds;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.dunmore.weft.lab.load.GapMeter;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.dunmore.weft.lab.network.Link;
import tools.jackson.databind.node.ObjectNode;

/** The figures of one {@code await_convergence} step. Times are on the run clock. */
record AwaitReport(
        int stepIndex,
        long clockStartMicros,
        long stepStartMicros,
        ConvergenceWaiter.Result servers,
        long clientsEndMicros,
        List<HostFigures> hosts) {
    private static final double PROMISED_SECONDS = 60;
    private static final double SLOW_LINK_FACTOR = 1.5;
    private static final double SLOW_LINK_EXTRA_SECONDS = 10;

    /** Polling starts with the step, so a convergence found this soon after it may have happened long before. */
    private static final long FIRST_POLL_MICROS = 5_000_000;

    /** {@code contactBytes} also counts the earlier heals since the previous await. Both are 0 without a heal. */
    record HostFigures(UsageMeter.Usage usage, GapMeter.Gap gap, long cutBytes, long contactBytes) {}

    double getSeconds() {
        return convertToSeconds(servers.endMicros() - clockStartMicros);
    }

    long sumGaps(ToLongFunction<GapMeter.Gap> getValue) {
        return hosts.stream().map(HostFigures::gap).mapToLong(getValue).sum();
    }

    /** Returns the gap of all hosts. Each of them counts every straddling room. */
    private GapMeter.Gap getGap() {
        return new GapMeter.Gap(
                sumGaps(GapMeter.Gap::missingEventCount),
                sumGaps(GapMeter.Gap::bodyBytes),
                sumGaps(GapMeter.Gap::compressedBodyBytes),
                sumGaps(GapMeter.Gap::liveEventCount),
                hosts.getFirst().gap.straddlingRoomCount(),
                hosts.stream().flatMap(host -> host.gap.origins().stream()).toList());
    }

    /** Describes how the await broke P4's time bound, if it did. {@code sites} has the servers of each end of a link. */
    Optional<String> describeLateConvergence(List<Link> links, Map<String, Set<Integer>> sites) {
        GapMeter.Gap gap = getGap();
        double boundSeconds = PROMISED_SECONDS;
        for (Link link : links) {
            // Each direction has the link's rate, and is assumed to carry all that the site at its end did not send.
            for (String site : List.of(link.firstSite(), link.secondSite())) {
                double copySeconds = gap.getCopyBytesFromOutside(requireNonNull(sites.get(site)))
                        * 8
                        / (link.megabitsPerSecond() * 1e6);
                boundSeconds = Math.max(boundSeconds, SLOW_LINK_FACTOR * copySeconds + SLOW_LINK_EXTRA_SECONDS);
            }
        }
        return getSeconds() > boundSeconds && servers.endMicros() - stepStartMicros > FIRST_POLL_MICROS
                ? Optional.of("step %d converged in %.1f s, expected at most %.1f s"
                        .formatted(stepIndex, getSeconds(), boundSeconds))
                : Optional.empty();
    }

    ObjectNode formatJson() {
        long missingEventCount = sumGaps(GapMeter.Gap::missingEventCount);
        long contactBytes = hosts.stream().mapToLong(HostFigures::contactBytes).sum();
        ObjectNode json = MatrixClient.createObject()
                .put("step", stepIndex)
                .put("seconds", getSeconds())
                .put("timed_out", !servers.problems().isEmpty())
                .put("small_rooms_seconds", convertToSeconds(servers.smallRoomsEndMicros() - clockStartMicros))
                .put("client_catch_up_seconds", convertToSeconds(clientsEndMicros - clockStartMicros))
                .put("missing_events", missingEventCount)
                .put("body_bytes", sumGaps(GapMeter.Gap::bodyBytes))
                .put("body_bytes_compressed", sumGaps(GapMeter.Gap::compressedBodyBytes));
        if (contactBytes > 0) {
            double permittedBytes = getGap().getPermittedBytes();
            json.put(
                            "cut_bytes",
                            hosts.stream().mapToLong(HostFigures::cutBytes).sum())
                    .put("cut_bytes_all_contacts", contactBytes)
                    .put("cut_bytes_permitted", Math.round(permittedBytes));
            if (missingEventCount > 0) {
                json.put("cut_bytes_over_permitted", RunReport.roundValue(contactBytes / permittedBytes))
                        .put(
                                "bytes_per_missing_event",
                                RunReport.roundValue((double) contactBytes / missingEventCount));
            }
        }
        RunReport.putUsage(json, hosts.stream().map(HostFigures::usage).toList());
        ObjectNode serverSeconds = json.putObject("server_seconds");
        servers.serverEndMicros()
                .forEach((server, micros) ->
                        serverSeconds.put(server.toString(), convertToSeconds(micros - clockStartMicros)));
        return json;
    }
}
