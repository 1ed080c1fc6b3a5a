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
     * @param receivedEventCount how many of this server's events it holds, without its own that followed the probe's creation
     * @param hasRecoveredOwnEvents whether it reports that events which it had lost have returned since its start
     */
    record Holdings(long connectionId, List<EventId> headIds, long receivedEventCount, boolean hasRecoveredOwnEvents) {
        public Holdings(long connectionId, List<EventId> headIds, long receivedEventCount) {
            this(connectionId, headIds, receivedEventCount, false);
        }
    }

    /** Offers the event and requests the server's heads, repeatedly and on each new connection, until {@link #stopOffer}. */
    void startOffer();

    void stopOffer();

    /** Returns and removes the latest answer since {@link #startOffer}, or null. */
    @Nullable
    Holdings takeHoldings();

    /** Returns whether the server has answered a ping that followed a request for its heads, but not that request. */
    boolean hasIgnoredRequest();

    /** Returns whether the event at {@code position} first arrived on a connection of the server, after the probe's creation. */
    boolean hasDeliveredEvent(int position);

    boolean isConnected();

    /** Returns whether the server is connected, and no large pack to it occupies that connection. */
    boolean hasIdleConnection();

    /** Returns whether a member reports that further events of the room are in transit to this server. */
    boolean isBacklogPending();
}
