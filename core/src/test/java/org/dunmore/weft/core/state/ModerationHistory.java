package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.TestEvents.createBody;
import static org.dunmore.weft.core.state.TestEvents.createMemberBody;
import static org.dunmore.weft.core.state.TestRoom.CREATOR;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Predicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.MemoryStore;
import tools.jackson.databind.node.ObjectNode;

/** A random split with heavy moderation: two or three sides, partial heals, and a third of the timestamps wrong. */
final class ModerationHistory {
    static final List<String> USERS = List.of(CREATOR, "@a:s", "@b:s", "@m:s", "@n:s", "@u:s", "@v:s");

    /** The number of events up to the first power levels. */
    static final int SETUP_EVENT_COUNT = 4;

    private static final long[] INITIAL_LEVELS = {0, 100, 75, 50, 50, 0, 0};
    private static final long[] LEVELS = {0, 10, 50, 50, 75, 100};
    private static final int STEP_COUNT = 40;

    final List<Node> nodes = new ArrayList<>();
    final RoomState resolvedState;
    final RoomVersion version;

    private final Random random;
    private final boolean editsDefaults;
    final List<EventBody> bodies = new ArrayList<>();
    final StateGraph graph = new StateGraph(new MemoryStore(), 1);

    /** An accepted state event. {@code past} holds the indexes of its ancestors. */
    static final class Node {
        final int index;
        final StateEvent event;
        final RoomState before;
        final boolean isSealInForce;
        final BitSet past;

        Node(StateEvent event, RoomState before, BitSet past, boolean isSealInForce) {
            index = event.getPosition();
            this.event = event;
            this.before = before;
            this.past = past;
            this.isSealInForce = isSealInForce;
        }

        boolean descendsFrom(Node other) {
            return past.get(other.index);
        }

        boolean isConcurrent(Node other) {
            return index != other.index && !descendsFrom(other) && !other.descendsFrom(this);
        }

        boolean setsLevels() {
            return event.getType().equals(EventTypes.POWER_LEVELS);
        }

        /** Returns whether {@code levels} is in the lineage of the power levels before this event. */
        boolean citesLevels(Node levels) {
            StateEvent own = before.get(EventTypes.POWER_LEVELS, "");
            return own != null && own.hasInLineage(levels.event);
        }

        boolean hasSameKey(Node other) {
            return event.change.key().equals(other.event.change.key());
        }

        long getRank() {
            return before.getPowerLevels().getUserLevel(event.getSender());
        }

        long getLevelAfter(String userId) {
            return event.change.powerLevels().getUserLevel(userId);
        }

        /** Returns the sign of this event's change of the level of {@code userId}. */
        int compareLevel(String userId) {
            return setsLevels()
                    ? Long.compare(
                            getLevelAfter(userId), before.getPowerLevels().getUserLevel(userId))
                    : 0;
        }

        /** Returns whether this is another user's ban, kick or demotion of {@code userId}. */
        boolean revokesUser(String userId) {
            boolean isRemoval = event.getMembership() == Membership.BAN
                    || (event.getMembership() == Membership.LEAVE && before.getMembership(userId) != Membership.BAN);
            return !event.getSender().equals(userId)
                    && (compareLevel(userId) < 0
                            || (isRemoval && event.getStateKey().equals(userId)));
        }
    }

    ModerationHistory(RoomVersion version, int seed, int sideCount) {
        this(version, seed, sideCount, false);
    }

    /** @param editsDefaults whether power levels also change {@code users_default} and thresholds, and remove entries */
    ModerationHistory(RoomVersion version, int seed, int sideCount, boolean editsDefaults) {
        this.version = version;
        this.editsDefaults = editsDefaults;
        random = new Random(seed * 7919L + 1);
        BitSet base = createRoom(version);
        BitSet[] sides = new BitSet[sideCount];
        Arrays.setAll(sides, _ -> (BitSet) base.clone());
        int[] sideIndexes = random.ints(USERS.size(), 0, sideCount).toArray();
        for (int step = 0; step < STEP_COUNT; step++) {
            int userIndex = random.nextInt(USERS.size());
            BitSet side = sides[random.nextInt(8) == 0 ? random.nextInt(sideCount) : sideIndexes[userIndex]];
            if (random.nextInt(10) == 0) {
                side.or(sides[random.nextInt(sideCount)]);
            } else {
                appendIfAuthorized(side, generateBody(USERS.get(userIndex), graph.getState(mergePast(side))));
            }
        }
        resolvedState = resolveAllEvents();
    }

    /** Has the creator ban {@code userId} after all events. */
    void banUser(String userId) {
        appendIfAuthorized(listAllEvents(), createMemberBody(CREATOR, userId, "ban"));
    }

    /** Has the creator set the level of {@code userId} after all events. */
    void setLevel(String userId, long level) {
        setLevel(CREATOR, userId, level);
    }

    void setLevel(String sender, String userId, long level) {
        ObjectNode content = readLevels(resolveAllEvents());
        content.withObjectProperty("users").put(userId, level);
        appendIfAuthorized(listAllEvents(), createBody(sender, EventTypes.POWER_LEVELS, "", content.toString()));
    }

    /** Returns whether a restricting event that does not follow {@code node} saw power levels of its lineage lose. */
    boolean hasWitness(Node node) {
        return nodes.stream()
                .filter(other -> Restrictions.isRestricting(other.event) && !other.descendsFrom(node))
                .anyMatch(other -> nodes.stream()
                        .anyMatch(levels -> levels.setsLevels()
                                && other.descendsFrom(levels)
                                && node.citesLevels(levels)
                                && !other.citesLevels(levels)));
    }

    /** Has {@code sender} try {@code count} random events, each of which cites one or two random events. */
    void appendForks(String sender, int count) {
        appendForks(sender, count, _ -> true);
    }

    /** Omits the events that {@code filter} rejects. */
    void appendForks(String sender, int count, Predicate<EventBody> filter) {
        for (int i = 0; i < count; i++) {
            BitSet past = new BitSet();
            random.ints(1 + random.nextInt(2), SETUP_EVENT_COUNT - 1, nodes.size())
                    .forEach(index -> {
                        past.or(nodes.get(index).past);
                        past.set(index);
                    });
            EventBody body = generateBody(sender, graph.getState(mergePast(past)));
            if (filter.test(body)) {
                appendIfAuthorized(past, body);
            }
        }
    }

    RoomState resolveAllEvents() {
        return graph.getState(mergePast(listAllEvents()));
    }

    private BitSet listAllEvents() {
        BitSet indexes = new BitSet();
        indexes.set(0, nodes.size());
        return indexes;
    }

    Node findNode(StateEvent event) {
        return event == null ? null : nodes.get(event.getPosition());
    }

    /** Returns the event of the resolved state that has the key of {@code node}, or null. */
    Node findResolvedNode(Node node) {
        return findNode(resolvedState.get(node.event.getType(), node.event.getStateKey()));
    }

    private BitSet createRoom(RoomVersion version) {
        BitSet past = new BitSet();
        appendIfAuthorized(past, TestEvents.createRootBody(CREATOR, version));
        appendIfAuthorized(past, createMemberBody(CREATOR, CREATOR, "join"));
        appendIfAuthorized(past, generateJoinRule(CREATOR));
        appendIfAuthorized(past, createLevels(CREATOR, INITIAL_LEVELS, 50));
        for (String userId : USERS.subList(1, USERS.size())) {
            if (random.nextInt(5) > 0) {
                appendIfAuthorized(past, createMemberBody(CREATOR, userId, "invite"));
                appendIfAuthorized(past, createMemberBody(userId, userId, "join"));
            }
        }
        return past;
    }

    private EventBody generateBody(String sender, RoomState state) {
        int targetIndex = 1 + random.nextInt(USERS.size() - 1);
        String target = USERS.get(targetIndex);
        if (state.getMembership(sender) != Membership.JOIN) {
            return createMemberBody(sender, sender, "join");
        }
        return switch (random.nextInt(15)) {
            case 0 -> createMemberBody(sender, target, "ban");
            case 1, 2 -> createMemberBody(sender, target, "leave");
            case 3, 4, 5 -> createMemberBody(sender, target, "invite");
            case 6 -> createBody(sender, "m.room.topic", random.nextBoolean() ? "" : sender, "{}");
            case 7 -> generateJoinRule(sender);
            case 8, 9, 10 -> {
                if (editsDefaults) {
                    yield generateLevelEdit(sender, target, state);
                }
                long[] levels = USERS.stream()
                        .mapToLong(state.getPowerLevels()::getUserLevel)
                        .toArray();
                long banLevel = state.getPowerLevels().getBanLevel();
                if (random.nextInt(8) == 0) {
                    banLevel = 125 - banLevel;
                } else {
                    levels[targetIndex] = LEVELS[random.nextInt(LEVELS.length)];
                }
                yield createLevels(sender, levels, banLevel);
            }
            case 11 ->
                createBody(
                        sender,
                        EventTypes.SEAL,
                        "user:" + USERS.get(5 + random.nextInt(2)),
                        random.nextBoolean() ? "{'sealed':true}" : "{}");
            case 12 -> createMemberBody(sender, sender, sender.equals(CREATOR) ? "join" : "leave");
            default -> createMemberBody(sender, sender, "join");
        };
    }

    private ObjectNode readLevels(RoomState state) {
        int position = state.get(EventTypes.POWER_LEVELS, "").getPosition();
        return (ObjectNode) Json.MAPPER.readTree(bodies.get(position).content());
    }

    private EventBody generateLevelEdit(String sender, String target, RoomState state) {
        ObjectNode content = readLevels(state);
        long level = LEVELS[random.nextInt(LEVELS.length)];
        switch (random.nextInt(8)) {
            case 0, 1 -> content.put("users_default", level);
            case 2 -> content.put(List.of("ban", "kick", "state_default").get(random.nextInt(3)), level);
            case 3, 4 -> content.withObjectProperty("users").remove(target);
            default -> content.withObjectProperty("users").put(target, level);
        }
        return createBody(sender, EventTypes.POWER_LEVELS, "", content.toString());
    }

    private EventBody generateJoinRule(String sender) {
        String joinRule = random.nextBoolean() ? "public" : "invite";
        return createBody(sender, EventTypes.JOIN_RULES, "", "{'join_rule':'" + joinRule + "'}");
    }

    private static EventBody createLevels(String sender, long[] levels, long banLevel) {
        StringJoiner content = new StringJoiner(",", "{'ban':" + banLevel + ",'users':{", "}}");
        for (int index = 1; index < USERS.size(); index++) {
            content.add("'" + USERS.get(index) + "':" + levels[index]);
        }
        return createBody(sender, EventTypes.POWER_LEVELS, "", content.toString());
    }

    private void appendIfAuthorized(BitSet past, EventBody body) {
        long timestamp = random.nextInt(3) == 0 ? random.nextInt(2000) : 1000 + nodes.size();
        Event event = TestEvents.createEvent(random.nextLong(), nodes.isEmpty(), timestamp, body);
        int frontier = mergePast(past);
        if (graph.findViolation(frontier, event) == null) {
            graph.addStateEvent(frontier, event, nodes.size());
            boolean isSealInForce = body.type().equals(EventTypes.SEAL) && body.content().length > "{}".length();
            nodes.add(new Node(
                    graph.getEvent(nodes.size()), graph.getState(frontier), (BitSet) past.clone(), isSealInForce));
            bodies.add(body);
            past.set(nodes.size() - 1);
        }
    }

    private int mergePast(BitSet past) {
        int[] frontiers = past.stream().map(FrontierTable::getSingleton).toArray();
        return graph.getFrontierBefore(graph.mergeFrontiers(frontiers, frontiers.length), Event.CURRENT_FORMAT);
    }
}
