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
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/** The rooms whose current state has a member event of each local user. It follows state changes on demand. */
public final class MembershipIndex {
    /** A room whose state has once been larger is searched at each query, because anyone can ban or invite invented users. */
    private static final int MAX_INDEXED_STATE_SIZE = 4096;

    private final String serverName;
    private final Consumer<String> changeListener;
    private final Map<String, Set<Room>> roomsByUser = new HashMap<>();
    private final Int2ObjectMap<RoomState> indexedStates = new Int2ObjectOpenHashMap<>();
    private final Int2IntMap indexedFrontiers = new Int2IntOpenHashMap();
    private final Set<Room> largeRooms = new LinkedHashSet<>();
    private final Set<Room> changedRooms = new LinkedHashSet<>();
    private boolean hasIndexed;

    /** {@code changeListener} receives each local user whose member event {@link #updateIndex} finds changed. */
    public MembershipIndex(RoomRegistry rooms, Consumer<String> changeListener) {
        this.serverName = rooms.getServerName();
        this.changeListener = changeListener;
        changedRooms.addAll(rooms.getRooms());
        rooms.addDeletionListener(this::removeRoom);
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
        return Stream.concat(
                        roomsByUser.getOrDefault(userId, Set.of()).stream(),
                        largeRooms.stream()
                                .filter(room -> room.getCurrentState().get(EventTypes.MEMBER, userId) != null))
                .distinct()
                .toList();
    }

    public void updateIndex() {
        for (Room room : changedRooms) {
            RoomState state = room.getCurrentState();
            if (state.size() > MAX_INDEXED_STATE_SIZE) {
                largeRooms.add(room);
            }
            // A large room has no entries, and before the first query no user awaits a change.
            RoomState oldState = !hasIndexed && largeRooms.contains(room)
                    ? state
                    : indexedStates.getOrDefault(room.getNumber(), RoomState.EMPTY);
            state.forEachMemberDifference(oldState, (oldEvent, newEvent) -> {
                StateEvent changed = requireNonNull(newEvent == null ? oldEvent : newEvent);
                if (Identifiers.getServerName(changed.getStateKey()).equals(serverName)) {
                    updateUser(changed.getStateKey(), room, newEvent != null);
                }
            });
            indexedStates.put(room.getNumber(), state);
            indexedFrontiers.put(room.getNumber(), room.getCurrentFrontier());
        }
        changedRooms.clear();
        hasIndexed = true;
    }

    private void removeRoom(Room room) {
        changedRooms.remove(room);
        largeRooms.remove(room);
        indexedStates.remove(room.getNumber());
        indexedFrontiers.remove(room.getNumber());
        roomsByUser.values().forEach(userRooms -> userRooms.remove(room));
    }

    private void updateUser(String userId, Room room, boolean hasMemberEvent) {
        if (hasMemberEvent && !largeRooms.contains(room)) {
            roomsByUser.computeIfAbsent(userId, _ -> new LinkedHashSet<>(2)).add(room);
        } else if (roomsByUser.containsKey(userId)) {
            roomsByUser.get(userId).remove(room);
        }
        changeListener.accept(userId);
    }
}
