package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestEvents.createMemberBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.collection.MemorySwapFile;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.MemoryStore;
import tools.jackson.databind.node.ObjectNode;

/**
 * A long, heavily moderated history of servers that split, heal in stages and fork. It hashes every verdict, state and set
 * of canceled events. {@link ReleasedResolutionTest} has recorded those hashes, so the events must never change.
 */
final class StagedHistory {
    private static final int SERVER_COUNT = 6;

    private final Random random;
    private final StateGraph graph;
    private final ObjIntConsumer<StateGraph> beforeResolution;
    private final List<String> users;
    private final List<EventBody> bodies = new ArrayList<>();
    private final int levelStep;
    private long hash;

    /** @param beforeResolution gets each frontier before its state is read */
    StagedHistory(RoomVersion version, int seed, long cacheBytes, ObjIntConsumer<StateGraph> beforeResolution) {
        this.beforeResolution = beforeResolution;
        random = new Random(seed);
        graph = new StateGraph(
                new MemoryStore(), 1, new StateCaches(new PageCache(new MemorySwapFile(), cacheBytes, 0)), bodies::get);
        users = IntStream.range(0, 4 + random.nextInt(40))
                .mapToObj(index -> "@u" + index + ":s" + index % SERVER_COUNT)
                .toList();
        levelStep = seed % 4 == 0 ? 3 : 20;
        int[] frontiers = new int[SERVER_COUNT];
        Arrays.fill(frontiers, createRoom(version));
        for (int stage = 0; stage < 5; stage++) {
            runStage(frontiers, 1 + random.nextInt(3), seed % 3 == 0);
            if (stage == 1 && seed % 5 == 0) {
                frontiers[0] = appendWideMerge(frontiers);
            }
        }
        readState(mergeFrontiers(frontiers));
    }

    long getHash() {
        return hash;
    }

    private int createRoom(RoomVersion version) {
        int frontier = appendEvent(StateGraph.EMPTY_FRONTIER, TestEvents.createRootBody(CREATOR, version));
        frontier = appendEvent(frontier, createMemberBody(CREATOR, CREATOR, "join"));
        frontier = appendEvent(frontier, createBody(CREATOR, EventTypes.JOIN_RULES, "", "{'join_rule':'public'}"));
        ObjectNode levels = Json.MAPPER.createObjectNode();
        for (String user : users) {
            frontier = appendEvent(frontier, createMemberBody(user, user, "join"));
            levels.withObjectProperty("users").put(user, drawLevel());
        }
        return appendEvent(frontier, createBody(CREATOR, EventTypes.POWER_LEVELS, "", levels.toString()));
    }

    /** The servers whose indexes are equal modulo {@code sideCount} exchange events. */
    private void runStage(int[] frontiers, int sideCount, boolean hasForks) {
        for (int remaining = 50 + random.nextInt(400); remaining > 0; remaining--) {
            int server = random.nextInt(SERVER_COUNT);
            for (int peer = server % sideCount; peer < SERVER_COUNT; peer += sideCount) {
                if (random.nextInt(4) > 0) {
                    frontiers[server] = mergeFrontiers(frontiers[server], frontiers[peer]);
                }
            }
            int before = hasForks && random.nextInt(60) == 0
                    ? FrontierTable.getSingleton(random.nextInt(bodies.size()))
                    : frontiers[server];
            frontiers[server] = mergeFrontiers(frontiers[server], appendEvent(before, drawBody(readState(before))));
            if (random.nextInt(20) == 0) {
                graph.commit();
            }
        }
    }

    private int appendWideMerge(int[] frontiers) {
        return mergeFrontiers(IntStream.rangeClosed(0, FrontierTable.MAX_LISTED_ELEMENTS)
                .map(index ->
                        appendEvent(frontiers[index % SERVER_COUNT], createBody(CREATOR, "m.room.topic", "", "{}")))
                .toArray());
    }

    private int mergeFrontiers(int... frontiers) {
        return graph.mergeFrontiers(frontiers.clone(), frontiers.length);
    }

    private RoomState readState(int frontier) {
        beforeResolution.accept(graph, frontier);
        RoomState state = graph.getState(frontier);
        addToHash(state.eventIndexes.toList().hashCode());
        addToHash(state.marks.canceled().toList().hashCode());
        return state;
    }

    private int appendEvent(int frontier, EventBody body) {
        Event event =
                TestEvents.createEvent(random.nextLong(), bodies.isEmpty(), bodies.size() + random.nextLong(50), body);
        boolean isAccepted = graph.findViolation(frontier, event) == null;
        addToHash(Boolean.hashCode(isAccepted));
        if (!isAccepted) {
            return frontier;
        }
        bodies.add(body);
        return graph.addStateEvent(frontier, event, bodies.size() - 1);
    }

    private void addToHash(int value) {
        hash = 1_000_003 * hash + value;
    }

    private EventBody drawBody(RoomState state) {
        String sender = random.nextInt(8) == 0 ? CREATOR : drawElement(users);
        String target = drawElement(users);
        if (state.getMembership(sender) != Membership.JOIN) {
            return createMemberBody(sender, sender, random.nextInt(8) == 0 ? "knock" : "join");
        }
        return switch (random.nextInt(16)) {
            case 0, 1 -> createMemberBody(target, target, drawElement(List.of("join", "join", "leave")));
            case 2, 3, 4, 5, 6 ->
                createMemberBody(sender, target, drawElement(List.of("invite", "leave", "leave", "leave", "ban")));
            case 7, 8, 9, 10, 11 -> createBody(sender, EventTypes.POWER_LEVELS, "", drawLevels(state, target));
            case 12 -> {
                String rule = drawElement(List.of("public", "public", "public", "public", "invite", "knock"));
                yield createBody(sender, EventTypes.JOIN_RULES, "", "{'join_rule':'" + rule + "'}");
            }
            case 13 -> createBody(sender, EventTypes.SEAL, drawElement(List.of("user:" + target, "server:s1")), "{}");
            default ->
                createBody(sender, drawElement(List.of("m.room.topic", EventTypes.THIRD_PARTY_INVITE)), "", "{}");
        };
    }

    private String drawLevels(RoomState state, String user) {
        StateEvent current = state.get(EventTypes.POWER_LEVELS, "");
        ObjectNode content = current == null
                ? Json.MAPPER.createObjectNode()
                : (ObjectNode)
                        Json.MAPPER.readTree(bodies.get(current.getPosition()).content());
        switch (random.nextInt(12)) {
            case 0 ->
                content.put(
                        drawElement(List.of("ban", "kick", "invite", "state_default", "users_default")),
                        drawLevel() / 2);
            case 1 -> content.withObjectProperty("events").put("m.room.topic", drawLevel());
            case 2 -> content.withObjectProperty("users").remove(user);
            default -> content.withObjectProperty("users").put(user, drawLevel());
        }
        return content.toString();
    }

    private int drawLevel() {
        return 100 - levelStep * random.nextInt(100 / levelStep);
    }

    private <T> T drawElement(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
