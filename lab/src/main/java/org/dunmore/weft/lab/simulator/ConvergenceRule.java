package org.dunmore.weft.lab.simulator;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.jspecify.annotations.Nullable;

/**
 * P4 for servers with different views of a room's members, some of which may be down or cut off. It is a rule for
 * pairs, so it implies convergence along every path of honest members.
 */
final class ConvergenceRule {
    private final Simulation simulation;
    private final PeerChecker peerChecker;

    ConvergenceRule(Simulation simulation, PeerChecker peerChecker) {
        this.simulation = simulation;
        this.peerChecker = peerChecker;
    }

    /** Returns what keeps the honest servers in contact from having converged in the included rooms, or null. */
    @Nullable
    String findViolation(Predicate<RoomId> includesRoom) {
        List<SimulatedServer> servers = simulation.getServers().stream()
                .filter(server -> server.isRunning() && server.isHonest())
                .toList();
        for (SimulatedServer server : servers) {
            for (Room room : server.getNode().getRooms().getRooms()) {
                Set<String> memberNames = RemovalRule.findJoinedServers(room.getCurrentState());
                for (SimulatedServer member : servers) {
                    if (includesRoom.test(room.getId())
                            && !member.equals(server)
                            && memberNames.contains(member.getName())
                            && !isSettled(server, room, member)) {
                        return "P4: in room " + room.getId() + ", " + Simulation.describeRoom(server, room.getId())
                                + "; " + Simulation.describeRoom(member, room.getId());
                    }
                }
            }
        }
        return null;
    }

    private boolean isSettled(SimulatedServer server, Room room, SimulatedServer member) {
        if (canConnect(server, member) || canRelay(server, member)) {
            return hasReachedMember(server, room, member);
        }
        // A member behind NAT must dial the servers in its directory, in case it has lost the room or missed a join.
        if (!isJoined(room, server)
                || !simulation.getNetwork().canDial(member, server)
                || !knowsAddress(member, server)) {
            return true;
        }
        Room memberRoom = member.findRoom(room.getId());
        // One handshake is 80 s of a metered server's idle traffic, so such calls cannot be repeated every minute.
        return memberRoom != null
                && (!isJoined(memberRoom, member)
                        || isJoined(memberRoom, server)
                        || server.isMetered()
                        || member.isMetered()
                        || hasUnprovableRemoval(server, room, member));
    }

    /** Returns whether {@code server} can dial {@code member}, and has its address or can ask another server for it. */
    boolean canConnect(SimulatedServer server, SimulatedServer member) {
        return simulation.getNetwork().canDial(server, member)
                && simulation.getServers().stream()
                        .anyMatch(other -> !other.equals(server) && canAskForAddresses(server, other));
    }

    /** Returns whether {@code member} is behind NAT, and both reach the same relays, of which all are honest. */
    private boolean canRelay(SimulatedServer server, SimulatedServer member) {
        if (!member.isBehindNat()) {
            return false;
        }
        List<SimulatedServer> relays = listRelays(member);
        return relays.equals(listRelays(server))
                && relays.stream().allMatch(SimulatedServer::isHonest)
                && relays.stream().anyMatch(relay -> knowsAddress(server, relay) && knowsAddress(member, relay))
                && knowsAddress(server, member);
    }

    private List<SimulatedServer> listRelays(SimulatedServer server) {
        return simulation.getServers().stream()
                .filter(relay -> simulation.getNetwork().canDial(server, relay))
                .toList();
    }

    /** Directory records flow both ways, so a connection that {@code other} opened counts too. */
    private boolean canAskForAddresses(SimulatedServer server, SimulatedServer other) {
        return (simulation.getNetwork().canDial(server, other)
                        && (knowsAddress(server, other) || server.getSeeds().contains(other)))
                || (simulation.getNetwork().canDial(other, server) && other.isHonest() && isConnected(server, other));
    }

    private static boolean isConnected(SimulatedServer server, SimulatedServer other) {
        return server.getNode().getPeerStatuses().stream()
                .anyMatch(peer -> peer.name().equals(other.getName()) && peer.connected());
    }

    private static boolean knowsAddress(SimulatedServer server, SimulatedServer other) {
        return server.getNode().getPeerStatuses().stream()
                .anyMatch(peer -> peer.name().equals(other.getName()) && peer.descriptor() != null);
    }

    /** A joined server holds the same events as {@code member}. Any other has handed its own to an honest server. */
    private boolean hasReachedMember(SimulatedServer server, Room room, SimulatedServer member) {
        if (isJoined(room, server)) {
            return simulation.hasConverged(room.getId(), List.of(server, member))
                    || hasUnprovableRemoval(server, room, member);
        }
        List<EventId> headIds = room.getChains().getOrigins().stream()
                .filter(origin -> origin.getCertificate().name().equals(server.getName()))
                .flatMap(origin -> origin.getBranches().stream())
                .map(Branch::getHeadId)
                .toList();
        // Members often fetch these events by chance, which would hide a server that does not offer them.
        return !isJoined(member.findRoom(room.getId()), member)
                || headIds.isEmpty()
                || (headIds.stream().allMatch(simulation.checker::isReplicated)
                        && headIds.stream().anyMatch(id -> peerChecker.hasReceipt(server, id)));
    }

    /**
     * Returns whether {@code member} holds all of {@code server}'s events and its removal, but not the signatures on any
     * removal's past. It may not send the later events that carry them.
     */
    private static boolean hasUnprovableRemoval(SimulatedServer server, Room room, SimulatedServer member) {
        Room memberRoom = member.findRoom(room.getId());
        if (memberRoom == null || isJoined(memberRoom, server)) {
            return false;
        }
        RemovalRule rule = new RemovalRule(member, memberRoom, server.getName());
        BitSet knownEvents = rule.findCausalPast(room.getTipIds());
        return knownEvents != null
                && IntStream.concat(rule.findLastEndOfJoin(), rule.findUnknownRemovals(knownEvents))
                        .noneMatch(position -> !knownEvents.get(position) && rule.isProvable(position, knownEvents));
    }

    private static boolean isJoined(@Nullable Room room, SimulatedServer server) {
        return room != null
                && RemovalRule.findJoinedServers(room.getCurrentState()).contains(server.getName());
    }
}
