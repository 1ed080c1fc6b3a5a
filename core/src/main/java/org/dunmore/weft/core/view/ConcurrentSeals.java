package org.dunmore.weft.core.view;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/** The seals that lose their key to a concurrent seal, and stay in force beside it (docs/spec/history.md). */
final class ConcurrentSeals {
    private ConcurrentSeals() {}

    static boolean hasRegisters(Room room) {
        return room.getStateGraph().getRoomVersion().hasRegisters();
    }

    /** Returns the seals in force with {@code stateKey}, other than the one in the current state. */
    static List<StateEvent> listSeals(Room room, RightRevocations revocations, String stateKey) {
        RoomState state = room.getCurrentState();
        StateEvent winner = state.get(EventTypes.SEAL, stateKey);
        if (winner == null
                || winner.getFrontierAfter() == room.getCurrentFrontier()
                || !(hasRegisters(room) || Seals.isInForce(room, winner))) {
            return List.of();
        }
        StateGraph graph = room.getStateGraph();
        List<StateEvent> heads = new ArrayList<>();
        for (StateEvent event : graph.listEventsOfKey(EventTypes.SEAL, stateKey).reversed()) {
            if (heads.stream().noneMatch(head -> graph.includesEvent(head.getFrontierBefore(), event))
                    && graph.includesEvent(room.getCurrentFrontier(), event)
                    && (hasRegisters(room)
                            ? !state.isCanceled(event)
                            : isValidWithoutRegisters(room, revocations, event))) {
                heads.add(event);
            }
        }
        return heads.stream()
                .filter(head -> !head.equals(winner) && Seals.isInForce(room, head))
                .toList();
    }

    /** Returns whether the seal in the current state lacks a stored event of its key in its past. */
    static boolean isContested(Room room, String stateKey) {
        StateGraph graph = room.getStateGraph();
        StateEvent winner = room.getCurrentState().get(EventTypes.SEAL, stateKey);
        return winner != null
                && graph.listEventsOfKey(EventTypes.SEAL, stateKey).stream()
                        .anyMatch(event -> !graph.includesEvent(winner.getFrontierAfter(), event));
    }

    private static boolean isValidWithoutRegisters(Room room, RightRevocations revocations, StateEvent seal) {
        if (revocations.isInCurrentLineage(seal)) {
            return true;
        }
        StoredEvent event = room.getEvent(seal.getPosition());
        PowerLevels levels = revocations.getMergedLevels(event);
        long level = levels.getUserLevel(seal.getSender());
        String stateKey = seal.getStateKey();
        String target = stateKey.substring(stateKey.indexOf(':') + 1);
        return level >= levels.getBanLevel()
                && (stateKey.startsWith(StateChange.USER_SEAL_PREFIX)
                        ? level > levels.getUserLevel(target)
                        : levels.exceedsServer(level, target))
                && revocations.keepsJoin(event)
                && !revocations.isCanceled(event);
    }
}
