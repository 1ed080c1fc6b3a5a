package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.scenario.GeneratedScenario.Feature;
import org.junit.jupiter.api.Test;

class ScenarioGeneratorTest {
    @Test
    void seedsGiveValidRepeatableScenariosWithEveryFeature() {
        Set<Feature> features = EnumSet.noneOf(Feature.class);
        Set<Feature> campFeatures = EnumSet.noneOf(Feature.class);
        for (long seed = 1; seed <= 100; seed++) {
            ScenarioGenerator generator = new ScenarioGenerator(seed);
            Scenario scenario = generator.getScenario();
            features.addAll(generator.getFeatures());
            assertThat(scenario.source())
                    .isEqualTo(new ScenarioGenerator(seed).getScenario().source());
            assertThat(scenario.cluster().serverCount).isBetween(20, 150);
            assertThat(scenario.cluster().sites).hasSizeBetween(2, 8);
            CampScenarioGenerator camps = new CampScenarioGenerator(seed);
            campFeatures.addAll(camps.getFeatures());
            assertThat(camps.getScenario().source())
                    .isEqualTo(new CampScenarioGenerator(seed).getScenario().source());
        }
        assertThat(features)
                .isEqualTo(EnumSet.complementOf(EnumSet.of(Feature.RANDOM_TEXT, Feature.MEGOLM, Feature.COLLAPSE)));
        assertThat(campFeatures)
                .containsExactly(Feature.NO_LABELS, Feature.NAT, Feature.LOAD, Feature.RANDOM_TEXT, Feature.COLLAPSE);
    }

    @Test
    void mixedSeedsGiveValidRepeatableScenariosOfEveryKind() {
        Set<NetworkKind> kinds = EnumSet.noneOf(NetworkKind.class);
        for (long seed = 1; seed <= 70; seed++) {
            NetworkKind kind = NetworkKind.MIXED.selectKind(seed);
            kinds.add(kind);
            assertThat(NetworkKind.MIXED.generateScenario(seed).getScenario().source())
                    .isEqualTo(kind.generateScenario(seed).getScenario().source());
        }
        assertThat(kinds).isEqualTo(EnumSet.complementOf(EnumSet.of(NetworkKind.MIXED)));
    }

    @Test
    void healOfALineLinksOnlyNeighboringSites() {
        Scenario scenario = new LineScenarioGenerator(1).getScenario();
        Topology topology = createFinalTopology(scenario);
        List<Integer> servers = scenario.cluster().sites.values().stream()
                .map(Collections::min)
                .sorted()
                .toList();
        for (int first = 0; first < servers.size(); first++) {
            for (int second = first + 1; second < servers.size(); second++) {
                assertThat(topology.isLinked(servers.get(first), servers.get(second)))
                        .isEqualTo(second == first + 1);
            }
        }
    }

    @Test
    void onePairHealLinksExactlyOnePair() {
        LongStream.rangeClosed(1, 100)
                .mapToObj(ScenarioGenerator::new)
                .filter(generator -> generator.getFeatures().contains(Feature.ONE_PAIR))
                .forEach(generator -> assertThat(countPairsAcrossFirstCut(generator.getScenario()))
                        .isOne());
    }

    @Test
    void everyFillOfCampsHasARoom() {
        for (long seed = 101; seed <= 200; seed++) {
            Scenario scenario = new CampScenarioGenerator(seed).getScenario();
            for (Step.Fill fill : listSteps(scenario, Step.Fill.class)) {
                assertThat(scenario.population().rooms())
                        .as("rooms of seed %d for %s", seed, fill)
                        .anyMatch(room -> room.className().equals(fill.roomClass())
                                && !Collections.disjoint(room.servers(), fill.servers()));
            }
        }
    }

    /** Applies the last cut and the first block. */
    private static Topology createFinalTopology(Scenario scenario) {
        Topology topology = new Topology(scenario.population())
                .withCut(listSteps(scenario, Step.Cut.class).getLast().groups());
        for (List<Set<Integer>> pair :
                listSteps(scenario, Step.Block.class).getFirst().pairs()) {
            topology = topology.withBlock(pair.getFirst(), pair.getLast());
        }
        return topology;
    }

    private static long countPairsAcrossFirstCut(Scenario scenario) {
        List<Step.Cut> cuts = listSteps(scenario, Step.Cut.class);
        Topology topology = createFinalTopology(scenario);
        long pairCount = 0;
        for (int first : cuts.getFirst().groups().getFirst()) {
            for (int second : cuts.getFirst().groups().getLast()) {
                pairCount += topology.isLinked(first, second) ? 1 : 0;
            }
        }
        return pairCount;
    }

    private static <T> List<T> listSteps(Scenario scenario, Class<T> type) {
        return scenario.steps().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
