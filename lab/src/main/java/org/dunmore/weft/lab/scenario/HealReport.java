package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.dunmore.weft.lab.load.FlowFloor;
import org.dunmore.weft.lab.load.Gap;
import org.dunmore.weft.lab.network.Link;
import org.dunmore.weft.lab.network.LinkTable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Judges one await, real or simulated, by the widest available paths. Times count from the start of its clock.
 *
 * @param seconds the convergence time
 * @param serverSeconds each server's convergence time, by index
 * @param linkChangeSeconds when a link last changed; 0 if none has since the clock started
 * @param linkBytes the IP bytes since servers reconnected, by index in {@link Scenario#listCountedFlows}; empty if
 *     none reconnected
 */
record HealReport(
        int stepIndex,
        double seconds,
        boolean timedOut,
        Map<Integer, Double> serverSeconds,
        Gap gap,
        LinkTable links,
        double linkChangeSeconds,
        Map<Integer, Long> linkBytes) {
    static final double MIN_TARGET_SECONDS = 10;

    private static final double TARGET_COPIES = 1.5;
    private static final double FLOW_TARGET_COPIES = 1.25;
    private static final double MIN_BOUND_SECONDS = 60;

    /** The share of a link that honest servers may use because of an attack. */
    private static final double PERMITTED_ATTACK_SHARE = 0.1;

    /** Returns the time that the busiest direction of a link needs if each missing event takes its widest paths once. */
    double getFloorSeconds() {
        return IntStream.range(0, links.getDirections().size())
                .mapToDouble(direction -> gap.getCopyBytes(direction)
                        * 8
                        / (links.getDirections().get(direction).megabitsPerSecond() * 1e6))
                .max()
                .orElse(0);
    }

    /** Returns the performance target. The floor has the links' final rates, so it counts from their last change. */
    double getTargetSeconds() {
        return linkChangeSeconds + MIN_TARGET_SECONDS + TARGET_COPIES * getFloorSeconds();
    }

    /** Returns P4's bound. */
    double getBoundSeconds() {
        return Math.max(MIN_BOUND_SECONDS, getTargetSeconds());
    }

    /** Describes how the await broke P4's bound, if it did. */
    Optional<String> describeLateConvergence() {
        return seconds > getBoundSeconds()
                ? Optional.of("step %d converged in %.1f s, expected at most %.1f s"
                        .formatted(stepIndex, seconds, getBoundSeconds()))
                : Optional.empty();
    }

    void putFigures(ObjectNode json) {
        double flowFloorSeconds = FlowFloor.computeSeconds(gap, links);
        double flowTargetSeconds = linkChangeSeconds + MIN_TARGET_SECONDS + FLOW_TARGET_COPIES * flowFloorSeconds;
        json.put("timed_out", timedOut)
                .put("judged_seconds", seconds)
                .put("floor_seconds", RunReport.roundValue(getFloorSeconds()))
                .put("target_seconds", RunReport.roundValue(getTargetSeconds()))
                .put("meets_target", seconds <= getTargetSeconds() && !timedOut)
                .put("flow_floor_seconds", RunReport.roundValue(flowFloorSeconds))
                .put("flow_target_seconds", RunReport.roundValue(flowTargetSeconds))
                .put("meets_flow_target", seconds <= flowTargetSeconds && !timedOut)
                .put("bound_seconds", RunReport.roundValue(getBoundSeconds()));
        ObjectNode siteSeconds = json.putObject("site_seconds");
        links.getSites()
                .forEach((site, servers) -> serverSeconds.entrySet().stream()
                        .filter(entry -> servers.contains(entry.getKey()))
                        .mapToDouble(Map.Entry::getValue)
                        .max()
                        .ifPresent(maxSeconds -> siteSeconds.put(site, maxSeconds)));
        ArrayNode linkReports = json.putArray("links");
        for (int direction = 0; direction < linkBytes.size() / 2; direction += 2) {
            putLink(linkReports.addObject(), direction);
        }
    }

    private void putLink(ObjectNode json, int direction) {
        Link link = links.getDirections().get(direction);
        long forwardBytes = requireNonNull(linkBytes.get(direction));
        long reverseBytes = requireNonNull(linkBytes.get(direction + 1));
        long hostileForwardBytes =
                requireNonNull(linkBytes.get(links.getDirections().size() + direction));
        long hostileReverseBytes =
                requireNonNull(linkBytes.get(links.getDirections().size() + direction + 1));
        json.putArray("between").add(link.firstSite()).add(link.secondSite());
        json.putArray("mbit_s").add(link.megabitsPerSecond()).add(link.reverseMegabitsPerSecond());
        json.putArray("bytes").add(forwardBytes + hostileForwardBytes).add(reverseBytes + hostileReverseBytes);
        json.putArray("floor_bytes").add(gap.getCopyBytes(direction)).add(gap.getCopyBytes(direction + 1));
        double permittedBytes = gap.getPermittedBytes(direction);
        if (hostileForwardBytes + hostileReverseBytes > 0) {
            json.putArray("hostile_bytes").add(hostileForwardBytes).add(hostileReverseBytes);
            permittedBytes += PERMITTED_ATTACK_SHARE
                    * seconds
                    * (link.megabitsPerSecond() + link.reverseMegabitsPerSecond())
                    * 1e6
                    / 8;
        }
        if (gap.missingEventCount() > 0) {
            json.put("over_permitted", RunReport.roundValue((forwardBytes + reverseBytes) / permittedBytes));
        }
    }
}
