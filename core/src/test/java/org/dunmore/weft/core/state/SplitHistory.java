package org.dunmore.weft.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.MemoryStore;
import tools.jackson.databind.node.ObjectNode;

/** A generated history: a common prefix of joins, then two sides of a split, each in its own log order. */
final class SplitHistory {
    private static final int SERVER_COUNT = 150;
    private static final int SIDE_SERVER_COUNT = SERVER_COUNT / 2;
    private static final int USER_COUNT = 4500;
    private static final int MODERATOR_COUNT = 50;
    private static final int PROMOTABLE_COUNT = 50;
    private static final byte[] MESSAGE_CONTENT = "{}".getBytes(UTF_8);

    final List<Event> events = new ArrayList<>();
    final List<int[]> parents = new ArrayList<>();

    /** The end index of the prefix, of the first side and of the second side. */
    final int[] sectionEnds = new int[3];

    private final Random random = new Random(1);
    private final String[] users = new String[USER_COUNT];
    private final StateGraph graph = new StateGraph(new MemoryStore(), 0);
    private final IntArrayList frontiersAfter = new IntArrayList();

    /**
     * Generates the history.
     *
     * @param delay the number of events that a side creates while one event reaches the side's other servers
     * @param burstLength the number of events that a server creates before it applies other servers' events
     */
    SplitHistory(RoomVersion version, int sideEventCount, double statePercent, int delay, int burstLength) {
        Arrays.setAll(users, user -> "@user" + user + ":server" + user % SERVER_COUNT + ".example.org");
        appendEvent(TestEvents.createRootBody(TestRoom.CREATOR, version));
        appendEvent(TestEvents.createMemberBody(TestRoom.CREATOR, TestRoom.CREATOR, "join"), 0);
        appendEvent(TestEvents.createBody(TestRoom.CREATOR, EventTypes.JOIN_RULES, "", "{'join_rule':'public'}"), 1);
        appendEvent(createLevels(TestRoom.CREATOR, PowerLevels.NONE, 0), 2);
        for (String user : users) {
            appendEvent(TestEvents.createMemberBody(user, user, "join"), events.size() - 1);
        }
        sectionEnds[0] = events.size();
        for (int side = 0; side < 2; side++) {
            generateSide(side, sideEventCount, statePercent, delay, burstLength);
            sectionEnds[side + 1] = events.size();
        }
    }

    /** Ingests the event {@code index} as a room log does, and returns the frontier after it. */
    int ingestEvent(StateGraph target, int index, int[] targetFrontiersAfter, int[] scratch) {
        int[] parentIndexes = parents.get(index);
        for (int i = 0; i < parentIndexes.length; i++) {
            scratch[i] = targetFrontiersAfter[parentIndexes[i]];
        }
        int frontier = target.mergeFrontiers(scratch, parentIndexes.length);
        Event event = events.get(index);
        boolean isAccepted = target.findViolation(frontier, event) == null;
        return isAccepted && event.body().isState() ? target.addStateEvent(frontier, event, index) : frontier;
    }

    private void generateSide(int side, int eventCount, double statePercent, int delay, int burstLength) {
        int start = events.size();
        int[] previous = new int[SIDE_SERVER_COUNT];
        Arrays.fill(previous, sectionEnds[0] - 1);
        IntLinkedOpenHashSet visibleTips = new IntLinkedOpenHashSet();
        int visibleEnd = start;
        while (events.size() < start + eventCount) {
            for (; visibleEnd < events.size() - delay; visibleEnd++) {
                Arrays.stream(parents.get(visibleEnd)).forEach(visibleTips::remove);
                visibleTips.add(visibleEnd);
            }
            int server = random.nextInt(SIDE_SERVER_COUNT);
            for (int i = 0; i < burstLength; i++) {
                int[] cited = IntStream.concat(
                                IntStream.of(previous[server]),
                                visibleTips.intStream().limit(i == 0 ? Event.MAX_PARENTS : 0))
                        .toArray();
                previous[server] = events.size();
                int serverNumber = 2 * server + side;
                boolean isState = random.nextDouble() * 100 < statePercent;
                appendEvent(isState ? generateStateBody(serverNumber, cited) : generateMessage(serverNumber), cited);
            }
        }
    }

    private EventBody generateMessage(int server) {
        return new EventBody(chooseUser(server), EventTypes.MESSAGE, null, MESSAGE_CONTENT);
    }

    private String chooseUser(int server) {
        return users[server + SERVER_COUNT * (1 + random.nextInt(USER_COUNT / SERVER_COUNT - 1))];
    }

    private EventBody generateStateBody(int server, int[] cited) {
        int[] frontiers = Arrays.stream(cited).map(frontiersAfter::getInt).toArray();
        RoomState state = graph.getState(graph.mergeFrontiers(frontiers, frontiers.length));
        String moderator = users[server % MODERATOR_COUNT];
        String user = chooseUser(server);
        int choice = random.nextInt(7);
        if (choice == 0) {
            return createLevels(moderator, state.getPowerLevels(), random.nextInt(PROMOTABLE_COUNT));
        }
        if (choice == 1) {
            return TestEvents.createBody(moderator, "m.room.topic", "", "{'topic':'Supply route status'}");
        }
        return switch (state.getMembership(user)) {
            case BAN -> TestEvents.createMemberBody(moderator, user, "leave");
            case JOIN ->
                TestEvents.createMemberBody(choice < 5 ? user : moderator, user, choice == 6 ? "ban" : "leave");
            default -> TestEvents.createMemberBody(user, user, "join");
        };
    }

    private EventBody createLevels(String sender, PowerLevels current, int changedUser) {
        ObjectNode content = Json.MAPPER.createObjectNode();
        ObjectNode levels = content.putObject("users");
        for (int i = 0; i < MODERATOR_COUNT; i++) {
            levels.put(users[i], 50);
        }
        for (int i = 0; i < PROMOTABLE_COUNT; i++) {
            String user = users[SERVER_COUNT + i];
            levels.put(user, i == changedUser ? random.nextInt(50) : current.getUserLevel(user));
        }
        return new EventBody(sender, EventTypes.POWER_LEVELS, "", Json.MAPPER.writeValueAsBytes(content));
    }

    private void appendEvent(EventBody body, int... parentIndexes) {
        int index = events.size();
        int timestamp = index < sectionEnds[1] || sectionEnds[1] == 0 ? index : index - sectionEnds[1] + sectionEnds[0];
        events.add(TestEvents.createEvent(random.nextLong(), index == 0, timestamp, body));
        parents.add(parentIndexes);
        frontiersAfter.add(ingestEvent(graph, index, frontiersAfter.elements(), new int[parentIndexes.length]));
    }
}
