package org.dunmore.weft.server.client.timeline;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.federation.RoomGateway;

/** The gateway's invites. It reads them from the store, so the users who have none are remembered. */
final class RemoteInvites {
    private final RoomGateway gateway;
    private final Set<String> usersWithoutInvites = new HashSet<>();

    RemoteInvites(RoomGateway gateway) {
        this.gateway = gateway;
        gateway.addInviteListener(usersWithoutInvites::remove);
    }

    /** The gateway hides invites to a room while a local user is joined, so any local leave may reveal one. */
    void handleMembershipChange() {
        usersWithoutInvites.clear();
    }

    List<RoomGateway.RemoteInvite> getInvites(String userId) {
        List<RoomGateway.RemoteInvite> invites =
                usersWithoutInvites.contains(userId) ? List.of() : gateway.getInvites(userId);
        if (invites.isEmpty()) {
            usersWithoutInvites.add(userId);
        }
        return invites;
    }
}
