package org.dunmore.weft.federation.live;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.LinkState;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Which members outside a room's tree are reachable over other links, by a distance vector. A presence report lists such a
 * member as its hash plus its distance, which counts the links that are no tree edges. Only the status uses the result.
 */
final class IndirectPresence {
    /** After a heal the tree joins within this time, so a heal sends no such report. */
    private static final long SETTLE_MILLIS = 20_000;

    private static final long SEND_INTERVAL_MILLIS = 1000;

    /** {@code leavesTree} says that the link's peer has been connected and absent for {@link #SETTLE_MILLIS}. */
    private record Neighbor(Set<Integer> report, boolean isTreeEdge, boolean leavesTree) {}

    private final Scheduler scheduler;
    private final RoomReplica replica;
    private final PresenceMap presence;
    private final Map<Peer, Long> lossWallMillisByMember = new HashMap<>();
    private Map<RoomLink, Neighbor> neighbors = Map.of();
    private Map<Peer, PresenceMap.Absence> absences = Map.of();
    private Set<Peer> reachableMembers = Set.of();
    private int memberCount;
    private long lastChangeMillis = Scheduler.DISTANT_PAST;

    IndirectPresence(Scheduler scheduler, RoomReplica replica, PresenceMap presence) {
        this.scheduler = scheduler;
        this.replica = replica;
        this.presence = presence;
    }

    /** Returns the wall-clock time since which each member without any known path has had none, by name. */
    Map<String, Long> getUnreachableMembers() {
        Map<String, Long> unreachable = new TreeMap<>();
        presence.getAbsences().forEach((member, absence) -> {
            if (!hasPath(member)) {
                unreachable.put(
                        member.getName(),
                        Math.max(absence.sinceWallMillis(), lossWallMillisByMember.getOrDefault(member, 0L)));
            }
        });
        return unreachable;
    }

    /** Returns whether a connection, the tree or a chain of other links reaches {@code member}. */
    boolean hasPath(Peer member) {
        return member.isConnected() || !presence.getAbsences().containsKey(member) || reachableMembers.contains(member);
    }

    /** Passes on changed reports, and returns when to call again. */
    long updateReports(long now) {
        Map<RoomLink, Neighbor> currentNeighbors = new HashMap<>();
        long nextMillis = presence.getAbsences().isEmpty() ? Scheduler.NEVER : collectNeighbors(currentNeighbors, now);
        if (currentNeighbors.equals(neighbors)
                && absences.equals(presence.getAbsences())
                && (absences.isEmpty() || memberCount == replica.getMembers().size())) {
            return nextMillis;
        }
        if (!reachableMembers.isEmpty() && now < lastChangeMillis + SEND_INTERVAL_MILLIS) {
            return lastChangeMillis + SEND_INTERVAL_MILLIS;
        }
        lastChangeMillis = now;
        neighbors.keySet().forEach(link -> link.setIndirectPresenceToSend(Set.of()));
        neighbors = currentNeighbors;
        absences = presence.getAbsences();
        memberCount = replica.getMembers().size();
        reachableMembers.forEach(member -> lossWallMillisByMember.put(member, scheduler.getWallMillis()));
        lossWallMillisByMember.keySet().retainAll(absences.keySet());
        DistanceVector<Peer, RoomLink> distances = computeDistances();
        reachableMembers = new HashSet<>(distances.getReachableMembers());
        if (!reachableMembers.isEmpty()) {
            neighbors.forEach(
                    (link, neighbor) -> link.setIndirectPresenceToSend(createReport(link, neighbor, distances)));
        }
        return nextMillis;
    }

    /** Adds the links that exchange reports to {@code result}, and returns when the next one will. */
    private long collectNeighbors(Map<RoomLink, Neighbor> result, long now) {
        long nextMillis = Scheduler.NEVER;
        for (RoomLink link : replica.getLinks()) {
            LinkState state = link.getState();
            Connection connection = state.getConnection();
            if (connection == null || state.isSuspended()) {
                continue;
            }
            PresenceMap.Absence absence = presence.getAbsences().get(link.getPeer());
            long dueMillis = absence == null
                    ? Scheduler.NEVER
                    : Math.max(absence.sinceMillis(), connection.getOpenedMillis()) + SETTLE_MILLIS;
            boolean leavesTree = now >= dueMillis;
            if (!leavesTree) {
                nextMillis = Math.min(nextMillis, dueMillis);
            }
            if (leavesTree
                    || (state.isEager() && replica.isMember(link.getPeer().getName()))) {
                result.put(link, new Neighbor(state.getPresence(), state.isTreeEdge(), leavesTree));
            }
        }
        return nextMillis;
    }

    private DistanceVector<Peer, RoomLink> computeDistances() {
        DistanceVector<Peer, RoomLink> distances = new DistanceVector<>(absences.keySet(), PresenceMap::getHash);
        neighbors.forEach((link, neighbor) -> {
            if (neighbor.leavesTree) {
                distances.addRoute(link, link.getPeer(), 1);
            }
            distances.addReport(link, neighbor.report, neighbor.leavesTree ? 0 : 1, memberCount);
        });
        return distances;
    }

    private Set<Integer> createReport(RoomLink link, Neighbor neighbor, DistanceVector<Peer, RoomLink> distances) {
        Set<Integer> report = new HashSet<>();
        int linkDistance = neighbor.isTreeEdge ? 0 : 1;
        distances.forEachDistance(
                link, (member, distance) -> report.add(PresenceMap.getHash(member) + distance + linkDistance));
        if (neighbor.leavesTree) {
            replica.getMembers().stream()
                    .filter(member -> !absences.containsKey(member))
                    .forEach(member -> report.add(PresenceMap.getHash(member) + 1));
        }
        return report;
    }
}
