package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/** The rooms whose current state has a member event of each local user. It follows state changes on demand. */
public final class MembershipIndex {
    private final String serverName;
    private final Consumer<String> changeListener;
    private final Map<String, Set<Room>> roomsByUser = new HashMap<>();
    private final Int2ObjectMap<RoomState> indexedStates = new Int2ObjectOpenHashMap<>();
    private final Int2IntMap indexedFrontiers = new Int2IntOpenHashMap();
    private final Set<Room> changedRooms = new LinkedHashSet<>();

    /** {@code changeListener} receives each local user whose member event {@link #updateIndex} finds changed. */
    public MembershipIndex(RoomRegistry rooms, Consumer<String> changeListener) {
        this.serverName = rooms.getServerName();
        this.changeListener = changeListener;
        changedRooms.addAll(rooms.getRooms());
        rooms.addAppendListener(room -> {
            if (room.getCurrentFrontier()
                    != indexedFrontiers.getOrDefault(room.getNumber(), StateGraph.EMPTY_FRONTIER)) {
                changedRooms.add(room);
            }
        });
    }

    /** Returns whether {@link #updateIndex} has work, which messages alone never cause. */
    public boolean isStale() {
        return !changedRooms.isEmpty();
    }

    public List<Room> getRooms(String userId) {
        updateIndex();
        return List.copyOf(roomsByUser.getOrDefault(userId, Set.of()));
    }

    public void updateIndex() {
        for (Room room : changedRooms) {
            RoomState state = room.getCurrentState();
            state.forEachDifference(
                    indexedStates.getOrDefault(room.getNumber(), RoomState.EMPTY), (oldEvent, newEvent) -> {
                        StateEvent changed = requireNonNull(newEvent == null ? oldEvent : newEvent);
                        if (changed.getType().equals(EventTypes.MEMBER)
                                && Identifiers.getServerName(changed.getStateKey())
                                        .equals(serverName)) {
                            updateUser(changed.getStateKey(), room, newEvent != null);
                        }
                    });
            indexedStates.put(room.getNumber(), state);
            indexedFrontiers.put(room.getNumber(), room.getCurrentFrontier());
        }
        changedRooms.clear();
    }

    private void updateUser(String userId, Room room, boolean hasMemberEvent) {
        Set<Room> rooms = roomsByUser.computeIfAbsent(userId, _ -> new LinkedHashSet<>(2));
        if (hasMemberEvent) {
            rooms.add(room);
        } else {
            rooms.remove(room);
        }
        changeListener.accept(userId);
    }
}
