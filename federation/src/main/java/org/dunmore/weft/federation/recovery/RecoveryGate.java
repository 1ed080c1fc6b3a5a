package org.dunmore.weft.federation.recovery;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.jspecify.annotations.Nullable;

/** Tells the client API when the stored data is complete enough to answer from. */
public interface RecoveryGate {
    /** Returns whether requests about {@code roomId}, or about the set of all rooms if it is null, may be answered. */
    boolean isReady(@Nullable RoomId roomId);

    /** Completes with true once {@link #isReady} holds, or with false after {@code timeoutMillis}. */
    CompletableFuture<Boolean> awaitReady(@Nullable RoomId roomId, long timeoutMillis);

    /** Returns whether this server knows of a data loss and has not yet found {@code roomId} to be complete. */
    boolean isRecovering(RoomId roomId);

    /** Completes with true once {@link #isRecovering} is false, or with false after {@code timeoutMillis}. */
    CompletableFuture<Boolean> awaitRecovered(RoomId roomId, long timeoutMillis);

    RecoveryStatus getStatus();

    /** Lets other servers keep the fact that the request {@code transaction} created {@code event}. */
    void recordTransaction(Room room, byte[] transaction, StoredEvent event);

    /** Returns the event that {@code transaction} created before a data loss, if it and its tag are back. */
    @Nullable
    StoredEvent findRecoveredEvent(Room room, byte[] transaction);
}
