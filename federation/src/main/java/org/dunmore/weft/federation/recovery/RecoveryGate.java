package org.dunmore.weft.federation.recovery;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.jspecify.annotations.Nullable;

/** Tells the client API when the stored data is complete enough to answer from. */
public interface RecoveryGate {
    /** Returns whether requests about {@code roomId}, or about the set of all rooms if it is null, may be answered. */
    default boolean isServing(@Nullable RoomId roomId) {
        return isReady(roomId);
    }

    /** Returns whether events on this disk, which may redact or ban, await their import into {@code roomId}, or any room if it is null. */
    default boolean isSalvaging(@Nullable RoomId roomId) {
        return false;
    }

    /** Like {@link #isServing}, but false under pending restrictions: the server must not act by itself on an outdated state. */
    boolean isReady(@Nullable RoomId roomId);

    /** Returns whether this server knows of a data loss and has not yet found {@code roomId} to be complete, by a member or by the server log. */
    boolean isRecovering(RoomId roomId);

    /** Returns whether a peer has proved that {@code roomId} has lost events, which have not all returned. */
    boolean isIncomplete(RoomId roomId);

    /**
     * Returns whether another server may still return lost events of {@code roomId}, or of any room if it is null. This can
     * hold for days beside a server that is down, so only a denial may depend on it.
     */
    boolean mayLackEvents(@Nullable RoomId roomId);

    /** Returns whether any server may still return a room, also one whose members no replica had learned before the loss. */
    boolean mayLackRooms();

    /** Completes with true once {@code condition}, which depends on the recovery, holds, or with false after {@code timeoutMillis}. */
    CompletableFuture<Boolean> awaitCondition(BooleanSupplier condition, long timeoutMillis);

    RecoveryStatus getStatus();

    /** Returns whether a data loss was known or suspected at any time since the start, as after a copy of the data directory. */
    boolean isLossSuspected();

    /** Records a client's event. Its room stays ready from then on, as in any split. */
    void recordAuthoredEvent(Room room, StoredEvent event);

    /** Returns whether a client wrote the state event at {@code position} since the start, or as a create event since the latest loss, and so after any lost event. */
    boolean isAuthoredSinceStart(Room room, int position);

    /** Lets other servers keep the fact that the request {@code transaction} created {@code event}. */
    void recordTransaction(Room room, byte[] transaction, StoredEvent event);

    /** Returns the event that {@code transaction} created before a data loss, if it and its tag are back. */
    @Nullable
    StoredEvent findRecoveredEvent(Room room, byte[] transaction);
}
