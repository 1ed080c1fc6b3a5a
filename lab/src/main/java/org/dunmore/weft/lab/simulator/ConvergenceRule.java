package org.dunmore.weft.lab.simulator;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Removals;
import org.dunmore.weft.core.graph.Room;
import org.jspecify.annotations.Nullable;

/**
 * P4 for servers with different views of a room's members, some of which may be down or cut off. It is a rule for
 * pairs, so it implies convergence along every path of honest members.
 */
final class ConvergenceRule {
    private ConvergenceRule() {}

    /** Returns what keeps the honest servers in contact from having converged, or null. */
    static @Nullable String findViolation(Simulation simulation) {
        List<SimulatedServer> servers = simulation.getServers().stream()
                .filter(server -> server.isRunning() && server.isHonest())
                .toList();
        for (SimulatedServer server : servers) {
            for (Room room : server.getNode().getRooms().getRooms()) {
                for (SimulatedServer member : servers) {
                    if (!member.equals(server)
                            && room.getServers().isJoined(member.getName())
                            && !isSettled(simulation, server, room, member)) {
                        return "P4: in room " + room.getId() + ", " + Simulation.describeRoom(server, room.getId())
                                + "; " + Simulation.describeRoom(member, room.getId());
                    }
                }
            }
        }
        return null;
    }

    private static boolean isSettled(Simulation simulation, SimulatedServer server, Room room, SimulatedServer member) {
        if (simulation.getNetwork().canDial(server, member)) {
            return hasReachedMember(simulation, server, room, member);
        }
        // A member behind NAT that has lost the room must find it by dialing the servers in its directory.
        return member.findRoom(room.getId()) != null
                || !server.isJoined(room.getId())
                || !simulation.getNetwork().canDial(member, server)
                || member.getNode().getPeerStatuses().stream()
                        .noneMatch(peer -> peer.name().equals(server.getName()) && peer.descriptor() != null);
    }

    /** A joined server holds the same events as {@code member}. Any other has handed its last event to some server. */
    private static boolean hasReachedMember(
            Simulation simulation, SimulatedServer server, Room room, SimulatedServer member) {
        if (server.isJoined(room.getId())) {
            return simulation.hasConverged(room.getId(), List.of(server, member))
                    || hasUnprovableRemoval(server, room, member);
        }
        Branch branch = server.getNode().getRooms().findOwnBranch(room);
        return branch == null || !member.isJoined(room.getId()) || simulation.checker.isReplicated(branch.getHeadId());
    }

    /**
     * Returns whether {@code member} holds all of {@code server}'s events and its removal, but not the signatures on that
     * removal's past. It may not send the later events that carry them.
     */
    private static boolean hasUnprovableRemoval(SimulatedServer server, Room room, SimulatedServer member) {
        Room memberRoom = member.findRoom(room.getId());
        if (memberRoom == null || memberRoom.getServers().isJoined(server.getName())) {
            return false;
        }
        int[] tipPositions =
                room.getTipIds().stream().mapToInt(memberRoom::findPosition).toArray();
        if (IntStream.of(tipPositions).anyMatch(position -> position < 0)) {
            return false;
        }
        int removalPosition = Removals.findUnknownRemoval(memberRoom, server.getName(), tipPositions);
        return removalPosition >= 0
                && !EventSet.computeCausalPast(memberRoom, removalPosition)
                        .isProvableTo(EventSet.computeCausalPast(memberRoom, tipPositions));
    }
}
