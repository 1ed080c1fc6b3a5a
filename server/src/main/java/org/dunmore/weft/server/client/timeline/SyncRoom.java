package org.dunmore.weft.server.client.timeline;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.view.RoomView;

/** What /sync keeps about a room between requests. */
final class SyncRoom {
    final RoomView view;

    /** No receipt of the room has a later stream position. */
    long streamPosition;

    /** The users who have waited for this room since its last change. Some may have stopped waiting. */
    private final List<SyncUser> subscribers = new ArrayList<>(0);

    SyncRoom(RoomView view, long streamPosition) {
        this.view = view;
        this.streamPosition = streamPosition;
    }

    void addSubscriber(SyncUser user) {
        subscribers.add(user);
    }

    /** Wakes the subscribers' requests and ends the subscriptions. */
    void wakeSubscribers() {
        int roomNumber = view.getRoom().getNumber();
        for (SyncUser user : subscribers) {
            user.subscribedRoomNumbers.remove(roomNumber);
            user.wakeWaiters();
        }
        subscribers.clear();
    }
}
