package org.dunmore.weft.server.client.sync;

import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.render.Viewer;
import org.jspecify.annotations.Nullable;

/** The top-level sections of a sync response that belong to a device. Their position is a suffix of the sync token. */
@FunctionalInterface
public interface SyncExtension {
    /**
     * The sections of one response.
     *
     * @param cursor URL-safe text that the device's next request repeats; may be empty
     * @param properties JSON properties, separated by commas
     * @param isUrgent whether a long poll must return them at once
     */
    record Update(String cursor, byte[] properties, boolean isUrgent) {}

    /** May be called several times for one request. {@code cursor} is null in an initial sync. */
    Update readUpdate(Viewer viewer, @Nullable String cursor);

    /** Like {@link #readUpdate}, but neither reads nor acknowledges to-device messages. */
    default Update readKeyUpdate(Viewer viewer, @Nullable String cursor) {
        return new Update("", new byte[0], false);
    }

    /** Returns whether an incremental sync must leave {@code room} for later. The extension wakes its members when that ends. */
    default boolean withholdsRoom(Room room) {
        return false;
    }

    /** Returns the cursor that ends {@code token}, or an empty string. */
    static String getCursor(String token) {
        return token.substring(Math.min(token.length(), removeCursor(token).length() + 1));
    }

    static String removeCursor(String token) {
        int index = token.indexOf('.');
        return index < 0 ? token : token.substring(0, index);
    }

    static String appendCursor(String token, String cursor) {
        return cursor.isEmpty() ? token : token + '.' + cursor;
    }
}
