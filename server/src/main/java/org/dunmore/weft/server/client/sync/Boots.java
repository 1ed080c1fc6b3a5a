package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Retractions;
import org.jspecify.annotations.Nullable;

/**
 * The starts of the server on this disk. It reduces a token of an earlier boot to what this disk shares with that boot.
 *
 * <p>A disk that was copied in the middle of a boot knows that boot, and reuses its later positions. So each start
 * records the positions that it found, which show where the copy ended.
 */
final class Boots {
    private static final int KEY_BYTES = 32;

    private final KeyValueStore store;
    private final Boot currentBoot;

    /** {@code id} is random, {@code index} counts the starts on this disk, and {@code key} authenticates tokens. */
    record Boot(long id, int index, byte[] key) {}

    /** The lengths of a room's log and of its list of retractions. */
    private record Lengths(int eventCount, int retractionCount) {}

    /** Records a new boot. No event may have been appended since the store was opened. */
    Boots(KeyValueStore store, RoomRegistry rooms, long changeNumber, long streamPosition) {
        this.store = store;
        SecureRandom random = new SecureRandom();
        byte[] key = new byte[KEY_BYTES];
        random.nextBytes(key);
        byte[] storedCount = store.get(Table.BOOTS.createKey());
        int bootIndex = storedCount == null ? 0 : new ByteReader(storedCount).readInt();
        currentBoot = new Boot(random.nextLong(), bootIndex, key);
        store.put(
                Table.BOOTS.createKey(),
                new ByteWriter().writeInt(bootIndex + 1).toByteArray());
        store.put(
                createBootKey(currentBoot.id),
                new ByteWriter().writeInt(bootIndex).writeBytes(key).toByteArray());
        store.put(
                Table.BOOTS.createKey(bootIndex),
                new ByteWriter()
                        .writeLong(changeNumber)
                        .writeLong(streamPosition)
                        .toByteArray());
        for (Room room : rooms.getRooms()) {
            Lengths lengths = new Lengths(room.getLength(), Retractions.readCount(store, room));
            if (!lengths.equals(findLengths(room.getNumber(), bootIndex))) {
                store.put(
                        Table.BOOT_LENGTHS.createKey(room.getNumber(), bootIndex),
                        new ByteWriter()
                                .writeInt(lengths.eventCount)
                                .writeInt(lengths.retractionCount)
                                .toByteArray());
            }
        }
    }

    Boot getCurrentBoot() {
        return currentBoot;
    }

    @Nullable
    Boot findBoot(long bootId) {
        byte[] value = store.get(createBootKey(bootId));
        if (value == null) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        return new Boot(bootId, reader.readInt(), reader.readBytes(KEY_BYTES));
    }

    /** Returns the length of the prefix of the room's log that is the same here as in the boot {@code bootId}. */
    int getSharedLength(long bootId, Room room) {
        if (bootId == currentBoot.id) {
            return Integer.MAX_VALUE;
        }
        Boot boot = findBoot(bootId);
        Lengths lengths = boot == null ? null : findLengths(room.getNumber(), boot.index + 1);
        return lengths == null ? 0 : lengths.eventCount;
    }

    /** Returns {@code token} without what the earlier {@code boot} wrote and this disk lacks. */
    SyncToken limitToken(SyncToken token, Boot boot) {
        long endNumber = 0;
        long endStreamPosition = 0;
        if (token.kind() != SyncToken.Kind.CURSOR_LIST) {
            ByteReader reader = new ByteReader(requireNonNull(store.get(Table.BOOTS.createKey(boot.index + 1))));
            endNumber = reader.readLong();
            endStreamPosition = reader.readLong();
        }
        boolean isAhead = token.changeNumber() > endNumber || token.streamPosition() > endStreamPosition;
        Map<Integer, RoomProgress> pendingRooms = new HashMap<>();
        for (Map.Entry<Integer, RoomProgress> entry : token.pendingRooms().entrySet()) {
            Lengths lengths = findLengths(entry.getKey(), boot.index + 1);
            RoomProgress progress = entry.getValue();
            if (lengths != null) {
                pendingRooms.put(
                        entry.getKey(),
                        new RoomProgress(
                                Math.min(progress.changeNumber(), endNumber),
                                progress.streamPosition() > endStreamPosition ? 0 : progress.streamPosition(),
                                limitCursor(progress.cursor(), lengths),
                                progress.hasPartialCounts()));
            }
        }
        boolean hasLostData = isAhead || !pendingRooms.equals(token.pendingRooms());
        return new SyncToken(
                hasLostData && token.kind() == SyncToken.Kind.EXACT ? SyncToken.Kind.ROLLED_BACK : token.kind(),
                Math.min(token.changeNumber(), endNumber),
                isAhead ? 0 : token.streamPosition(),
                token.latestJoinTimestamp(),
                hasLostData ? token.latestJoinTimestamp() : token.replayTimestamp(),
                pendingRooms,
                token.invites(),
                hasLostData ? 0 : token.checkedRoomCount());
    }

    private static @Nullable RoomCursor limitCursor(@Nullable RoomCursor cursor, Lengths lengths) {
        if (cursor == null) {
            return null;
        }
        RoomCursor limited = new RoomCursor(
                Math.min(cursor.position(), lengths.eventCount),
                Math.min(cursor.retractionIndex(), lengths.retractionCount),
                cursor.state(),
                cursor.gapEndPosition());
        return cursor.state().roomLength() > lengths.eventCount ? limited.forgetState() : limited;
    }

    /** Returns the lengths at the start of a boot, or null if the room did not exist then. */
    private @Nullable Lengths findLengths(int roomNumber, int bootIndex) {
        return store.findLast(
                Table.BOOT_LENGTHS.createKey(roomNumber),
                Table.BOOT_LENGTHS.createKey(roomNumber, bootIndex + 1),
                (_, value) -> {
                    ByteReader reader = new ByteReader(value);
                    return new Lengths(reader.readInt(), reader.readInt());
                });
    }

    private static byte[] createBootKey(long bootId) {
        return Table.BOOTS.startKey().writeLong(bootId).toByteArray();
    }
}
