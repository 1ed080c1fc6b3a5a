package org.dunmore.weft.server.client.render;

import org.dunmore.weft.core.graph.Room;

/** What the history endpoints need of /sync, whose tokens they accept. */
public interface TokenPositions {
    int NO_POSITION = -1;

    boolean isSyncToken(String text);

    /**
     * Returns the log position that the sync token {@code text} has in the reader's room, or {@link #NO_POSITION} if the
     * token excludes nothing.
     *
     * @param isUpperEnd whether the request reads what precedes the token
     */
    int findPosition(String text, String parameterName, boolean isUpperEnd, RoomReader reader);

    /** Returns the random ID of this start of the server. */
    long getBootId();

    /** Returns the length of the prefix of the room's log that is the same here as in the boot {@code bootId}. */
    int getSharedLength(long bootId, Room room);
}
