package org.dunmore.weft.server.client.keys;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.mailbox.MailboxHandler;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.LruMap;

/** Connects the mailbox with this server's keys, inboxes and encrypted rooms. */
record KeyMailboxHandler(
        ServerContext context,
        LocalKeys localKeys,
        DeviceListChanges changes,
        ToDeviceMessages messages,
        EncryptedRooms rooms)
        implements MailboxHandler {
    private static final int MAX_ANSWERED_INVITES = 4096;

    @Override
    public Collection<String> listLocalUsers() {
        return localKeys.listUserIds();
    }

    @Override
    public boolean publishesUsers() {
        return context.config().federation().publishUsers();
    }

    @Override
    public byte[] createRecordBody(String userId) {
        return localKeys.getUserKeys(userId).toBody();
    }

    @Override
    public byte[] createPatchBody(String userId) {
        return localKeys.createPatch(userId).toBody();
    }

    @Override
    public void clearPatch(String userId) {
        localKeys.clearPatch(userId);
    }

    @Override
    public void handleRecordChange(String userId) {
        changes.handleKeyChange(userId);
    }

    @Override
    public boolean acceptsPayloads(String origin) {
        return messages.hasQuota(origin);
    }

    @Override
    public void deliverPayload(String origin, byte[] payload) {
        messages.deliverPayload(origin, payload);
    }

    @Override
    public Set<String> listRoomServers(String userId) {
        Set<String> serverNames = new TreeSet<>(EncryptedRooms.collectServers(rooms.listRooms(userId).stream()));
        streamEncryptedInvites(userId).map(KeyMailboxHandler::getInviterServer).forEach(serverNames::add);
        return serverNames;
    }

    @Override
    public Set<String> listInviteRoomServers(String userId) {
        return EncryptedRooms.collectServers(
                rooms.listRooms(userId).stream().filter(room -> room.isInvitedBy(userId, context.serverName())));
    }

    /** The keys of an invitee can change while the invite is on its way, so each invite is answered with the record. */
    void startAnsweringInvites() {
        Map<EventId, Boolean> answeredIds = new LruMap<>(MAX_ANSWERED_INVITES);
        context.gateway()
                .addInviteListener(userId -> context.gateway()
                        .getMailbox()
                        .sendRecord(
                                userId,
                                streamEncryptedInvites(userId)
                                        .filter(invite -> answeredIds.put(invite.eventId(), true) == null)
                                        .map(KeyMailboxHandler::getInviterServer)
                                        .collect(Collectors.toCollection(TreeSet::new))));
    }

    private Stream<RoomGateway.RemoteInvite> streamEncryptedInvites(String userId) {
        return context.gateway().getInvites(userId).stream()
                .filter(invite -> invite.strippedState().stream()
                        .anyMatch(body -> body.type().equals(EventTypes.ENCRYPTION)));
    }

    private static String getInviterServer(RoomGateway.RemoteInvite invite) {
        return Identifiers.getServerName(invite.strippedState().getLast().sender());
    }

    @Override
    public Set<String> listSharedRoomServers(String origin, String destination) {
        return EncryptedRooms.collectServers(
                rooms.streamRooms().filter(room -> room.involvesServer(origin) && room.involvesServer(destination)));
    }
}
