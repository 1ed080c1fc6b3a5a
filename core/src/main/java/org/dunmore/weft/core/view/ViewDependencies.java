package org.dunmore.weft.core.view;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.graph.Room;

/** What a set of results of a {@link RoomView} depends on, so that a cache can keep them across unrelated changes. */
public final class ViewDependencies {
    /** The position of each sender's ban, or -1. */
    final Map<String, Integer> banPositionsBySender = new HashMap<>();

    int ruleVersion;

    /** Whether a redaction was evaluated. Its effect can change with any new event. */
    boolean hasRedaction;

    int roomLength;
    int frontier;

    ViewDependencies(int ruleVersion, Room room) {
        this.ruleVersion = ruleVersion;
        roomLength = room.getLength();
        frontier = room.getCurrentFrontier();
    }

    /** Returns the senders of the events that were shown with these dependencies. */
    public Set<String> getSenders() {
        return banPositionsBySender.keySet();
    }
}
