package org.dunmore.weft.federation.live;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistanceVectorTest {
    private static final int LINK_COUNT = 4;
    private static final int HASH_RANGE = 120;

    /** The hashes lie so close that entries are ambiguous, and around {@code center} they change sign or overflow. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000, Integer.MAX_VALUE})
    void distancesEqualThoseOfAnExhaustiveSearch(int center) {
        Random random = new Random(center);
        for (int round = 0; round < 200; round++) {
            Set<Integer> hashes = drawValues(random, center, 6);
            List<Set<Integer>> reports = IntStream.range(0, LINK_COUNT)
                    .mapToObj(_ -> drawValues(random, center, 4))
                    .toList();
            int maxDistance = 1 + random.nextInt(2 * DistanceVector.MAX_DISTANCE);
            DistanceVector<Integer, Integer> vector = new DistanceVector<>(hashes, hash -> hash);
            for (int link = 0; link < LINK_COUNT; link++) {
                vector.addReport(link, reports.get(link), link % 2, maxDistance);
            }

            assertThat(vector.getReachableMembers())
                    .isEqualTo(searchDistances(hashes, reports, -1, maxDistance).keySet());
            for (int link = 0; link < LINK_COUNT; link++) {
                Map<Integer, Integer> distances = new HashMap<>();
                vector.forEachDistance(link, distances::put);
                assertThat(distances).isEqualTo(searchDistances(hashes, reports, link, maxDistance));
            }
        }
    }

    @Test
    void reportTakesOneLookupForEachEntry() {
        Set<Integer> hashes =
                IntStream.range(0, 1000).map(index -> 1000 * index).boxed().collect(Collectors.toSet());
        AtomicInteger lookupCount = new AtomicInteger();
        DistanceVector<Integer, Integer> vector = new DistanceVector<>(hashes, hash -> {
            lookupCount.incrementAndGet();
            return hash;
        });
        lookupCount.set(0);

        vector.addReport(0, Set.of(3, 5016), 1, DistanceVector.MAX_DISTANCE);

        assertThat(vector.getReachableMembers()).containsExactlyInAnyOrder(0, 5000);
        assertThat(lookupCount).hasValue(2);
    }

    private static Set<Integer> drawValues(Random random, int center, int count) {
        return random.ints(count, -HASH_RANGE / 2, HASH_RANGE / 2)
                .mapToObj(offset -> center + offset)
                .collect(Collectors.toSet());
    }

    private static Map<Integer, Integer> searchDistances(
            Set<Integer> hashes, List<Set<Integer>> reports, int excludedLink, int maxDistance) {
        Map<Integer, Integer> distances = new HashMap<>();
        for (int link = 0; link < LINK_COUNT; link++) {
            for (int distance = link % 2; distance <= Math.min(maxDistance, DistanceVector.MAX_DISTANCE); distance++) {
                for (int hash : hashes) {
                    if (link != excludedLink && reports.get(link).contains(hash + distance)) {
                        distances.merge(hash, Math.max(1, distance), Math::min);
                    }
                }
            }
        }
        return distances;
    }
}
