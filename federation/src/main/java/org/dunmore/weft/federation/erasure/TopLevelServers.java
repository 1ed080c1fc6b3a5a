package org.dunmore.weft.federation.erasure;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;

/** The servers of a room's joined users with the highest power level, if that level permits redactions. */
final class TopLevelServers {
    private record TopLevel(long level, Set<String> serverNames) {}

    private record CachedNames(int frontier, TopLevel topLevel, Map<String, Set<String>> namesByDepartedServer) {}

    private final Map<Room, CachedNames> cache = new HashMap<>();

    boolean includesServer(Room room, String serverName) {
        return getServerNames(room).contains(serverName);
    }

    Set<String> getServerNames(Room room) {
        return getNames(room).topLevel.serverNames;
    }

    /** Returns whether a joined user who may redact has a higher level than {@code userId}. */
    boolean outranksUser(Room room, String userId) {
        return getNames(room).topLevel.level
                > room.getCurrentState().getPowerLevels().getUserLevel(userId);
    }

    /** Returns whether {@code serverName} was at the top level at a removal of {@code departedName}, which knows no later state. */
    boolean includedServerAtRemoval(Room room, String serverName, String departedName) {
        return getServerNamesAtRemoval(room, departedName).contains(serverName);
    }

    Set<String> getServerNamesAtRemoval(Room room, String departedName) {
        return getNames(room)
                .namesByDepartedServer
                .computeIfAbsent(
                        departedName,
                        _ -> room.getServers()
                                .streamRemovalPositions(departedName)
                                .mapToObj(position ->
                                        room.getState(room.getEvent(position).getFrontierAfter()))
                                .flatMap(state -> findTopLevel(state).serverNames.stream())
                                .collect(Collectors.toSet()));
    }

    void removeRoom(Room room) {
        cache.remove(room);
    }

    private CachedNames getNames(Room room) {
        CachedNames cached = cache.get(room);
        if (cached == null || cached.frontier != room.getCurrentFrontier()) {
            cached = new CachedNames(room.getCurrentFrontier(), findTopLevel(room.getCurrentState()), new HashMap<>());
            cache.put(room, cached);
        }
        return cached;
    }

    private static TopLevel findTopLevel(RoomState state) {
        PowerLevels levels = state.getPowerLevels();
        NavigableMap<Long, Set<String>> namesByLevel = new TreeMap<>();
        state.forEach(event -> {
            long level = event.getMembership() == Membership.JOIN
                    ? levels.getUserLevel(event.getStateKey())
                    : Long.MIN_VALUE;
            if (level >= levels.getRedactLevel()) {
                namesByLevel
                        .computeIfAbsent(level, _ -> new HashSet<>())
                        .add(Identifiers.getServerName(event.getStateKey()));
            }
        });
        return namesByLevel.isEmpty()
                ? new TopLevel(Long.MIN_VALUE, Set.of())
                : new TopLevel(namesByLevel.lastKey(), namesByLevel.lastEntry().getValue());
    }
}
