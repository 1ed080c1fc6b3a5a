package org.dunmore.weft.federation.reconcile;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Peer;
import org.jspecify.annotations.Nullable;

/**
 * The received parts of interrupted packs. A part is kept for the next stream from its source, whatever other streams of its
 * room do meanwhile. The room's next stream from another source can resume from it too.
 */
final class PartialPacks {
    /** The limit for all rooms together. It exceeds the largest pack. */
    private static final int MAX_BYTES = 7 << 20;

    private static final class RoomPrefixes {
        final SequencedMap<Peer, byte[]> prefixesBySource = new LinkedHashMap<>();

        /** The prefix that the next stream gets if its source has none, or a shorter part of the same pack. */
        byte @Nullable [] nextPrefix;
    }

    /** The key is no room number, because a room without events loses its number between two contacts. */
    private final SequencedMap<RoomId, RoomPrefixes> rooms = new LinkedHashMap<>();

    private int totalBytes;

    /** Returns the prefix from which a new stream from {@code source} should resume. */
    byte @Nullable [] takePrefix(RoomId roomId, Peer source) {
        RoomPrefixes room = rooms.get(roomId);
        if (room == null) {
            return null;
        }
        byte[] next = room.nextPrefix;
        room.nextPrefix = null;
        byte[] own = removePrefix(roomId, room, source);
        return own == null || (next != null && Arrays.mismatch(own, next) == own.length) ? next : own;
    }

    /** Stores the prefix that a stream from {@code source} has received, or has taken and not used. */
    void putPrefix(RoomId roomId, Peer source, byte[] prefix) {
        RoomPrefixes room = rooms.computeIfAbsent(roomId, _ -> new RoomPrefixes());
        if (room.prefixesBySource.values().stream().noneMatch(stored -> Arrays.equals(stored, prefix))) {
            removePrefix(roomId, room, source);
            room.prefixesBySource.putLast(source, prefix);
            totalBytes += prefix.length;
        }
        room.nextPrefix = prefix;
        rooms.putLast(roomId, room);
        while (totalBytes > MAX_BYTES) {
            Map.Entry<RoomId, RoomPrefixes> oldest = rooms.firstEntry();
            removePrefix(
                    oldest.getKey(),
                    oldest.getValue(),
                    oldest.getValue().prefixesBySource.firstEntry().getKey());
        }
    }

    private byte @Nullable [] removePrefix(RoomId roomId, RoomPrefixes room, Peer source) {
        byte[] prefix = room.prefixesBySource.remove(source);
        totalBytes -= prefix == null ? 0 : prefix.length;
        if (Arrays.equals(prefix, room.nextPrefix)) {
            room.nextPrefix = null;
        }
        if (room.prefixesBySource.isEmpty()) {
            rooms.remove(roomId);
        }
        return prefix;
    }
}
