package org.dunmore.weft.server.client.appservice;

import static java.util.Objects.requireNonNullElse;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.ApplicationService;

/** The parts of each room's log that arrived while the room had an alias in one service's namespace. */
record AliasRanges(KeyValueStore store, ApplicationService service) {
    /** The oldest range beyond these is dropped. */
    private static final int MAX_RANGE_COUNT = 64;

    private static final String BOUNDS_PREFIX = "aliases ";
    private static final String CONFIRMED_LENGTH_PREFIX = "confirmed aliases ";

    boolean matchesAny(List<String> aliases) {
        return aliases.stream().anyMatch(service.aliases()::containsId);
    }

    /** Returns the ascending starts and exclusive ends of the ranges. The last one is open if their number is odd. */
    IntList listBounds(Room room) {
        IntList bounds = new IntArrayList();
        ByteReader reader = new ByteReader(requireNonNullElse(store.get(createKey(room, BOUNDS_PREFIX)), new byte[0]));
        while (reader.getRemaining() > 0) {
            // A repair of the disk can shorten a log.
            bounds.add(Math.min(reader.readInt(), room.getLength()));
        }
        return bounds;
    }

    static boolean containsPosition(IntList bounds, int position) {
        return bounds.intStream().filter(bound -> bound <= position).count() % 2 == 1;
    }

    /**
     * Records an alias that no request has added to an existing room: that of a new room, of a replacement, of an earlier
     * release, or one that has returned after a data loss. It covers the whole log, unless a range is already known.
     */
    void adoptAlias(Room room) {
        setFollowed(room, true, listBounds(room).isEmpty() ? 0 : room.getLength());
    }

    /** Opens or closes a range at {@code position}. */
    void setFollowed(Room room, boolean isFollowed, int position) {
        IntList bounds = listBounds(room);
        if (isFollowed != (bounds.size() % 2 == 1)) {
            bounds.add(position);
            ByteWriter value = new ByteWriter();
            bounds.intStream().skip(bounds.size() > 2 * MAX_RANGE_COUNT ? 2 : 0).forEach(value::writeInt);
            store.put(createKey(room, BOUNDS_PREFIX), value.toByteArray());
        }
    }

    /** Records that the open range covers the current log. A backup has this length, but not a later end of the range. */
    void confirmLength(Room room) {
        if (readConfirmedLength(room) != room.getLength()) {
            ByteWriter value = new ByteWriter();
            value.writeInt(room.getLength());
            store.put(createKey(room, CONFIRMED_LENGTH_PREFIX), value.toByteArray());
        }
    }

    /** Returns whether a range is open and has a confirmed length. A range that was adopted after a wipe has none yet. */
    boolean hasConfirmedOpenRange(Room room) {
        return listBounds(room).size() % 2 == 1 && readConfirmedLength(room) >= 0;
    }

    /** Returns the exclusive end of the part of the last range in which an alias is known to have existed. */
    int getConfirmedEndPosition(Room room) {
        int lastBound = listBounds(room).intStream().max().orElse(0);
        return Math.clamp(readConfirmedLength(room), lastBound, room.getLength());
    }

    /** Returns -1 if no length is stored. */
    private int readConfirmedLength(Room room) {
        byte[] value = store.get(createKey(room, CONFIRMED_LENGTH_PREFIX));
        return value == null ? -1 : new ByteReader(value).readInt();
    }

    private byte[] createKey(Room room, String prefix) {
        return Table.FEED_CURSORS
                .startKey()
                .writeInt(room.getNumber())
                .writeString(prefix + service.id())
                .toByteArray();
    }
}
