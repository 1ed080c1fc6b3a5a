package org.dunmore.weft.lab.simulator;

import java.util.List;
import java.util.Optional;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Declines;

/** A user outside a room has an invite exactly if the members' state has one that is not declined. */
record InviteRule(Simulation simulation, ConvergenceRule convergenceRule) {
    /** A hostile member can hide an invite, so this checks only runs without one. */
    void awaitInvites(List<SimulatedUser> users) {
        if (simulation.getServers().stream().allMatch(server -> server.isHonest() && server.isRunning())) {
            simulation.runUntil(
                    () -> findViolation(users).isEmpty(),
                    Simulation.CONVERGENCE_MILLIS,
                    () -> findViolation(users).orElseThrow());
        }
    }

    private Optional<String> findViolation(List<SimulatedUser> users) {
        return simulation.getServers().stream()
                .flatMap(server -> server.getNode().getRooms().getRooms().stream())
                .map(Room::getId)
                .distinct()
                .flatMap(roomId -> users.stream()
                        .filter(user -> isViolated(user, roomId))
                        .map(user -> user + (user.hasRemoteInvite(roomId) ? " has an ended" : " lacks a pending")
                                + " invite to " + roomId))
                .findFirst();
    }

    /** No server reports an invite between two users of one server. A sync reads it from that server's copy of the room. */
    private static boolean hasLocalInvite(SimulatedUser user, RoomId roomId, StateEvent invite) {
        Room room = user.server().getNode().getRooms().findRoom(roomId);
        StateEvent localMember = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, user.id());
        return Identifiers.isUserOfServer(invite.getSender(), user.server().getName())
                && localMember != null
                && localMember.getId().equals(invite.getId())
                && !Declines.isDeclined(user.server().getProcess().disk, localMember);
    }

    private boolean isViolated(SimulatedUser user, RoomId roomId) {
        List<SimulatedServer> members = simulation.getServers().stream()
                .filter(server -> server.isJoined(roomId))
                .toList();
        if (members.isEmpty() || members.contains(user.server())) {
            return false;
        }
        StateEvent member = members.getFirst().getRoom(roomId).getCurrentState().get(EventTypes.MEMBER, user.id());
        boolean isInvited = member != null
                && member.getMembership() == Membership.INVITE
                && !Declines.isDeclined(members.getFirst().getProcess().disk, member);
        return isInvited
                        != (user.hasRemoteInvite(roomId)
                                || (member != null && isInvited && hasLocalInvite(user, roomId, member)))
                && simulation.hasConverged(roomId, members)
                && simulation.getServers().stream()
                        .allMatch(server ->
                                server.equals(user.server()) || convergenceRule.canConnect(server, user.server()));
    }
}
