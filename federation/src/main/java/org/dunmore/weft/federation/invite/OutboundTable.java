package org.dunmore.weft.federation.invite;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.invite.OutboundInvite.Progress;
import org.jspecify.annotations.Nullable;

/** The stored {@link OutboundInvite}s, by room and user, and by recipient and progress. None stays in the heap. */
final class OutboundTable {
    private static final int ROOM_ROW = 0;
    private static final int RECIPIENT_ROW = 1;

    /** The key ends with the ID of a deleted room whose invites await {@link #deletePage}. */
    private static final int DELETED_ROW = 2;

    private final KeyValueStore store;
    private final Set<RoomId> deletedRoomIds = new HashSet<>();

    OutboundTable(KeyValueStore store) {
        this.store = store;
        store.listKeys(startKey(DELETED_ROW).toByteArray())
                .forEach(key ->
                        deletedRoomIds.add(RoomId.read(new ByteReader(key, key.length - EventId.BYTES, key.length))));
    }

    /** Hides the invites of a deleted room from their recipients. */
    void markDeleted(RoomId roomId) {
        deletedRoomIds.add(roomId);
        store.put(createDeletedKey(roomId), new byte[0]);
    }

    /** Deletes up to {@code maxCount} invites of a deleted copy of the room. Returns false if there is no such copy. */
    boolean deletePage(RoomId roomId, int maxCount) {
        if (!deletedRoomIds.contains(roomId)) {
            return false;
        }
        List<OutboundInvite> page = listPage(roomId, null, maxCount);
        for (OutboundInvite invite : page) {
            store.delete(createRoomKey(invite));
            store.delete(createRecipientKey(invite));
        }
        if (page.size() < maxCount) {
            deletedRoomIds.remove(roomId);
            store.delete(createDeletedKey(roomId));
        }
        return true;
    }

    /** Returns the stored invite with the key of {@code invite}. */
    @Nullable
    OutboundInvite findInvite(OutboundInvite invite) {
        byte[] value = store.get(createRoomKey(invite));
        return value == null ? null : OutboundInvite.decode(value);
    }

    void putInvite(OutboundInvite invite) {
        OutboundInvite former = findInvite(invite);
        if (invite.equals(former)) {
            return;
        }
        if (former != null) {
            store.delete(createRecipientKey(former));
        }
        store.put(createRoomKey(invite), invite.encode());
        store.put(createRecipientKey(invite), invite.encode());
    }

    List<OutboundInvite> listInvitesOfUser(RoomId roomId, String userId) {
        List<OutboundInvite> invites = new ArrayList<>();
        scanInvites(startRoomKey(roomId).writeString(userId), invites::add);
        return invites;
    }

    /** Returns up to {@code maxCount} invites of the room that follow {@code previous}, or the first ones if it is null. */
    List<OutboundInvite> listPage(RoomId roomId, @Nullable OutboundInvite previous, int maxCount) {
        List<OutboundInvite> invites = new ArrayList<>();
        ByteWriter startKey = previous == null
                ? startRoomKey(roomId)
                : previous.writeKey(startKey(ROOM_ROW)).writeByte(0);
        store.scan(startKey.toByteArray(), startKey(RECIPIENT_ROW).toByteArray(), (_, value) -> {
            OutboundInvite invite = OutboundInvite.decode(value);
            return invite.roomId().equals(roomId) && invites.add(invite) && invites.size() < maxCount;
        });
        return invites;
    }

    /** Visits invites while {@code visitor}, which must not write, returns true. */
    void scanRoom(RoomId roomId, Predicate<OutboundInvite> visitor) {
        scanInvites(startRoomKey(roomId), visitor);
    }

    List<OutboundInvite> listInvites(String serverName, Progress progress, int maxCount) {
        List<OutboundInvite> invites = new ArrayList<>();
        scanInvites(
                startRecipientKey(serverName, progress), invite -> invites.add(invite) && invites.size() < maxCount);
        return invites;
    }

    /** Returns as many invites with each of {@code progresses} as a recipient can hold. */
    List<OutboundInvite> listInvites(String serverName, Progress... progresses) {
        return Stream.of(progresses)
                .flatMap(progress -> listInvites(serverName, progress, InviteRequest.MAX_ENTRIES).stream())
                .toList();
    }

    private void scanInvites(ByteWriter prefix, Predicate<OutboundInvite> visitor) {
        store.scanPrefix(prefix.toByteArray(), (_, value) -> {
            OutboundInvite invite = OutboundInvite.decode(value);
            return deletedRoomIds.contains(invite.roomId()) || visitor.test(invite);
        });
    }

    private static byte[] createDeletedKey(RoomId roomId) {
        return startKey(DELETED_ROW)
                .writeBytes(roomId.createEventId().toBytes())
                .toByteArray();
    }

    private static byte[] createRoomKey(OutboundInvite invite) {
        return invite.writeKey(startKey(ROOM_ROW)).toByteArray();
    }

    private static byte[] createRecipientKey(OutboundInvite invite) {
        return invite.writeKey(startRecipientKey(invite.getServerName(), invite.progress()))
                .toByteArray();
    }

    private static ByteWriter startRoomKey(RoomId roomId) {
        return startKey(ROOM_ROW).writeBytes(roomId.createEventId().toBytes());
    }

    private static ByteWriter startRecipientKey(String serverName, Progress progress) {
        return startKey(RECIPIENT_ROW).writeString(serverName).writeString(progress.name());
    }

    private static ByteWriter startKey(int rowType) {
        return Table.OUTBOUND_INVITES.startKey().writeByte(rowType);
    }
}
