package org.dunmore.weft.core.view;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/** The seals that stay in force beside the one in the state: concurrent ones, and automatic ones that a moderator's seal has replaced (docs/spec/history.md). */
final class ConcurrentSeals {
    private ConcurrentSeals() {}

    static boolean hasRegisters(Room room) {
        return room.getStateGraph().getRoomVersion().hasRegisters();
    }

    /** Returns the seals in force with {@code stateKey}, other than the one in the current state. */
    static List<StateEvent> listSeals(Room room, RightRevocations revocations, String stateKey) {
        StateEvent winner = room.getCurrentState().get(EventTypes.SEAL, stateKey);
        if (winner == null
                || (winner.getFrontierAfter() == room.getCurrentFrontier() && !isReplacingManualSeal(room, winner))
                || !(hasRegisters(room) || Seals.isInForce(room, winner))) {
            return List.of();
        }
        List<StateEvent> heads = listHeads(room, revocations, stateKey, List.of());
        List<StateEvent> manualHeads =
                heads.stream().filter(head -> isReplacingManualSeal(room, head)).toList();
        Stream<StateEvent> replacedSeals = manualHeads.isEmpty()
                ? Stream.empty()
                : listHeads(room, revocations, stateKey, manualHeads).stream()
                        .filter(seal -> AutomaticSeals.isAutomatic(room, seal));
        return Stream.concat(heads.stream(), replacedSeals)
                .distinct()
                .filter(seal -> !seal.equals(winner) && Seals.isInForce(room, seal))
                .toList();
    }

    private static boolean isReplacingManualSeal(Room room, StateEvent seal) {
        return !room.getStateGraph().isOnlyEventOfKey(seal)
                && Seals.isInForce(room, seal)
                && !AutomaticSeals.isAutomatic(room, seal);
    }

    /** Returns the valid events with {@code stateKey} that no other follows, as if {@code omittedSeals} did not exist. */
    private static List<StateEvent> listHeads(
            Room room, RightRevocations revocations, String stateKey, List<StateEvent> omittedSeals) {
        RoomState state = room.getCurrentState();
        StateGraph graph = room.getStateGraph();
        List<StateEvent> heads = new ArrayList<>();
        for (StateEvent event : graph.listEventsOfKey(EventTypes.SEAL, stateKey).reversed()) {
            if (!omittedSeals.contains(event)
                    && heads.stream().noneMatch(head -> graph.includesEvent(head.getFrontierBefore(), event))
                    && graph.includesEvent(room.getCurrentFrontier(), event)
                    && (hasRegisters(room)
                            ? !state.isCanceled(event)
                            : isValidWithoutRegisters(room, revocations, event))) {
                heads.add(event);
            }
        }
        return heads;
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
