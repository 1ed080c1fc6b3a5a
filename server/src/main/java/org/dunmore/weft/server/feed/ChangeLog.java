package org.dunmore.weft.server.feed;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Retractions;

/**
 * Numbers the changes of all rooms, so that one number in a sync token identifies a version of every room. A version is
 * written in the task of its change, and so in the same commit. See journal/sync-tokens.md.
 */
public final class ChangeLog {
    /** Clients that keep up ask for one of a room's last few versions. Older ones are read from the store. */
    private static final int MAX_CACHED_VERSIONS = 16;

    /** The value is the last change number at the latest deletion of a room, whose versions may have had the greatest. */
    private static final byte[] MIN_NUMBER_KEY = Table.ROOM_CHANGES.createKey();

    private final KeyValueStore store;

    /** Each room's latest versions, ascending. The rooms are in the order of their last change. */
    private final SequencedMap<Integer, List<RoomVersion>> versionsByRoomNumber = new LinkedHashMap<>();

    private final Int2LongMap appendNumbersByRoomNumber = new Int2LongOpenHashMap();
    private final long startNumber;
    private long lastNumber;

    /** No token has a greater change number. */
    private long issuedNumber;

    /** A room after change {@code lastNumber}. No token has a number from {@code firstNumber} to just below that. */
    public record RoomVersion(long firstNumber, long lastNumber, int length, int frontier, int retractionCount) {
        static final RoomVersion ABSENT = new RoomVersion(0, 0, 0, StateGraph.EMPTY_FRONTIER, 0);
    }

    public ChangeLog(KeyValueStore store, RoomRegistry rooms) {
        this.store = store;
        rooms.getRooms().stream()
                .map(room -> Map.entry(room.getNumber(), readVersion(room.getNumber(), Long.MAX_VALUE - 1)))
                .sorted(Map.Entry.comparingByValue(
                        (first, second) -> Long.compare(first.lastNumber, second.lastNumber)))
                .forEach(entry -> {
                    versionsByRoomNumber.put(entry.getKey(), new ArrayList<>(List.of(entry.getValue())));
                    lastNumber = entry.getValue().lastNumber;
                    appendNumbersByRoomNumber.put((int) entry.getKey(), lastNumber);
                });
        byte[] minNumber = store.get(MIN_NUMBER_KEY);
        lastNumber = Math.max(lastNumber, minNumber == null ? 0 : ByteReader.getLong(minNumber, 0));
        startNumber = lastNumber;
        issuedNumber = lastNumber;
        for (Room room : rooms.getRooms()) {
            RoomVersion version = getLatestVersion(room.getNumber());
            if (version.length != room.getLength() || version.frontier != room.getCurrentFrontier()) {
                recordChange(room, Retractions.readCount(store, room));
            }
        }
    }

    /** Returns the number of the last change that was on the disk at the start. */
    public long getStartNumber() {
        return startNumber;
    }

    public long getLastNumber() {
        return lastNumber;
    }

    /** Returns the number of the last change for use in a token, and keeps the present versions of all rooms. */
    public long issueNumber() {
        issuedNumber = lastNumber;
        return lastNumber;
    }

    public void recordChange(Room room, int retractionCount) {
        if (room.awaitsOwnEvents()) {
            // A version with a hidden join would make its user's client count as holding the room up to there.
            return;
        }
        List<RoomVersion> versions = versionsByRoomNumber.computeIfAbsent(room.getNumber(), _ -> new ArrayList<>(1));
        versionsByRoomNumber.putLast(room.getNumber(), versions);
        long firstNumber = ++lastNumber;
        if (versions.isEmpty() || versions.getLast().length != room.getLength()) {
            appendNumbersByRoomNumber.put(room.getNumber(), lastNumber);
        }
        if (!versions.isEmpty() && versions.getLast().firstNumber > issuedNumber) {
            firstNumber = versions.removeLast().firstNumber;
        } else if (versions.size() == MAX_CACHED_VERSIONS) {
            versions.removeFirst();
        }
        versions.add(
                new RoomVersion(firstNumber, lastNumber, room.getLength(), room.getCurrentFrontier(), retractionCount));
        store.put(
                createKey(room.getNumber(), firstNumber),
                new ByteWriter(16)
                        .writeVarint(lastNumber - firstNumber)
                        .writeVarint(room.getLength())
                        .writeSignedVarint(room.getCurrentFrontier())
                        .writeVarint(retractionCount)
                        .toByteArray());
    }

    public void removeRoom(Room room) {
        versionsByRoomNumber.remove(room.getNumber());
        appendNumbersByRoomNumber.remove(room.getNumber());
        store.put(MIN_NUMBER_KEY, new ByteWriter().writeLong(lastNumber).toByteArray());
    }

    public RoomVersion getLatestVersion(int roomNumber) {
        List<RoomVersion> versions = versionsByRoomNumber.get(roomNumber);
        return versions == null ? RoomVersion.ABSENT : versions.getLast();
    }

    /** Returns the number of the last change that added events to a room, or of its last change before the start. */
    public long getAppendNumber(int roomNumber) {
        return appendNumbersByRoomNumber.get(roomNumber);
    }

    /** Returns the version that the room had when {@code changeNumber} was issued. */
    public RoomVersion getVersion(int roomNumber, long changeNumber) {
        List<RoomVersion> versions = versionsByRoomNumber.getOrDefault(roomNumber, List.of());
        for (int index = versions.size() - 1; index >= 0; index--) {
            if (versions.get(index).firstNumber <= changeNumber) {
                return versions.get(index);
            }
        }
        return changeNumber <= 0 ? RoomVersion.ABSENT : readVersion(roomNumber, changeNumber);
    }

    /** Passes the number of each room that changed after {@code changeNumber} to {@code visitor}. */
    public void forEachChangedRoom(long changeNumber, IntConsumer visitor) {
        for (Map.Entry<Integer, List<RoomVersion>> entry :
                versionsByRoomNumber.reversed().entrySet()) {
            if (entry.getValue().getLast().lastNumber <= changeNumber) {
                return;
            }
            visitor.accept(entry.getKey());
        }
    }

    private RoomVersion readVersion(int roomNumber, long changeNumber) {
        RoomVersion version =
                store.findLast(createKey(roomNumber, 0), createKey(roomNumber, changeNumber + 1), (key, value) -> {
                    long firstNumber = ByteReader.getLong(key, key.length - Long.BYTES);
                    ByteReader reader = new ByteReader(value);
                    return new RoomVersion(
                            firstNumber,
                            firstNumber + reader.readVarlong(),
                            reader.readVarint(),
                            (int) reader.readSignedVarlong(),
                            reader.readVarint());
                });
        return version == null ? RoomVersion.ABSENT : version;
    }

    private static byte[] createKey(int roomNumber, long changeNumber) {
        return Table.ROOM_CHANGES
                .startKey()
                .writeInt(roomNumber)
                .writeLong(changeNumber)
                .toByteArray();
    }
}
