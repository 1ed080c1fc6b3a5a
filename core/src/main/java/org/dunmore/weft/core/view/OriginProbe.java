package org.dunmore.weft.core.view;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.jspecify.annotations.Nullable;

/** The service of federation that the {@link AutoSealPolicy} needs: direct exchanges with one server about one event. */
public interface OriginProbe {
    @FunctionalInterface
    interface Factory {
        OriginProbe createProbe(RoomId roomId, int position, String serverName);
    }

    /**
     * One answer of the server.
     *
     * @param headIds the events that the server holds with all their ancestors
     * @param foreignEventCount how many events of other servers it holds, of those that this server holds too
     */
    record Holdings(long connectionId, List<EventId> headIds, long foreignEventCount) {}

    /** Offers the event and requests the server's heads, repeatedly and on each new connection, until {@link #stopOffer}. */
    void startOffer();

    void stopOffer();

    /** Returns and removes the latest answer since {@link #startOffer}, or null. */
    @Nullable
    Holdings takeHoldings();

    /** Returns whether the server is connected, and no large pack to it occupies that connection. */
    boolean hasIdleConnection();

    /** Returns whether a member reports that further events of the room are in transit to this server. */
    boolean isBacklogPending();
}
