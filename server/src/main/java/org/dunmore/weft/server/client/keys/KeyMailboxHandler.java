package org.dunmore.weft.server.client.keys;

import java.util.Collection;
import java.util.Set;
import org.dunmore.weft.federation.mailbox.MailboxHandler;

/** Connects the mailbox with this server's keys, inboxes and encrypted rooms. */
record KeyMailboxHandler(
        LocalKeys localKeys, DeviceListChanges changes, ToDeviceMessages messages, EncryptedRooms rooms)
        implements MailboxHandler {
    @Override
    public Collection<String> listLocalUsers() {
        return localKeys.listUserIds();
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
    public void deliverPayload(String origin, byte[] payload) {
        messages.deliverPayload(origin, payload);
    }

    @Override
    public Set<String> listRoomServers(String userId) {
        return EncryptedRooms.collectServers(rooms.listRooms(userId).stream());
    }

    @Override
    public Set<String> listSharedRoomServers(String origin, String destination) {
        return EncryptedRooms.collectServers(
                rooms.streamRooms().filter(room -> room.involvesServer(origin) && room.involvesServer(destination)));
    }
}
