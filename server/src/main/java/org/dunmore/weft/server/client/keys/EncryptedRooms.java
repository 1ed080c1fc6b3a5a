package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/**
 * The rooms that have ever been encrypted, because clients go on encrypting if a merge drops that event, and their members,
 * which are the joined and the invited users. It follows state changes on demand.
 */
public final class EncryptedRooms {

    /** A room whose state has once been larger is searched at each query, because a member can invite invented users. */
    private static final int MAX_INDEXED_STATE_SIZE = 4096;

    private final String serverName;
    private final Map<Room, IndexedRoom> indexedRooms = new LinkedHashMap<>();
    private final Map<String, Set<IndexedRoom>> roomsByUser = new HashMap<>();
    private final Set<IndexedRoom> largeRooms = new LinkedHashSet<>();
    private final SequencedSet<Room> changedRooms = new LinkedHashSet<>();
    private BiConsumer<IndexedRoom, String> membershipListener = (_, _) -> {};
    private Consumer<IndexedRoom> entryListener = _ -> {};
    private boolean hasIndexed;

    /** One room at its last indexed state. */
    static final class IndexedRoom {
        final Set<String> localMembers = new LinkedHashSet<>();
        private final Room room;
        private RoomState state = RoomState.EMPTY;
        private @Nullable Set<String> servers;

        private IndexedRoom(Room room) {
            this.room = room;
        }

        /** Returns the servers of the members; in a large room only those of the joined ones. */
        Set<String> getServers() {
            if (servers == null) {
                servers = state.size() > MAX_INDEXED_STATE_SIZE
                        ? room.getServers().getJoinedServers()
                        : streamMembers().map(Identifiers::getServerName).collect(Collectors.toUnmodifiableSet());
            }
            return servers;
        }

        /** Returns whether the server has a member, or has left after writing events, whose keys may still be undelivered. */
        boolean involvesServer(String name) {
            return getServers().contains(name)
                    || room.getChains().getOrigins().stream()
                            .anyMatch(origin -> origin.getCertificate().name().equals(name));
        }

        boolean hasMember(String userId) {
            return isMember(state.getMembership(userId));
        }

        /** Returns whether a user of {@code serverName} has sent the pending invite of {@code userId}. */
        boolean isInvitedBy(String userId, String serverName) {
            StateEvent member = state.get(EventTypes.MEMBER, userId);
            return member != null
                    && member.getMembership() == Membership.INVITE
                    && Identifiers.isUserOfServer(member.getSender(), serverName);
        }

        private boolean hasJoinedLocalMember() {
            return localMembers.stream().anyMatch(userId -> state.getMembership(userId) == Membership.JOIN);
        }

        Stream<String> streamMembers() {
            return EncryptedRooms.streamMembers(state);
        }
    }

    EncryptedRooms(RoomRegistry rooms) {
        serverName = rooms.getServerName();
        changedRooms.addAll(rooms.getRooms());
        rooms.addTypeListener(EventTypes.ENCRYPTION, (room, _) -> changedRooms.add(room));
        rooms.addAppendListener(room -> {
            if (indexedRooms.containsKey(room)) {
                changedRooms.add(room);
            }
        });
        rooms.addDeletionListener(room -> {
            changedRooms.remove(room);
            IndexedRoom indexed = indexedRooms.remove(room);
            if (indexed != null) {
                largeRooms.remove(indexed);
                roomsByUser.values().removeIf(userRooms -> userRooms.remove(indexed) && userRooms.isEmpty());
            }
        });
    }

    public static boolean isEncrypted(RoomState state) {
        return state.get(EventTypes.ENCRYPTION, "") != null;
    }

    static Stream<String> streamMembers(RoomState state) {
        return state.selectEvents(StateCategory.JOIN, StateCategory.INVITE).stream()
                .map(StateEvent::getStateKey);
    }

    /** Registers a callback for each user whose membership {@link #updateIndex} finds changed. */
    void addMembershipListener(BiConsumer<IndexedRoom, String> listener) {
        membershipListener = membershipListener.andThen(listener);
    }

    /** Sets the callback for each room that {@link #updateIndex} finds joined, and in which no local user was joined. */
    void setEntryListener(Consumer<IndexedRoom> listener) {
        entryListener = listener;
    }

    static Set<String> collectServers(Stream<IndexedRoom> rooms) {
        return rooms.flatMap(room -> room.getServers().stream()).collect(Collectors.toCollection(TreeSet::new));
    }

    Stream<IndexedRoom> streamRooms() {
        updateIndex();
        return indexedRooms.values().stream();
    }

    List<IndexedRoom> listRooms(String userId) {
        updateIndex();
        return Stream.concat(
                        roomsByUser.getOrDefault(userId, Set.of()).stream(),
                        largeRooms.stream().filter(room -> room.hasMember(userId)))
                .distinct()
                .toList();
    }

    void updateIndex() {
        while (!changedRooms.isEmpty()) {
            Room room = changedRooms.removeFirst();
            if (indexedRooms.containsKey(room)
                    || !room.getStateGraph()
                            .listEventsOfKey(EventTypes.ENCRYPTION, "")
                            .isEmpty()) {
                updateRoom(indexedRooms.computeIfAbsent(room, IndexedRoom::new), room.getCurrentState());
            }
        }
        hasIndexed = true;
    }

    private void updateRoom(IndexedRoom room, RoomState state) {
        RoomState oldState = room.state;
        boolean wasJoined = room.hasJoinedLocalMember();
        room.state = state;
        if (state.size() > MAX_INDEXED_STATE_SIZE) {
            largeRooms.add(room);
        }
        state.forEachDifference(oldState, (oldEvent, newEvent) -> {
            Membership oldMembership = oldEvent == null ? Membership.NONE : oldEvent.getMembership();
            Membership membership = newEvent == null ? Membership.NONE : newEvent.getMembership();
            String userId =
                    requireNonNull(newEvent == null ? oldEvent : newEvent).getStateKey();
            if (isMember(membership) != isMember(oldMembership)) {
                room.servers = null;
                updateMember(room, userId, isMember(membership));
            }
            if (hasIndexed && membership != oldMembership && (isMember(membership) || isMember(oldMembership))) {
                membershipListener.accept(room, userId);
            }
        });
        if (hasIndexed && !wasJoined && room.hasJoinedLocalMember()) {
            entryListener.accept(room);
        }
    }

    private void updateMember(IndexedRoom room, String userId, boolean isMember) {
        String memberServer = Identifiers.getServerName(userId);
        if (!isMember) {
            room.localMembers.remove(userId);
            roomsByUser.computeIfPresent(userId, (_, rooms) -> rooms.remove(room) && rooms.isEmpty() ? null : rooms);
            return;
        }
        if (memberServer.equals(serverName)) {
            room.localMembers.add(userId);
        }
        if (!largeRooms.contains(room)) {
            roomsByUser.computeIfAbsent(userId, _ -> new LinkedHashSet<>(2)).add(room);
        }
    }

    private static boolean isMember(Membership membership) {
        return membership == Membership.JOIN || membership == Membership.INVITE;
    }
}
