package org.dunmore.weft.lab.scenario;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.lab.cluster.IndexRanges;
import org.dunmore.weft.lab.load.SideDeliveries.Counts;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Judges the delivery within each side of a run's splits, real or simulated. */
final class SplitDeliveryReport {
    private final List<Counts> totals;

    /** {@code hostCounts} may have an entry of each host for one side and phase. */
    SplitDeliveryReport(List<Counts> hostCounts) {
        Map<List<Object>, Counts> merged = new LinkedHashMap<>();
        hostCounts.forEach(counts -> merged.merge(List.of(counts.side(), counts.phase()), counts, Counts::addCounts));
        totals = merged.values().stream().filter(counts -> counts.count() > 0).toList();
    }

    void putFigures(ObjectNode report) {
        ArrayNode sides = report.putArray("split_delivery");
        totals.forEach(counts -> sides.addObject()
                .put("servers", formatServers(counts))
                .put("phase", formatPhase(counts))
                .put("bound_ms", counts.side().boundMillis())
                .put("count", counts.count())
                .put("late_count", counts.lateCount())
                .put("meets_bound", counts.meetsBound()));
    }

    List<String> describeMisses() {
        return totals.stream()
                .filter(counts -> !counts.meetsBound())
                .map(counts -> "%s: %d of %d deliveries among servers %s took over %d ms, expected at most 1%%"
                        .formatted(
                                formatPhase(counts),
                                counts.lateCount(),
                                counts.count(),
                                formatServers(counts),
                                counts.side().boundMillis()))
                .toList();
    }

    private static String formatServers(Counts counts) {
        return IndexRanges.formatIndexes(Set.copyOf(counts.side().servers()));
    }

    private static String formatPhase(Counts counts) {
        return counts.phase().name().toLowerCase(Locale.ROOT);
    }
}
