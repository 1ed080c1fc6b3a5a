package org.dunmore.weft.core.view;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/** The seals that lose their register to a concurrent seal, and stay in force beside it (docs/spec/history.md). */
final class ConcurrentSeals {
    private ConcurrentSeals() {}

    static boolean hasRegisters(Room room) {
        return room.getStateGraph().getRoomVersion().hasRegisters();
    }

    /** Returns the seals in force with {@code stateKey}, other than the one in the current state. */
    static List<StateEvent> listSeals(Room room, String stateKey) {
        RoomState state = room.getCurrentState();
        StateEvent winner = state.get(EventTypes.SEAL, stateKey);
        if (winner == null || !hasRegisters(room) || winner.getFrontierAfter() == room.getCurrentFrontier()) {
            return List.of();
        }
        StateGraph graph = room.getStateGraph();
        List<StateEvent> heads = new ArrayList<>();
        for (StateEvent event : graph.listEventsOfKey(EventTypes.SEAL, stateKey).reversed()) {
            if (heads.stream().noneMatch(head -> graph.includesEvent(head.getFrontierBefore(), event))
                    && graph.includesEvent(room.getCurrentFrontier(), event)
                    && !state.isCanceled(event)) {
                heads.add(event);
            }
        }
        return heads.stream()
                .filter(head -> !head.equals(winner) && Seals.isInForce(room, head))
                .toList();
    }
}
