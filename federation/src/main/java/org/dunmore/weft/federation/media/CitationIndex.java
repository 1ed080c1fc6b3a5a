package org.dunmore.weft.federation.media;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.MediaId;
import org.jspecify.annotations.Nullable;

/** The stored citations of each file, and which of them are verified (see {@link MediaRights}). */
final class CitationIndex {
    /** A scan ends when it has selected this many citations, or read {@link #MAX_SCANNED_COUNT}. */
    private static final int MAX_SELECTED_COUNT = 8;

    private static final int MAX_SCANNED_COUNT = 256;

    private static final byte[] UNVERIFIED = {0};
    static final byte[] VERIFIED = {1};

    private final KeyValueStore store;
    private final RoomRegistry rooms;

    CitationIndex(KeyValueStore store, RoomRegistry rooms) {
        this.store = store;
        this.rooms = rooms;
    }

    void putCitation(Citation citation, boolean verified) {
        store.put(createKey(citation), verified ? VERIFIED : UNVERIFIED);
        if (verified && hasSalvagedVerification(citation)) {
            store.delete(createEventKey(Table.SALVAGED_CITATIONS, citation));
        }
    }

    void deleteCitation(Citation citation) {
        store.delete(createKey(citation));
        store.delete(createForwardKey(citation));
    }

    /** Copies the verification to the server log, because it cannot be repeated once the original is erased. */
    void putVerifiedForward(Citation citation) {
        store.put(createForwardKey(citation), new byte[0]);
    }

    boolean hasVerifiedForward(Citation citation) {
        return store.get(createForwardKey(citation)) != null;
    }

    /** Returns whether the citation was verified in a store that a restore or a rebuild has replaced. */
    boolean hasSalvagedVerification(Citation citation) {
        return store.get(createEventKey(Table.SALVAGED_CITATIONS, citation)) != null;
    }

    private static byte[] createForwardKey(Citation citation) {
        return createEventKey(Table.VERIFIED_FORWARDS, citation);
    }

    private static byte[] createEventKey(Table table, Citation citation) {
        return createEventKey(table, citation.mediaId(), citation.toReference().eventId());
    }

    static byte[] createEventKey(Table table, MediaId id, EventId eventId) {
        return table.startKey()
                .writeBytes(id.toBytes())
                .writeBytes(eventId.toBytes())
                .toByteArray();
    }

    boolean hasCitation(Citation citation) {
        return store.get(createKey(citation)) != null;
    }

    boolean isVerified(Citation citation) {
        return Arrays.equals(store.get(createKey(citation)), VERIFIED);
    }

    boolean hasVerifiedCitation(MediaId id) {
        boolean[] found = {false};
        store.scan(createKey(id, 0, 0), createKey(id, Integer.MAX_VALUE, 0), (_, value) -> {
            found[0] = Arrays.equals(value, VERIFIED);
            return !found[0];
        });
        return found[0];
    }

    /** Returns the citations that follow {@code previous}, or the first ones: of one file, or of all if {@code id} is null. */
    List<Citation> listCitationsAfter(@Nullable MediaId id, @Nullable Citation previous, int maxCount) {
        byte[] startKey = id == null ? Table.MEDIA_CITATIONS.createKey() : createKey(id, 0, 0);
        byte[] endKey = id == null ? new byte[] {(byte) (startKey[0] + 1)} : createKey(id, Integer.MAX_VALUE, 0);
        if (previous != null) {
            startKey = createKey(previous.mediaId(), previous.room().getNumber(), previous.position() + 1);
        }
        List<Citation> citations = new ArrayList<>();
        store.scan(startKey, endKey, (key, _) -> {
            ByteReader reader = new ByteReader(key, 1, key.length);
            MediaId citedId = MediaId.read(reader);
            Room room = rooms.findRoom(reader.readInt());
            if (room != null) {
                citations.add(new Citation(citedId, room, reader.readInt()));
            }
            return citations.size() < maxCount;
        });
        return citations;
    }

    /** Lazily returns the rooms that cite the file. */
    Stream<Room> streamRooms(MediaId id) {
        return Stream.iterate(findRoomNumber(id, 0), number -> number >= 0, number -> findRoomNumber(id, number + 1))
                .flatMap(number -> Stream.ofNullable(rooms.findRoom(number)));
    }

    /**
     * Returns citations in {@code room} that satisfy {@code filter}: the first from each of {@code startPositions} on,
     * and the last before {@code endPosition}. So a flood of citations costs a reader little.
     */
    Stream<Citation> streamCitations(
            MediaId id, Room room, IntStream startPositions, int endPosition, Predicate<Citation> filter) {
        byte[] firstKey = createKey(id, room.getNumber(), 0);
        byte[] endKey = createKey(id, room.getNumber() + 1, 0);
        Function<List<byte[]>, Stream<Citation>> selector = keys -> keys.stream()
                .map(key -> new Citation(id, room, ByteReader.getInt(key, key.length - Integer.BYTES)))
                .filter(filter)
                .limit(MAX_SELECTED_COUNT);
        List<byte[]> firstKeys = store.listKeys(firstKey, endKey, MAX_SELECTED_COUNT);
        if (firstKeys.size() < MAX_SELECTED_COUNT) {
            return selector.apply(firstKeys);
        }
        List<byte[]> lastKeys = new ArrayList<>();
        store.scanBackward(
                firstKey,
                createKey(id, room.getNumber(), endPosition),
                (key, _) -> lastKeys.add(key) && lastKeys.size() < MAX_SCANNED_COUNT);
        return Stream.concat(
                        startPositions.mapToObj(position ->
                                store.listKeys(createKey(id, room.getNumber(), position), endKey, MAX_SCANNED_COUNT)),
                        Stream.of(lastKeys))
                .flatMap(selector)
                .distinct();
    }

    /** Returns the least number from {@code minNumber} on of a room that cites the file, or -1. */
    private int findRoomNumber(MediaId id, int minNumber) {
        List<byte[]> keys = store.listKeys(createKey(id, minNumber, 0), createKey(id, Integer.MAX_VALUE, 0), 1);
        return keys.isEmpty() ? -1 : ByteReader.getInt(keys.getFirst(), 1 + Sha256.BYTES);
    }

    private static byte[] createKey(Citation citation) {
        return createKey(citation.mediaId(), citation.room().getNumber(), citation.position());
    }

    static byte[] createKey(MediaId id, int roomNumber, int position) {
        return Table.MEDIA_CITATIONS
                .startKey()
                .writeBytes(id.toBytes())
                .writeInt(roomNumber)
                .writeInt(position)
                .toByteArray();
    }
}
