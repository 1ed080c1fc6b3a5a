package org.dunmore.weft.core.view;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * The events of one room that members have reported as redacted (docs/spec/erasure.md). They are hidden while this server has
 * no joined user. A <em>word</em> is the first 8 bytes of an event's ID.
 */
public final class ReportedRedactions {
    /** Bounds what a hostile member can add to the server log. */
    public static final int MAX_COUNT = 16_384;

    private final KeyValueStore store;
    private final Room room;
    private final Map<Long, String> sourceNamesByWord = new HashMap<>(0);
    private boolean isInForce;
    private boolean hasChanged;

    ReportedRedactions(KeyValueStore store, Room room) {
        this.store = store;
        this.room = room;
        store.scanPrefix(startKey(room.getId()).toByteArray(), (key, _) -> {
            loadRow(key);
            return true;
        });
    }

    /** Returns the prefix of the keys of {@code roomId}. */
    public static ByteWriter startKey(RoomId roomId) {
        ByteWriter key = Table.REPORTED_REDACTIONS.startKey();
        roomId.write(key);
        return key;
    }

    /** Returns the server that has reported each word. The caller must not change the map. */
    public Map<Long, String> getSourceNamesByWord() {
        return sourceNamesByWord;
    }

    /** Does nothing if the word is reported, or the room has {@link #MAX_COUNT} words. */
    public void addWord(ReplicatedStore serverLog, long word, String sourceName) {
        if (!sourceNamesByWord.containsKey(word) && sourceNamesByWord.size() < MAX_COUNT) {
            serverLog.put(
                    createKey(word), new ByteWriter().writeString(sourceName).toByteArray());
            loadRow(createKey(word));
        }
    }

    public void removeWord(ReplicatedStore serverLog, long word) {
        serverLog.delete(createKey(word));
        loadRow(createKey(word));
    }

    /** Call it when the server log has changed or deleted the row with {@code key}. */
    public void loadRow(byte[] key) {
        long word = ByteReader.getLong(key, key.length - Long.BYTES);
        byte[] value = store.get(key);
        if (value == null) {
            sourceNamesByWord.remove(word);
        } else {
            sourceNamesByWord.put(word, new ByteReader(value).readTrustedString());
        }
        hasChanged = true;
    }

    public boolean hidesEvent(StoredEvent event) {
        return isInForce && hidesEvent(event.getId());
    }

    boolean hidesEvent(EventId id) {
        return isInForce && sourceNamesByWord.containsKey(id.getLeadingWord());
    }

    /** Returns whether the hidden events may have changed since the last call. */
    boolean updateEntries() {
        boolean wasInForce = isInForce;
        isInForce = !sourceNamesByWord.isEmpty() && !room.hasLocalMember();
        boolean hadChanged = hasChanged;
        hasChanged = false;
        return hadChanged || isInForce != wasInForce;
    }

    private byte[] createKey(long word) {
        return startKey(room.getId()).writeLong(word).toByteArray();
    }
}
