package org.dunmore.weft.lab.simulator;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.federation.mailbox.MailboxHandler;

/** The client API of a server whose users have no device keys, so that its mailbox carries only room batches. */
public final class KeylessMailboxHandler implements MailboxHandler {
    @Override
    public Collection<String> listLocalUsers() {
        return List.of();
    }

    @Override
    public boolean publishesUsers() {
        return true;
    }

    @Override
    public byte[] createRecordBody(String userId) {
        return new byte[0];
    }

    @Override
    public byte[] createPatchBody(String userId) {
        return new byte[0];
    }

    @Override
    public void clearPatch(String userId) {}

    @Override
    public void handleRecordChange(String userId) {}

    @Override
    public void deliverPayload(String origin, byte[] payload) {}

    @Override
    public Set<String> listRoomServers(String userId) {
        return Set.of();
    }

    @Override
    public Set<String> listInviteRoomServers(String userId) {
        return Set.of();
    }

    @Override
    public Set<String> listSharedRoomServers(String origin, String destination) {
        return Set.of();
    }
}
