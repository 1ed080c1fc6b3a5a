package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.core.state.RegisterChange.ADMIN;
import static org.dunmore.weft.core.state.RegisterChange.BYSTANDER;
import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.DEPUTY;
import static org.dunmore.weft.core.state.RegisterChange.MEMBER;
import static org.dunmore.weft.core.state.RegisterChange.MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.PEER;
import static org.dunmore.weft.core.state.RegisterChange.SECOND_MODERATOR;
import static org.dunmore.weft.core.state.RegisterChange.USERS;
import static org.dunmore.weft.core.state.RegisterChange.USERS_DEFAULT;
import static org.dunmore.weft.core.state.RegisterChange.banUser;
import static org.dunmore.weft.core.state.RegisterChange.inviteUser;
import static org.dunmore.weft.core.state.RegisterChange.joinRoom;
import static org.dunmore.weft.core.state.RegisterChange.kickUser;
import static org.dunmore.weft.core.state.RegisterChange.knockOnRoom;
import static org.dunmore.weft.core.state.RegisterChange.leaveRoom;
import static org.dunmore.weft.core.state.RegisterChange.setJoinRule;
import static org.dunmore.weft.core.state.RegisterChange.setLevel;
import static org.dunmore.weft.core.state.RegisterChange.setProfile;
import static org.dunmore.weft.core.state.RegisterChange.setSeal;
import static org.dunmore.weft.core.state.RegisterChange.setTopic;
import static org.dunmore.weft.core.state.RegisterChange.unbanUser;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.store.MemoryStore;
import tools.jackson.databind.node.ObjectNode;

/** A room with named users, whose events are appended to any frontier, by hand or at random. Event IDs are random. */
final class RegisterHistory {
    static final int REJECTED = -1;

    private static final List<Integer> LEVELS = List.of(0, 10, 50, 50, 75, 100);
    private static final List<String> THRESHOLDS = List.of("ban", "kick", "invite", "state_default", "redact");
    private static final List<String> RARE_ENTRIES = List.of(
            "events/m.room.topic",
            "events/m.room.power_levels",
            "events/m.room.join_rules",
            "notifications/room",
            "ban",
            USERS_DEFAULT);
    private static final int ROOT_EVENT_COUNT = 3;

    final RoomVersion version;
    final SplittableRandom random;
    final MemoryStore store = new MemoryStore();
    final StateGraph graph = new StateGraph(store, 1);

    /** The accepted events, by index. */
    final List<Node> nodes = new ArrayList<>();

    /** Whether random changes include knocks, all join rules, server seals, thresholds of types and removed entries. */
    boolean hasRareChanges;

    /** Whether most random changes concern the defaults, or the entries of two users and one type. */
    boolean hasDenseLevels;

    /** The frontier of all events. */
    int frontier = StateGraph.EMPTY_FRONTIER;

    /** {@code past} has the indexes of the event's proper ancestors. */
    record Node(int index, Event event, List<RegisterChange> changes, BitSet past) {
        boolean isConcurrentWith(Node other) {
            return index != other.index && !past.get(other.index) && !other.past.get(index);
        }

        /** Returns the default level after the event, if {@code oldLevel} is that before it. */
        long findDefaultLevel(long oldLevel) {
            return changes.stream()
                    .filter(change -> change.target().equals(USERS_DEFAULT))
                    .mapToLong(change -> change.value() instanceof Integer level ? level : 0)
                    .findFirst()
                    .orElse(oldLevel);
        }
    }

    /** Creates a room that only {@code CREATOR} has joined, with a level for each administrator and moderator. */
    RegisterHistory(RoomVersion version, long seed, String... additionalCreators) {
        this.version = version;
        random = new SplittableRandom(seed);
        ObjectNode content = Json.MAPPER.createObjectNode().put("room_version", version.getIdentifier());
        Arrays.stream(additionalCreators).forEach(content.putArray("additional_creators")::add);
        appendAfterAll(
                new RegisterChange(CREATOR, RegisterChange.Kind.CREATE, EventTypes.CREATE, content), joinRoom(CREATOR));
        tryAppend(
                frontier,
                Stream.of(
                                setLevel(CREATOR, ADMIN, 100),
                                setLevel(CREATOR, PEER, 100),
                                setLevel(CREATOR, DEPUTY, 75),
                                setLevel(CREATOR, MODERATOR, 50),
                                setLevel(CREATOR, SECOND_MODERATOR, 50))
                        .filter(change -> !List.of(additionalCreators).contains(change.target()))
                        .toList());
    }

    /** Returns a random history in which any kind of change can occur. */
    static RegisterHistory createMixedHistory(RoomVersion version, int seed, int stepCount) {
        RegisterHistory history =
                seed % 5 == 1 ? new RegisterHistory(version, seed, PEER) : new RegisterHistory(version, seed);
        history.hasRareChanges = seed % 3 > 0;
        history.hasDenseLevels = version == RoomVersion.WEFT_3 && seed % 7 < 3;
        history.appendRandomSplit(stepCount, seed % 4 < 3);
        return history;
    }

    /** Sets the join rule, and lets the users that {@code isMember} accepts join. Returns the frontier. */
    int admitUsers(String joinRule, Predicate<String> isMember) {
        appendAfterAll(setJoinRule(CREATOR, joinRule));
        for (String user : USERS.subList(1, USERS.size())) {
            if (isMember.test(user)) {
                if (!joinRule.equals("public")) {
                    appendAfterAll(inviteUser(CREATOR, user));
                }
                appendAfterAll(joinRoom(user));
            }
        }
        return frontier;
    }

    RoomState getState() {
        return graph.getState(frontier);
    }

    int mergeFrontiers(int... frontiers) {
        return graph.mergeFrontiers(frontiers, frontiers.length);
    }

    int appendAfterAll(RegisterChange... changes) {
        return appendChain(frontier, changes);
    }

    /** Appends an event for each change, and returns the frontier after the last. */
    int appendChain(int start, RegisterChange... changes) {
        int end = start;
        for (RegisterChange change : changes) {
            end = tryAppend(end, List.of(change));
            assertThat(end).as("the frontier after %s", change).isNotEqualTo(REJECTED);
        }
        return end;
    }

    /** Returns null if the event is not authorized after the frontier {@code before}, or a change has no effect. */
    Event createEvent(int before, List<RegisterChange> changes) {
        RoomState state = graph.getState(before);
        ObjectNode levels = changes.getFirst().isEntry() ? getLevelsDocument(state) : null;
        ObjectNode content = version.hasRegisters() ? Json.MAPPER.createObjectNode() : levels;
        EventBody body = null;
        for (RegisterChange change : changes) {
            if (!change.matchesState(state)
                    || (change.isEntry()
                            && String.valueOf(change.getSection(levels).get(change.getEntryName()))
                                    .equals(String.valueOf(change.value())))) {
                return null;
            }
            body = change.createBody(content);
        }
        Event event = TestEvents.createEvent(random.nextLong(), nodes.isEmpty(), nodes.size(), body);
        return graph.findViolation(before, event) == null ? event : null;
    }

    /** Appends one event, and returns the frontier after it, or REJECTED if {@link #createEvent} returns null. */
    int tryAppend(int before, List<RegisterChange> changes) {
        Event event = createEvent(before, changes);
        if (event == null) {
            return REJECTED;
        }
        BitSet past = new BitSet();
        for (int index = nodes.size() - 1; index >= 0; index = past.previousClearBit(index - 1)) {
            if (graph.includesEvent(before, graph.getEvent(index))) {
                past.set(index);
                past.or(nodes.get(index).past);
            }
        }
        int after = graph.addStateEvent(before, event, nodes.size());
        nodes.add(new Node(nodes.size(), event, changes, past));
        frontier = mergeFrontiers(frontier, after);
        return after;
    }

    /** Returns each set of events that has all of {@code required}, some of {@code optional}, and the ancestors of those. */
    List<BitSet> listClosedSets(BitSet required, BitSet optional) {
        List<BitSet> sets = new ArrayList<>(List.of(required));
        optional.stream().forEach(index -> {
            for (BitSet set : List.copyOf(sets)) {
                if (nodes.get(index).past.stream().allMatch(set::get)) {
                    sets.add((BitSet) set.clone());
                    sets.getLast().set(index);
                }
            }
        });
        return sets;
    }

    /** Runs {@code action}, and then removes the events that it appended. */
    void runAndRollBack(Runnable action) {
        int oldFrontier = frontier;
        graph.commit();
        action.run();
        graph.rollback();
        nodes.subList(graph.getCommittedEventCount(), nodes.size()).clear();
        frontier = oldFrontier;
    }

    /** Admits most users, and appends a split with two to four sides and partial heals. */
    void appendRandomSplit(int stepCount, boolean hasForks) {
        admitUsers(random.nextBoolean() ? "public" : "invite", _ -> random.nextInt(5) > 0);
        int[] sides = new int[2 + random.nextInt(3)];
        Arrays.fill(sides, frontier);
        int[] sidesOfUsers = random.ints(USERS.size(), 0, sides.length).toArray();
        for (int step = 0; step < stepCount; step++) {
            int user = random.nextInt(USERS.size());
            int side = sidesOfUsers[user];
            int received;
            if (random.nextInt(8) == 0) {
                received = sides[random.nextInt(sides.length)];
            } else if (hasForks && random.nextInt(4) == 0) {
                received = appendRandomFork(USERS.get(user));
            } else {
                received = appendRandomEvent(sides[side], USERS.get(user));
            }
            sides[side] = received == REJECTED ? sides[side] : mergeFrontiers(sides[side], received);
        }
    }

    /** Tries a random change after one or two random events. */
    int appendRandomFork(String sender) {
        int[] parents = random.ints(1 + random.nextInt(2), ROOT_EVENT_COUNT, nodes.size())
                .map(FrontierTable::getSingleton)
                .toArray();
        return appendRandomEvent(mergeFrontiers(parents), sender);
    }

    int appendRandomEvent(int before, String sender) {
        return tryAppend(before, drawChanges(sender, graph.getState(before)));
    }

    private List<RegisterChange> drawChanges(String sender, RoomState state) {
        String target = drawElement(USERS.subList(1, USERS.size()));
        boolean isRare = hasRareChanges && random.nextInt(4) == 0;
        if (state.getMembership(sender) != Membership.JOIN) {
            return List.of(isRare ? drawElement(List.of(knockOnRoom(sender), leaveRoom(sender))) : joinRoom(sender));
        }
        if (isRare) {
            return drawRareChanges(sender, target);
        }
        if (hasDenseLevels && random.nextInt(4) > 0) {
            return drawDenseChanges(sender);
        }
        boolean isBanned = state.getMembership(target) == Membership.BAN;
        return List.of(
                switch (random.nextInt(20)) {
                    case 0, 1 -> banUser(sender, target);
                    case 2, 3, 4 -> isBanned ? unbanUser(sender, target) : kickUser(sender, target);
                    case 5, 6, 7 -> isBanned ? unbanUser(sender, target) : inviteUser(sender, target);
                    case 8 -> setTopic(sender);
                    case 9 -> setJoinRule(sender, random.nextBoolean() ? "public" : "invite");
                    case 10 -> setLevel(sender, drawElement(THRESHOLDS), drawElement(LEVELS));
                    case 11 -> setSeal(sender, "user:" + drawElement(List.of(MEMBER, BYSTANDER)), random.nextBoolean());
                    case 12 -> sender.equals(CREATOR) ? setProfile(sender) : leaveRoom(sender);
                    case 13 -> setProfile(sender);
                    default -> setLevel(sender, random.nextInt(12) == 0 ? USERS_DEFAULT : target, drawElement(LEVELS));
                });
    }

    private List<RegisterChange> drawRareChanges(String sender, String target) {
        RegisterChange entryChange =
                setLevel(sender, drawElement(RARE_ENTRIES), random.nextBoolean() ? drawElement(LEVELS) : null);
        return switch (random.nextInt(5)) {
            case 0 -> List.of(setJoinRule(sender, drawElement(List.of("knock", "knock", "private", "restricted"))));
            case 1 -> List.of(setSeal(sender, "server:" + Identifiers.getServerName(target), random.nextBoolean()));
            case 2 -> List.of(setLevel(sender, target, null));
            case 3 -> List.of(entryChange);
            default -> List.of(entryChange, setLevel(sender, target, drawElement(LEVELS)));
        };
    }

    private List<RegisterChange> drawDenseChanges(String sender) {
        String target = drawElement(List.of(MODERATOR, MEMBER));
        List<String> entries = random.nextInt(5) == 0
                ? List.of("state_default", "events/m.room.topic")
                : List.of(USERS_DEFAULT, target);
        List<RegisterChange> changes = entries.stream()
                .map(entry -> setLevel(sender, entry, random.nextInt(5) == 0 ? null : drawElement(LEVELS)))
                .toList();
        return switch (random.nextInt(6)) {
            case 0 -> List.of(kickUser(sender, target));
            case 1 ->
                List.of(
                        random.nextBoolean()
                                ? setTopic(sender)
                                : setSeal(sender, drawElement(List.of("server:e", "user:" + target)), true));
            case 2, 3 -> changes;
            default -> List.of(drawElement(changes));
        };
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private ObjectNode getLevelsDocument(RoomState state) {
        StateEvent levelsEvent = state.get(EventTypes.POWER_LEVELS, "");
        if (!version.hasRegisters() && levelsEvent != null) {
            return Json.parseObject(nodes.get(levelsEvent.index).event.body().content());
        }
        return createLevelsDocument(state);
    }

    static ObjectNode createLevelsDocument(RoomState state) {
        ObjectNode levels = Json.MAPPER.createObjectNode();
        for (LevelEntry entry : state.listLevelEntries().stream()
                .filter(listed -> listed.level() != null)
                .toList()) {
            (entry.section().isEmpty() ? levels : levels.withObjectProperty(entry.section()))
                    .put(entry.name(), entry.level());
        }
        return levels;
    }

    @Override
    public String toString() {
        return describeEvents(0);
    }

    /** Lists each event from {@code firstIndex} on with its parents, and marks the canceled ones. */
    String describeEvents(int firstIndex) {
        StringBuilder text = new StringBuilder();
        for (Node node : nodes.subList(firstIndex, nodes.size())) {
            BitSet parents = (BitSet) node.past.clone();
            node.past.stream().forEach(index -> parents.andNot(nodes.get(index).past));
            text.append("%n%d after %s: %s%s"
                    .formatted(node.index, parents, node.changes, isCanceled(node) ? " (canceled)" : ""));
        }
        return text.toString();
    }

    boolean isCanceled(Node node) {
        return getState().isCanceled(graph.getEvent(node.index))
                || getState().marks.canceled().contains(node.index);
    }
}
