package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestEvents.createMemberBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ObjectNode;

/** Compares {@link StateGraph} with the reference on random histories, arrival orders, rollbacks and reloads. */
class StateGraphPropertyTest {
    private static final long DECADE_MILLIS = 3652L * 24 * 3_600_000;
    private static final List<String> USERS = List.of(CREATOR, "@a:home", "@b:east", "@c:east", "@d:west", "@e:south");

    private final List<ReferenceEvent> history = new ArrayList<>();
    private final Map<ReferenceEvent, Integer> frontiersAfter = new HashMap<>();
    private final Map<Frontier, Integer> frontierIds = new HashMap<>();
    private Random random;
    private int legacyEventCount;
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
        random = new Random(seed);
        legacyEventCount = seed % 3 == 0 ? 0 : random.nextInt(250);
        generateHistory(seed % 50 == 0);
        replayHistory();
        replayHistory();
        history.stream()
                .filter(event -> !event.isLegacy)
                .filter(event ->
                        event.frontier.size() > 1 || event.frontier.stream().anyMatch(element -> element.isLegacy))
                .forEach(SurvivalProperty::assertUncontestedChangesSurvive);
    }

    /** If {@code isWide}, the history has more concurrent state events than a frontier record lists. */
    private void generateHistory(boolean isWide) {
        appendEvent(createBody(CREATOR, EventTypes.CREATE, "", "{}"), List.of());
        appendEvent(createMemberBody(CREATOR, CREATOR, "join"), List.of(history.getLast()));
        appendEvent(
                createBody(CREATOR, EventTypes.JOIN_RULES, "", "{'join_rule':'public'}"), List.of(history.getLast()));
        USERS.forEach(user -> appendEvent(createMemberBody(user, user, "join"), List.of(history.getLast())));
        if (isWide) {
            generateForks();
        }
        int window = 2 + random.nextInt(15);
        for (int remaining = isWide ? 40 : 150; remaining > 0; remaining--) {
            List<ReferenceEvent> parents = new ArrayList<>();
            for (int parentCount = 1 + random.nextInt(4); parentCount > 0; parentCount--) {
                int range = random.nextInt(20) == 0 ? history.size() : Math.min(window, history.size());
                parents.add(history.get(history.size() - 1 - random.nextInt(range)));
            }
            appendEvent(generateBody(parents.getFirst()), parents);
        }
    }

    private void generateForks() {
        ReferenceEvent base = history.getLast();
        List<ReferenceEvent> forks = new ArrayList<>();
        for (int i = 0; i < FrontierTable.MAX_LISTED_ELEMENTS + 30; i++) {
            appendEvent(createBody(CREATOR, "m.room.topic", "" + i % 7, "{}"), List.of(base));
            forks.add(history.getLast());
        }
        for (int i = 0; i < 20; i++) {
            Collections.shuffle(forks, random);
            List<ReferenceEvent> parents = new ArrayList<>(forks.subList(0, 40));
            parents.add(history.getLast());
            appendEvent(createBody(CREATOR, EventTypes.MESSAGE, null, "{}"), parents);
        }
    }

    private void appendEvent(EventBody body, List<ReferenceEvent> parents) {
        long clockOffset = random.nextInt(4) == 0 ? random.nextInt(10) * DECADE_MILLIS : 5 * DECADE_MILLIS;
        long timestamp = random.nextInt(50) == 0
                ? Event.MAX_TIMESTAMP
                : clockOffset + (history.size() + random.nextLong(30)) / 4;
        boolean isLegacy = history.size() < legacyEventCount || random.nextInt(8) == 0;
        int format = isLegacy ? Event.LEGACY_FORMAT : Event.CURRENT_FORMAT;
        history.add(new ReferenceEvent(
                TestEvents.createEvent(format, random.nextLong(), parents.isEmpty(), timestamp, body), parents));
    }

    private EventBody generateBody(ReferenceEvent parent) {
        String sender = random.nextInt(5) == 0 ? CREATOR : chooseElement(USERS);
        String other = chooseElement(USERS.subList(1, USERS.size()));
        return switch (random.nextInt(12)) {
            case 0, 1 ->
                createMemberBody(other, other, chooseElement(List.of("join", "join", "join", "leave", "knock")));
            case 2, 3 -> createMemberBody(sender, other, chooseElement(List.of("invite", "leave", "leave", "ban")));
            case 4, 5, 6 -> createBody(sender, EventTypes.POWER_LEVELS, "", generateLevels(parent, other));
            case 7 ->
                createBody(
                        sender,
                        EventTypes.JOIN_RULES,
                        "",
                        "{'join_rule':'" + chooseElement(List.of("public", "public", "invite", "knock")) + "'}");
            case 8 -> createBody(sender, "m.room.topic", chooseElement(List.of("", "x")), "{}");
            case 9 -> createBody(sender, EventTypes.SEAL, chooseElement(List.of("user:" + other, "server:east")), "{}");
            default -> createBody(sender, EventTypes.MESSAGE, null, "{}");
        };
    }

    private String generateLevels(ReferenceEvent parent, String user) {
        ReferenceEvent current = parent.stateAfter.get(ReferenceRules.POWER_LEVELS);
        ObjectNode content = (ObjectNode)
                (current == null
                        ? Json.MAPPER.readTree("{\"users\":{\"@a:home\":100,\"@b:east\":50,\"@d:west\":50}}")
                        : current.content.deepCopy());
        int level = chooseElement(List.of(-1, 0, 0, 50, 50, 75, 100));
        switch (random.nextInt(8)) {
            case 0 ->
                content.put(
                        chooseElement(
                                List.of("ban", "kick", "invite", "state_default", "users_default", "events_default")),
                        level);
            case 1 ->
                content.withObjectProperty("events")
                        .put(chooseElement(List.of(EventTypes.MESSAGE, "m.room.topic")), level);
            case 2 -> content.withObjectProperty("users").remove(user);
            case 3 -> content.remove(chooseElement(List.of("events", "ban", "events_default")));
            default -> content.withObjectProperty("users").put(user, level);
        }
        return content.toString();
    }

    private <T> T chooseElement(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    private void replayHistory() {
        MemoryStore store = new MemoryStore();
        graph = new StateGraph(store, 7);
        frontiersAfter.clear();
        frontierIds.clear();
        while (frontiersAfter.size() < history.size()) {
            Set<Frontier> committedFrontiers = new HashSet<>(frontierIds.keySet());
            List<ReferenceEvent> pack = new ArrayList<>();
            for (int size = 1 + random.nextInt(20); size > 0 && frontiersAfter.size() < history.size(); size--) {
                pack.add(chooseElement(history.stream()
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
                graph = new StateGraph(store, 7);
            }
        }
        for (ReferenceEvent event : history.reversed()) {
            assertState(graph.getState(frontiersAfter.get(event)), event.stateAfter);
        }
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
        graph.getState(frontiersAfter.getOrDefault(chooseElement(history), StateGraph.EMPTY_FRONTIER))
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
