package org.dunmore.weft.federation.reconcile;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Peer;
import org.jspecify.annotations.Nullable;

/**
 * The received parts of interrupted packs, one for each room and source. Sources often hold the same pack, so a stream
 * resumes from the longest part that its source has not refused, whichever source sent it.
 */
final class PartialPacks {
    /** The limit for all rooms together. It exceeds the largest pack. */
    private static final int MAX_BYTES = 7 << 20;

    private static final class Prefix {
        final byte[] bytes;
        final Set<Peer> refusingSources = new HashSet<>();

        Prefix(byte[] bytes) {
            this.bytes = bytes;
        }
    }

    /** The key is no room number, because a room without events loses its number between two contacts. */
    private final SequencedMap<RoomId, SequencedMap<Peer, Prefix>> rooms = new LinkedHashMap<>();

    private int totalBytes;

    /** Returns the prefix from which a new stream from {@code source} should resume. It starts with that source's own. */
    byte @Nullable [] findPrefix(RoomId roomId, Peer source) {
        Map<Peer, Prefix> prefixes = rooms.get(roomId);
        if (prefixes == null) {
            return null;
        }
        Prefix own = prefixes.get(source);
        return prefixes.values().stream()
                .filter(prefix -> !prefix.refusingSources.contains(source))
                .map(prefix -> prefix.bytes)
                .filter(bytes -> own == null || startsWith(bytes, own.bytes))
                .max(Comparator.comparingInt(bytes -> bytes.length))
                .orElse(null);
    }

    /** Stores the prefix that a stream from {@code source} has received, unless that source has sent more of it before. */
    void putPrefix(RoomId roomId, Peer source, byte[] bytes) {
        SequencedMap<Peer, Prefix> prefixes = rooms.computeIfAbsent(roomId, _ -> new LinkedHashMap<>());
        Prefix former = prefixes.get(source);
        if (former != null && startsWith(former.bytes, bytes)) {
            return;
        }
        prefixes.putLast(source, new Prefix(bytes));
        totalBytes += bytes.length - (former == null ? 0 : former.bytes.length);
        rooms.putLast(roomId, prefixes);
        while (totalBytes > MAX_BYTES) {
            Peer oldestSource = rooms.firstEntry().getValue().firstEntry().getKey();
            removePrefixes(rooms.firstEntry().getKey(), entry -> entry.getKey().equals(oldestSource));
        }
    }

    /** Records that the first pack of {@code source} did not continue {@code bytes}, a result of {@link #findPrefix}. */
    void recordRefusal(RoomId roomId, Peer source, byte[] bytes) {
        removePrefixes(roomId, entry -> {
            if (!startsWith(entry.getValue().bytes, bytes)) {
                return false;
            }
            entry.getValue().refusingSources.add(source);
            return entry.getKey().equals(source);
        });
    }

    /** Removes the prefixes of {@code pack}, which {@code source} has completed, and any other of that source. */
    void recordCompletion(RoomId roomId, Peer source, byte[] pack) {
        removePrefixes(roomId, entry -> entry.getKey().equals(source) || startsWith(pack, entry.getValue().bytes));
    }

    private void removePrefixes(RoomId roomId, Predicate<Map.Entry<Peer, Prefix>> filter) {
        Map<Peer, Prefix> prefixes = rooms.get(roomId);
        if (prefixes != null) {
            totalBytes -= countBytes(prefixes);
            prefixes.entrySet().removeIf(filter);
            totalBytes += countBytes(prefixes);
            if (prefixes.isEmpty()) {
                rooms.remove(roomId);
            }
        }
    }

    private static int countBytes(Map<Peer, Prefix> prefixes) {
        return prefixes.values().stream()
                .mapToInt(prefix -> prefix.bytes.length)
                .sum();
    }

    private static boolean startsWith(byte[] bytes, byte[] prefix) {
        return bytes.length >= prefix.length && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
    }
}
