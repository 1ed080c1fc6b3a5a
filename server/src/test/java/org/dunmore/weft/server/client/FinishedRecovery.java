package org.dunmore.weft.server.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.recovery.RecoveryStatus;
import org.jspecify.annotations.Nullable;

/** The recovery of a server that has lost nothing. */
public class FinishedRecovery implements RecoveryGate {
    @Override
    public boolean mayLackRooms() {
        return false;
    }

    @Override
    public boolean mayLackEvents(@Nullable RoomId roomId) {
        return false;
    }

    @Override
    public void recordAuthoredEvent(Room room, StoredEvent event) {}

    @Override
    public boolean isAuthoredSinceStart(Room room, int position) {
        return false;
    }

    @Override
    public void recordTransaction(Room room, byte[] transaction, StoredEvent event) {}

    @Override
    public @Nullable StoredEvent findRecoveredEvent(Room room, byte[] transaction) {
        return null;
    }

    @Override
    public boolean isReady(@Nullable RoomId roomId) {
        return true;
    }

    @Override
    public CompletableFuture<Boolean> awaitCondition(BooleanSupplier condition, long timeoutMillis) {
        return CompletableFuture.completedFuture(condition.getAsBoolean());
    }

    @Override
    public boolean isIncomplete(RoomId roomId) {
        return false;
    }

    @Override
    public boolean isRecovering(RoomId roomId) {
        return false;
    }

    @Override
    public boolean isLossSuspected() {
        return false;
    }

    @Override
    public RecoveryStatus getStatus() {
        return new RecoveryStatus(null, false, 0, 0, List.of());
    }
}
