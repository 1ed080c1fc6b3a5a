package org.dunmore.weft.lab.scenario;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Arithmetic on byte counters by key. An absent key counts as 0. */
final class ByteCounts {
    private ByteCounts() {}

    static <K> Map<K, Long> subtractCounts(Map<K, Long> counts, Map<K, Long> earlierCounts) {
        Map<K, Long> differences = new HashMap<>(counts);
        differences.replaceAll((key, count) -> count - earlierCounts.getOrDefault(key, 0L));
        return differences;
    }

    static <K> Map<K, Long> sumCounts(Stream<Map<K, Long>> counts) {
        return counts.flatMap(map -> map.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
    }
}
