package org.dunmore.weft.federation.reconcile;

import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.ForkFloods;
import org.dunmore.weft.federation.runtime.NodeContext;

/** This server's copy of a room: its log, who may read it, and how much of it may be sent. */
record LocalRoom(
        NodeContext context,
        Room room,
        ReadRights rights,
        SendLimit sendLimit,
        PackStore packs,
        ForkFloods forkFloods,
        BooleanSupplier storageAvailable) {
    boolean isMember(String serverName) {
        return rights.isJoined(serverName);
    }

    boolean isJoined() {
        return rights.isJoined(context.getServerName());
    }

    /** Returns whether this copy is current, because this server is joined, or the room is empty and it left last. */
    boolean isAdmitting() {
        return rights.getAdmittingServers().contains(getServerName()) && !room.awaitsOwnEvents();
    }

    /** Returns whether {@code serverName} gets the history, which the join of its user {@code userId} must cite. */
    boolean admitsJoin(String serverName, String userId) {
        return isAdmitting() && rights.mayJoin(serverName, userId);
    }

    String getServerName() {
        return context.getServerName();
    }

    long getNow() {
        return context.scheduler().getNow();
    }
}
