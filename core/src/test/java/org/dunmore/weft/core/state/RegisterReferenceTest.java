package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.PEER;
import static org.dunmore.weft.core.state.RegisterChange.USERS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.state.RegisterHistory.Node;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the incremental resolution with {@link ReferenceRegisters}. The property {@code weft.seeds} scales the run. */
class RegisterReferenceTest {
    private static final int SEED_COUNT = Integer.getInteger("weft.seeds", 100);

    @ParameterizedTest
    @EnumSource(names = {"WEFT_2", "WEFT_3"})
    void equalsTheReferenceInAnyOrderOfArrival(RoomVersion version) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            compareWithReference(version, seed, seed % 100 == 0 ? 500 : 100);
        }
    }

    @Test
    @ExpectedToFail(
            value = "an undecided default that is later canceled queues the claim of the change",
            withExceptions = AssertionError.class)
    void noChangeHoldsWithoutItsSendersJoinOnARareSeed() {
        compareWithReference(RoomVersion.WEFT_3, 5798, 60);
    }

    private static void compareWithReference(RoomVersion version, int seed, int stepCount) {
        RegisterHistory history = RegisterHistory.createMixedHistory(version, seed, stepCount);
        boolean hasTwoCreators = history.getState().getPowerLevels().isCreator(PEER);
        List<ReferenceRegisters> expected = ReferenceRegisters.resolveHistory(
                version, history.nodes, hasTwoCreators ? Set.of(CREATOR, PEER) : Set.of(CREATOR));
        assertState(history.graph, history.frontier, expected.getLast(), seed);

        // Another server gets the events in another order, some of them erased, with rollbacks and restarts.
        MemoryStore store = new MemoryStore();
        StateGraph graph = new StateGraph(store, 1);
        int[] frontiersAfter = new int[history.nodes.size()];
        int current = StateGraph.EMPTY_FRONTIER;
        List<Node> remaining = new ArrayList<>(history.nodes);
        Collections.shuffle(remaining, history.random);
        while (!remaining.isEmpty()) {
            Node node = remaining.stream()
                    .filter(other -> other.past().stream().allMatch(index -> frontiersAfter[index] != 0))
                    .findFirst()
                    .orElseThrow();
            int[] parents =
                    node.past().stream().map(index -> frontiersAfter[index]).toArray();
            int before = graph.mergeFrontiers(parents, parents.length);
            List<String> unresolvedVerdicts = listMessageVerdicts(graph, before, history);
            assertState(graph, before, expected.get(node.index()), seed);
            assertThat(unresolvedVerdicts)
                    .as("messages, seed %d", seed)
                    .isEqualTo(listMessageVerdicts(graph, before, history));
            Event event = node.index() % 4 == 1
                    ? TestEvents.createEvent(
                            node.event().id().getLeadingWord(),
                            false,
                            0,
                            node.event().body().eraseContent(null))
                    : node.event();
            assertThat(graph.findViolation(before, event)).isNull();
            int after = graph.addStateEvent(before, event, node.index());
            assertThat(graph.getStateEvent(
                                    after, event.body().type(), event.body().stateKey())
                            .getId())
                    .isEqualTo(event.id());
            int merged = graph.mergeFrontiers(new int[] {current, after}, 2);
            var _ = graph.prepareState(merged, history.random.nextInt(100));
            if (history.random.nextInt(8) == 0) {
                graph.rollback();
                continue;
            }
            graph.commit();
            remaining.remove(node);
            frontiersAfter[node.index()] = after;
            current = merged;
            graph = history.random.nextInt(stepCount / 2) == 0 ? new StateGraph(store, 1) : graph;
        }
        assertState(graph, current, expected.getLast(), seed);
        assertState(new StateGraph(store, 1), current, expected.getLast(), seed);
        assertThat(graph.getState(current).computeDigest())
                .isEqualTo(history.getState().computeDigest());
    }

    /** The first verdict that needs a resolution caches it, so the users start at an index that varies. */
    private static List<String> listMessageVerdicts(StateGraph graph, int frontier, RegisterHistory history) {
        List<String> users = new ArrayList<>(USERS);
        Collections.rotate(users, frontier / 2 + history.nodes.size());
        return users.stream()
                .map(user -> graph.findMessageViolation(frontier, graph.findUser(user), "m.room.topic"))
                .toList();
    }

    private static void assertState(StateGraph graph, int frontier, ReferenceRegisters expected, int seed) {
        RoomState state = graph.getState(frontier);
        assertThat(listPositions(state.listNewlyCanceled(RoomState.EMPTY)))
                .as("canceled events, seed %d", seed)
                .isEqualTo(expected.listCanceledEvents());
        assertThat(listPositions(state.listEvents(_ -> true)))
                .as("state, seed %d", seed)
                .isEqualTo(expected.listStateEvents());
        Map<String, Integer> entryWinners = state.listLevelEntries().stream()
                .collect(Collectors.toMap(
                        entry -> (entry.section().isEmpty() || entry.section().equals("users")
                                        ? ""
                                        : entry.section() + "/")
                                + entry.name(),
                        entry -> entry.winner().getPosition()));
        assertThat(entryWinners).as("levels, seed %d", seed).isEqualTo(expected.getEntryWinners());
    }

    private static List<Integer> listPositions(List<StateEvent> events) {
        return events.stream().map(StateEvent::getPosition).sorted().toList();
    }
}
