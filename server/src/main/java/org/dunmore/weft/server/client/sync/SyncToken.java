package org.dunmore.weft.server.client.sync;

import java.util.Map;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.feed.ChangeLog;

/**
 * What a client has received from /sync.
 *
 * @param changeNumber the client has every room as it was at this number of the {@link ChangeLog}, except {@code
 *     pendingRooms}
 * @param streamPosition the position in the stream of account data and receipts
 * @param latestJoinTimestamp the greatest timestamp among the user's joins that the client was told of
 * @param replayTimestamp 0, or the {@code latestJoinTimestamp} at which the server was found to have lost data: a room
 *     that the user joined up to then is sent from its start when it reappears
 * @param pendingRooms by room number, the rooms that the last response did not complete
 * @param invites for each room with a pending invite or knock, the hash code of that event's ID
 * @param checkedRoomCount {@link #ALL_ROOMS_KNOWN}, unless the server has once lost the record of what this client lists.
 *     Then the number of the {@link UserRooms} for which the client has since been told the user's membership
 */
record SyncToken(
        Kind kind,
        long changeNumber,
        long streamPosition,
        long latestJoinTimestamp,
        long replayTimestamp,
        Map<Integer, RoomProgress> pendingRooms,
        Map<RoomId, Integer> invites,
        int checkedRoomCount) {
    /** The change number of an initial sync. The number 0 is that of an empty disk. */
    static final long INITIAL_NUMBER = -1;

    static final int ALL_ROOMS_KNOWN = -1;

    static final SyncToken INITIAL =
            new SyncToken(Kind.EXACT, INITIAL_NUMBER, 0, 0, 0, Map.of(), Map.of(), ALL_ROOMS_KNOWN);

    /** The heap that an entry of {@code pendingRooms} or {@code invites} takes. */
    private static final int ENTRY_BYTES = 128;

    /** How a parsed token relates to what the client holds. A response always has an exact token. */
    enum Kind {
        EXACT,
        /** The client may hold later changes, of which the server has lost the record. */
        ROLLED_BACK,
        /** A token of the first release: {@code pendingRooms} has all joined rooms, and there is no change number. */
        CURSOR_LIST
    }

    SyncToken {
        // A waiting request holds its token, and these copies are a fraction of the size of hash maps.
        pendingRooms = Map.copyOf(pendingRooms);
        invites = Map.copyOf(invites);
    }

    /** Returns the client's position in a room; for one that it does not follow, the length of the log at that time. */
    int getPosition(int roomNumber, ChangeLog changeLog) {
        RoomProgress pending = pendingRooms.get(roomNumber);
        RoomCursor cursor = pending == null ? null : pending.cursor();
        long number = pending == null || pending.isInitial() ? changeNumber : pending.changeNumber();
        return cursor != null
                ? cursor.position()
                : changeLog.getVersion(roomNumber, number).length();
    }

    /** Returns whether the positions may be lower than those at which the token was issued. */
    boolean hasLoweredPositions() {
        return kind == Kind.ROLLED_BACK || (kind == Kind.CURSOR_LIST && replayTimestamp > 0);
    }

    /** Returns an exact token with the same change number. */
    SyncToken replaceProgress(
            long newStreamPosition, Map<Integer, RoomProgress> newPendingRooms, Map<RoomId, Integer> newInvites) {
        return new SyncToken(
                Kind.EXACT,
                changeNumber,
                newStreamPosition,
                latestJoinTimestamp,
                replayTimestamp,
                newPendingRooms,
                newInvites,
                checkedRoomCount);
    }

    int estimateRetainedBytes() {
        return ENTRY_BYTES * (pendingRooms.size() + invites.size());
    }
}
