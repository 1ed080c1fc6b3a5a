package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestEvents.createMemberBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.MemoryStore;
import tools.jackson.databind.node.ObjectNode;

/** A random graph with forks, wrong clocks and both formats. The states of a ranked room come from {@link StateGraph}. */
final class RandomHistory {
    private static final long DECADE_MILLIS = 3652L * 24 * 3_600_000;
    private static final String INITIAL_LEVELS = "{\"users\":{\"@a:home\":100,\"@b:east\":50,\"@d:west\":50}}";
    private static final List<String> USERS = List.of(CREATOR, "@a:home", "@b:east", "@c:east", "@d:west", "@e:south");

    final List<ReferenceEvent> history = new ArrayList<>();
    final Random random;

    private final RoomVersion version;
    private final int legacyEventCount;

    /** Whether a replay can have more ranks than rounds. */
    private final boolean hasManyLevels;

    private final StateGraph graph = new StateGraph(new MemoryStore(), 1);
    private final Map<ReferenceEvent, Integer> frontiersAfter = new HashMap<>();

    RandomHistory(RoomVersion version, int seed) {
        this.version = version;
        random = new Random(seed);
        legacyEventCount = seed % 3 == 0 ? 0 : random.nextInt(250);
        hasManyLevels = version == RoomVersion.WEFT_1 && seed % 4 == 1;
        generateHistory(seed % 50 == 0, version == RoomVersion.WEFT_1 ? seed % 10 : 0);
    }

    <T> T chooseElement(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    /**
     * @param isWide whether the history has more concurrent state events than a frontier record lists
     * @param caseNumber 3, 6 or 7 for a conflict that random events hardly ever form
     */
    private void generateHistory(boolean isWide, int caseNumber) {
        appendEvent(TestEvents.createRootBody(CREATOR, version), List.of());
        appendEvent(createMemberBody(CREATOR, CREATOR, "join"), List.of(history.getLast()));
        appendEvent(
                createBody(CREATOR, EventTypes.JOIN_RULES, "", "{'join_rule':'public'}"), List.of(history.getLast()));
        USERS.forEach(user -> appendEvent(createMemberBody(user, user, "join"), List.of(history.getLast())));
        if (isWide) {
            generateForks();
        }
        switch (caseNumber) {
            case 3 -> generateBansOfManyRanks();
            case 6 -> generateManyHeads();
            case 7 -> generateUnbanBesideAThreshold();
            default -> {}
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

    /** Each user concurrently bans the next lower one, for more ranks than there are rounds. */
    private void generateBansOfManyRanks() {
        int userCount = 12 + random.nextInt(10);
        ObjectNode content = Json.MAPPER.createObjectNode();
        for (int i = 0; i < userCount; i++) {
            content.withObjectProperty("users").put("@r" + i + ":west", 100 - i);
            appendAfter(history.getLast(), createMemberBody("@r" + i + ":west", "@r" + i + ":west", "join"));
        }
        ReferenceEvent base =
                appendAfter(history.getLast(), createBody(CREATOR, EventTypes.POWER_LEVELS, "", content.toString()));
        List<ReferenceEvent> bans = new ArrayList<>();
        for (int i = 0; i + 1 < userCount; i++) {
            String target = random.nextInt(3) == 0 ? chooseElement(USERS) : "@r" + (i + 1) + ":west";
            bans.add(appendAfter(base, createMemberBody("@r" + i + ":west", target, "ban")));
        }
        appendEvent(createBody(CREATOR, "m.room.topic", "", "{}"), bans);
    }

    /** A join follows a canceled kick, which follows about as many concurrent joins as a replacement may have heads. */
    private void generateManyHeads() {
        ReferenceEvent base =
                appendAfter(history.getLast(), createBody(CREATOR, EventTypes.POWER_LEVELS, "", INITIAL_LEVELS));
        List<ReferenceEvent> joins = IntStream.range(0, 15 + random.nextInt(4))
                .mapToObj(_ -> appendAfter(base, createMemberBody("@c:east", "@c:east", "join")))
                .toList();
        appendEvent(createMemberBody("@b:east", "@c:east", "leave"), joins);
        appendMerge(
                appendAfter(history.getLast(), createMemberBody("@c:east", "@c:east", "join")),
                appendAfter(base, createMemberBody(CREATOR, "@b:east", "ban")));
    }

    private void generateUnbanBesideAThreshold() {
        appendAfter(history.getLast(), createBody(CREATOR, EventTypes.POWER_LEVELS, "", INITIAL_LEVELS));
        ReferenceEvent base = appendAfter(
                history.getLast(), createMemberBody(CREATOR, "@c:east", chooseElement(List.of("ban", "leave"))));
        String levels = ((ObjectNode) Json.MAPPER.readTree(INITIAL_LEVELS))
                .put(chooseElement(List.of("ban", "kick")), 51)
                .toString();
        appendMerge(
                appendAfter(base, createMemberBody("@b:east", "@c:east", "leave")),
                appendAfter(base, createBody(CREATOR, EventTypes.POWER_LEVELS, "", levels)));
    }

    private void appendMerge(ReferenceEvent first, ReferenceEvent second) {
        appendEvent(createBody(CREATOR, "m.room.topic", "", "{}"), List.of(first, second));
    }

    private ReferenceEvent appendAfter(ReferenceEvent parent, EventBody body) {
        appendEvent(body, List.of(parent));
        return history.getLast();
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
        Event event = TestEvents.createEvent(format, random.nextLong(), parents.isEmpty(), timestamp, body);
        history.add(
                version == RoomVersion.MATRIX_12
                        ? new ReferenceEvent(event, parents, null)
                        : ingestEvent(event, parents));
    }

    private ReferenceEvent ingestEvent(Event event, List<ReferenceEvent> parents) {
        int[] frontiers = parents.stream().mapToInt(frontiersAfter::get).toArray();
        int frontier = graph.mergeFrontiers(frontiers, frontiers.length);
        Map<String, ReferenceEvent> stateBefore = new TreeMap<>();
        graph.getState(frontier).forEach(entry -> {
            ReferenceEvent stateEvent = history.get(entry.getPosition());
            stateBefore.put(stateEvent.key, stateEvent);
        });
        ReferenceEvent added = new ReferenceEvent(event, parents, stateBefore);
        frontiersAfter.put(
                added, added.isAcceptedState() ? graph.addStateEvent(frontier, event, history.size()) : frontier);
        return added;
    }

    /** Returns the positions of the events that are canceled in the state before {@code event}, of a ranked room. */
    IntStream streamCanceledPositions(ReferenceEvent event) {
        return graph.getState(frontiersAfter.get(event))
                .marks
                .canceled()
                .toList()
                .intStream()
                .map(index -> graph.getEvent(index).getPosition());
    }

    private EventBody generateBody(ReferenceEvent parent) {
        String sender = random.nextInt(5) == 0 ? CREATOR : chooseElement(USERS);
        String other = chooseElement(USERS.subList(1, USERS.size()));
        return switch (random.nextInt(version == RoomVersion.MATRIX_12 ? 12 : 14)) {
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
            case 12 -> createMemberBody(other, other, "join");
            case 13 ->
                random.nextInt(3) == 0
                        ? createBody(sender, EventTypes.JOIN_RULES, "", "{'join_rule':'private'}")
                        : createBody(sender, EventTypes.THIRD_PARTY_INVITE, "token", "{}");
            default -> createBody(sender, EventTypes.MESSAGE, null, "{}");
        };
    }

    private String generateLevels(ReferenceEvent parent, String user) {
        ReferenceEvent current = parent.stateAfter.get(ReferenceRules.POWER_LEVELS);
        ObjectNode content =
                (ObjectNode) (current == null ? Json.MAPPER.readTree(INITIAL_LEVELS) : current.content.deepCopy());
        int level = hasManyLevels ? 40 + random.nextInt(40) : chooseElement(List.of(-1, 0, 0, 50, 50, 75, 100));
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
}
