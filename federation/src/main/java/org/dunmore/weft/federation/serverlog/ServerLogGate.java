package org.dunmore.weft.federation.serverlog;

import org.dunmore.weft.core.event.RoomId;

/** Tells the client API when the replicated tables, and the rooms without another server, are complete enough to answer from. */
public interface ServerLogGate {
    /** Returns false while reachable replicas are returning rows, or are being searched for. That wait is limited. */
    boolean areRowsReady();

    /** The same for the rooms that have no other server. */
    boolean areRoomsReady();

    /** The same for one of those rooms, which does not wait for the import of the others while a full disk stops that. */
    default boolean isRoomReady(RoomId roomId) {
        return areRoomsReady();
    }

    /**
     * Returns whether a replica may hold rows or rooms that this disk has lost: a row that is absent may exist, and one that
     * is present may be outdated. This survives restarts and can hold for days, so a denial, a deletion or a move must wait
     * for its end, but no send or delivery.
     */
    boolean mayLackRows();

    /** Reports that this server's batches wait for its uplink. The log, which has copies of them, then yields that link. */
    default void recordUplinkBacklog() {}

    /** Like {@link #mayLackRows}, but false once the rows have returned, although rooms may follow for hours. */
    default boolean mayLackAccountRows() {
        return mayLackRows();
    }

    /** Like {@link #mayLackRows}, but only if this disk is known to be an old or empty one, so that its lists are probably short. */
    default boolean hasOutdatedLists() {
        return mayLackRows();
    }

    /**
     * Like {@link #mayLackRows}, but true until every server has answered, because any of them can have become a replica in
     * a split from the known ones. One dead server prolongs it, so only what cannot be undone waits for it: assigning a user
     * ID, ending a login, replacing a key without the password, and deleting a room.
     */
    boolean mayRowsReturn();

    /**
     * Registers a callback for each end of {@link #mayLackRows} or {@link #mayRowsReturn}. It also runs once after a start at
     * which the former is false.
     */
    void addCompletionListener(Runnable listener);

    /** Returns whether this disk has been compared with a complete replica since the start, and nothing can still return. */
    boolean isVerified();

    /**
     * Returns whether this disk had replicas at its start, and none of them has yet ruled out a rollback. A revoked replica
     * does not count, nor does one that had not answered when a loss was accepted.
     */
    boolean mayBeRolledBack();

    /** Returns whether this disk has replaced the previous key's log with its own rows, which no replica can then contradict. */
    default boolean isKeyReplaced() {
        return false;
    }

    /** Returns whether this disk has lost data, and the log of a previous key, which may revoke its credentials, is locked. */
    boolean awaitsRecoveryKey();

    /** Returns whether a replica is known to hold records, of rows or of rooms, that have yet to return. */
    boolean hasUnreturnedRecords();
}
