package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.MemoryStore;

/** A {@link StateGraph} with a current frontier, and timestamps that ascend. */
final class TestRoom {
    static final String CREATOR = "@creator:home";
    static final long NOW_MILLIS = 1_800_000_000_000L;

    final MemoryStore store = new MemoryStore();

    /** By the index of a state event. */
    final List<EventBody> bodies = new ArrayList<>();

    StateGraph graph = new StateGraph(store, 1);
    int frontier = StateGraph.EMPTY_FRONTIER;
    int format = Event.CURRENT_FORMAT;
    long clockMillis = NOW_MILLIS;
    private int eventCount;

    /** Returns a public room that {@link #CREATOR} and {@code members} have joined, without power levels. */
    static TestRoom createPublicRoom(String... members) {
        return createPublicRoom(RoomVersion.MATRIX_12, Event.CURRENT_FORMAT, members);
    }

    static TestRoom createPublicRoom(RoomVersion version, int format, String... members) {
        TestRoom room = new TestRoom();
        room.format = format;
        room.acceptEvent(TestEvents.createRootBody(CREATOR, version));
        room.setMembership(CREATOR, CREATOR, "join");
        room.setJoinRule("public");
        for (String member : members) {
            room.setMembership(member, member, "join");
        }
        return room;
    }

    String findViolation(EventBody body) {
        return graph.findViolation(frontier, createEvent(body));
    }

    /** Requires that {@code body} is authorized, adds it if it is a state event, and returns the new frontier. */
    int acceptEvent(EventBody body) {
        Event event = createEvent(body);
        assertThat(graph.findViolation(frontier, event)).isNull();
        if (body.isState()) {
            frontier = graph.addStateEvent(frontier, event, eventCount);
            bodies.add(body);
        }
        return frontier;
    }

    int setMembership(String sender, String target, String membership) {
        return acceptEvent(TestEvents.createMemberBody(sender, target, membership));
    }

    int setJoinRule(String rule) {
        return acceptEvent(TestEvents.createBody(CREATOR, EventTypes.JOIN_RULES, "", "{'join_rule':'" + rule + "'}"));
    }

    int setPowerLevels(String content) {
        return acceptEvent(TestEvents.createBody(CREATOR, EventTypes.POWER_LEVELS, "", content));
    }

    int mergeBranches(int... frontiers) {
        frontier = graph.getFrontierBefore(graph.mergeFrontiers(frontiers, frontiers.length), format);
        return frontier;
    }

    RoomState getState() {
        return graph.getState(frontier);
    }

    void commitAndReload() {
        graph.commit();
        graph = new StateGraph(store, 1);
    }

    private Event createEvent(EventBody body) {
        eventCount++;
        boolean isRoot = frontier == StateGraph.EMPTY_FRONTIER && body.type().equals(EventTypes.CREATE);
        return TestEvents.createEvent(format, eventCount, isRoot, clockMillis + eventCount, body);
    }
}
