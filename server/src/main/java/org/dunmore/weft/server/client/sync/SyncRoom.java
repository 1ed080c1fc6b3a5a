package org.dunmore.weft.server.client.sync;

import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.unread.MessageIndex;

/**
 * What /sync keeps about a room between requests.
 *
 * @param subscribers the joined users who have synced since the start
 */
record SyncRoom(RoomView view, MessageIndex messages, Set<SyncUser> subscribers) {
    SyncRoom(RoomView view, MessageIndex messages) {
        this(view, messages, new HashSet<>(2));
    }
}
