package org.dunmore.weft.core.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The value of each history visibility event of a room. It is stored, so that a check of access parses no content. */
record VisibilitySettings(KeyValueStore store, Room room) {
    /** Records the new accepted event at {@code position}, and returns its value. */
    HistoryVisibility addSetting(int position) {
        HistoryVisibility setting = parseSetting(position);
        store.put(createKey(position), setting.name().getBytes(UTF_8));
        return setting;
    }

    HistoryVisibility getSetting(int position) {
        byte[] stored = store.get(createKey(position));
        // Data formats up to 5 store no values.
        return stored == null ? parseSetting(position) : HistoryVisibility.valueOf(new String(stored, UTF_8));
    }

    private HistoryVisibility parseSetting(int position) {
        return HistoryVisibility.fromBody(room.getEvent(position).getBody());
    }

    private byte[] createKey(int position) {
        return Table.VISIBILITY_SETTINGS.createKey(room.getNumber(), position);
    }
}
