package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.MemorySwapFile;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares {@link StateGraph} with the reference on random histories, arrival orders, rollbacks and reloads. */
@Tag("slow")
class StateGraphPropertyTest {
    private final Map<ReferenceEvent, Integer> frontiersAfter = new HashMap<>();
    private final Map<Frontier, Integer> frontierIds = new HashMap<>();
    private Random random;
    private List<ReferenceEvent> history;
    private RandomHistory generator;
    private int openCount;
    private StateGraph graph;

    private record Frontier(Set<ReferenceEvent> elements, boolean isLegacy) {}

    static IntStream listSeeds() {
        // In seed 613 the verdict of a server seal depends on the level of a third user.
        // In seeds 2318, 14810 and 18851 a legacy event is authorized only because v2.1 undid one of its ancestors.
        // In seeds 2332, 6067 and 9539 the lineage of a conflicted legacy event omits a join that v2.1 undid.
        return IntStream.concat(
                IntStream.range(0, Integer.getInteger("weft.state.seeds", 150)),
                IntStream.of(613, 2318, 2332, 6067, 9539, 14810, 18851));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesReference(int seed) {
        checkHistory(RoomVersion.MATRIX_12, seed);
    }

    /** The expected states are those of the first arrival order. The checker is the independent reference. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void resolvesRankedRoomsAlikeInEveryOrder(int seed) {
        checkHistory(RoomVersion.WEFT_1, seed);
    }

    private void checkHistory(RoomVersion version, int seed) {
        generator = new RandomHistory(version, seed);
        random = generator.random;
        history = generator.history;
        replayHistory();
        replayHistory();
        history.stream()
                .filter(event -> !event.isLegacy)
                .filter(event ->
                        event.frontier.size() > 1 || event.frontier.stream().anyMatch(element -> element.isLegacy))
                .forEach(SurvivalProperty::assertUncontestedChangesSurvive);
    }

    private void replayHistory() {
        MemoryStore store = new MemoryStore();
        graph = openGraph(store);
        frontiersAfter.clear();
        frontierIds.clear();
        while (frontiersAfter.size() < history.size()) {
            Set<Frontier> committedFrontiers = new HashSet<>(frontierIds.keySet());
            List<ReferenceEvent> pack = new ArrayList<>();
            for (int size = 1 + random.nextInt(20); size > 0 && frontiersAfter.size() < history.size(); size--) {
                pack.add(generator.chooseElement(history.stream()
                        .filter(event -> !frontiersAfter.containsKey(event)
                                && frontiersAfter.keySet().containsAll(event.parents))
                        .toList()));
                ingestEvent(pack.getLast());
            }
            if (random.nextInt(4) == 0) {
                graph.rollback();
                pack.forEach(frontiersAfter::remove);
                frontierIds.keySet().retainAll(committedFrontiers);
            } else {
                graph.commit();
            }
            if (random.nextInt(4) == 0) {
                graph = openGraph(store);
            }
        }
        for (ReferenceEvent event : history.reversed()) {
            assertState(graph.getState(frontiersAfter.get(event)), event.stateAfter);
        }
        assertKeyListsAndDigest(graph.getState(frontiersAfter.get(history.getLast())));
    }

    private void assertKeyListsAndDigest(RoomState state) {
        List<StateEvent> events = IntStream.range(0, graph.getCommittedEventCount())
                .mapToObj(graph::getEvent)
                .toList();
        state.forEach(current -> assertThat(graph.listEventsOfKey(current.getType(), current.getStateKey()))
                .isEqualTo(events.stream()
                        .filter(event -> event.change.key().equals(current.change.key()))
                        .toList()));
        ByteWriter ids = new ByteWriter();
        state.listEvents(_ -> true).stream().map(StateEvent::getId).sorted().forEach(id -> id.write(ids));
        assertThat(state.computeDigest()).isEqualTo(Sha256.hash(ids.toByteArray()));
    }

    /** Half of the graphs get a cache of a few small pages, which holds no decoded power levels event. */
    private StateGraph openGraph(MemoryStore store) {
        PageCache pages =
                ++openCount % 2 == 0 ? store.createPageCache() : new PageCache(new MemorySwapFile(), 512, 0, 32);
        return new StateGraph(
                store,
                7,
                new StateCaches(pages),
                position -> history.get(position).event.body());
    }

    private void ingestEvent(ReferenceEvent expected) {
        int[] frontiers =
                expected.parents.stream().mapToInt(frontiersAfter::get).toArray();
        int frontier =
                graph.getFrontierBefore(graph.mergeFrontiers(frontiers, frontiers.length), expected.event.format());
        assertThat(frontierIds.computeIfAbsent(
                        new Frontier(Set.copyOf(expected.frontier), expected.isLegacy), _ -> frontier))
                .isEqualTo(frontier);
        assertThat(graph.findViolation(frontier, expected.event) == null).isEqualTo(expected.isAuthorized);
        if (random.nextBoolean()) {
            assertState(graph.getState(frontier), expected.stateBefore);
        }
        graph.getState(frontiersAfter.getOrDefault(generator.chooseElement(history), StateGraph.EMPTY_FRONTIER))
                .forEach(event -> assertThat(graph.includesEvent(frontier, event))
                        .isEqualTo(expected.ancestors.contains(history.get(event.getPosition()))));
        frontiersAfter.put(
                expected,
                expected.isAcceptedState()
                        ? graph.addStateEvent(frontier, expected.event, history.indexOf(expected))
                        : frontier);
    }

    private static void assertState(RoomState state, Map<String, ReferenceEvent> expected) {
        Map<String, EventId> actualIds = new TreeMap<>();
        state.forEach(event -> actualIds.put(event.getType() + "|" + event.getStateKey(), event.getId()));
        Map<String, EventId> expectedIds = new TreeMap<>();
        expected.forEach((key, event) -> expectedIds.put(key, event.event.id()));
        assertThat(actualIds).isEqualTo(expectedIds);
        assertThat(state.size()).isEqualTo(expected.size());
    }
}
