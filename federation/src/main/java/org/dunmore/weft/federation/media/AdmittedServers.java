package org.dunmore.weft.federation.media;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.jspecify.annotations.Nullable;

/**
 * Finds who can fetch from a citing event's server. A server that has left the room learns of no later join, so it
 * admits only the members at its removal, and a later member must fetch through one of those.
 */
final class AdmittedServers {
    /** Each former member costs two passes over the state. */
    private static final int MAX_EXAMINED_SERVERS = 32;

    /**
     * @param sourceName the citing event's server, or a former member that fetches from it if no admitted server remains
     * @param admittedNames the servers that this source takes for members
     */
    record Route(String sourceName, Set<String> admittedNames) {}

    private final Room room;
    private final String senderServerName;
    private final String ownName;
    private @Nullable Route route;
    private int serversVersion;

    AdmittedServers(Room room, String senderServerName, String ownName) {
        this.room = room;
        this.senderServerName = senderServerName;
        this.ownName = ownName;
    }

    Route getRoute() {
        if (route == null || serversVersion != room.getServers().getVersion()) {
            serversVersion = room.getServers().getVersion();
            route = findRoute();
        }
        return route;
    }

    /** Searches breadth-first for the nearest server that admits this one or a current member. */
    private Route findRoute() {
        Set<String> joinedNames = room.getServers().getJoinedServers();
        ArrayDeque<String> queue = new ArrayDeque<>(List.of(senderServerName));
        Set<String> visitedNames = new HashSet<>(queue);
        for (int count = 0; count < MAX_EXAMINED_SERVERS && !queue.isEmpty(); count++) {
            String sourceName = queue.remove();
            Set<String> admittedNames =
                    joinedNames.contains(sourceName) ? joinedNames : listMembersAtRemoval(sourceName);
            if (admittedNames.contains(ownName) || !Collections.disjoint(admittedNames, joinedNames)) {
                return new Route(sourceName, admittedNames);
            }
            // The source supplies no server that a member reports as kicked or banned.
            admittedNames.stream()
                    .filter(visitedNames::add)
                    .limit(MAX_EXAMINED_SERVERS)
                    .sorted(Comparator.comparing(room.getServers()::isKickedOrBanned))
                    .forEach(queue::add);
        }
        return new Route(senderServerName, joinedNames);
    }

    private Set<String> listMembersAtRemoval(String serverName) {
        Set<String> names = new TreeSet<>();
        int position = room.getServers().findRemovalPosition(serverName);
        if (position >= 0) {
            room.getState(room.getEvent(position).getFrontierAfter()).forEach(event -> {
                if (event.getMembership() == Membership.JOIN) {
                    names.add(Identifiers.getServerName(event.getStateKey()));
                }
            });
        }
        return names;
    }
}
