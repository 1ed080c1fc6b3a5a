package org.dunmore.weft.server.client.timeline;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes sync tokens, and reduces a token of an earlier boot to what this disk shares with that boot.
 *
 * <p>Each start records a random boot ID, a key that authenticates its tokens, and the length of each room. A disk that
 * was copied in the middle of a boot knows that boot, but the lengths at its next start show where the copy ended.
 */
final class SyncTokens {
    static final String PREFIX = "s";

    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final int KEY_BYTES = 32;
    private static final int TAG_BYTES = 9;

    private final KeyValueStore store;
    private final long bootId;
    private final Mac mac;

    /** The lengths of a room's log and of its list of retractions. */
    private record Lengths(int eventCount, int retractionCount) {}

    /** Records a new boot. No event may have been appended since the store was opened. */
    SyncTokens(KeyValueStore store, RoomRegistry rooms) {
        this.store = store;
        SecureRandom random = new SecureRandom();
        bootId = random.nextLong();
        byte[] key = new byte[KEY_BYTES];
        random.nextBytes(key);
        mac = createMac(key);
        byte[] storedCount = store.get(Table.BOOTS.createKey());
        int bootIndex = storedCount == null ? 0 : new ByteReader(storedCount).readInt();
        store.put(
                Table.BOOTS.createKey(),
                new ByteWriter().writeInt(bootIndex + 1).toByteArray());
        store.put(
                createBootKey(bootId),
                new ByteWriter().writeInt(bootIndex).writeBytes(key).toByteArray());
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

    String formatToken(SyncToken token, Viewer viewer) {
        ByteWriter writer = new ByteWriter(64 + 16 * token.cursors().getCount()).writeLong(bootId);
        token.write(writer);
        writer.writeBytes(computeTag(mac, viewer, writer.getBuffer(), writer.size()));
        return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    /** Parses the value of the query parameter {@code parameterName}. */
    SyncToken parseToken(String text, Viewer viewer, String parameterName) {
        try {
            if (text.startsWith(PREFIX)) {
                return decodeToken(Base64.getUrlDecoder().decode(text.substring(PREFIX.length())), viewer);
            }
        } catch (MalformedDataException | IllegalArgumentException e) {
            throw createTokenError(parameterName);
        }
        throw createTokenError(parameterName);
    }

    private SyncToken decodeToken(byte[] bytes, Viewer viewer) {
        ByteReader reader = new ByteReader(bytes);
        long tokenBootId = reader.readLong();
        SyncToken token = SyncToken.read(reader);
        int taggedLength = reader.getOffset();
        byte[] tag = reader.readBytes(TAG_BYTES);
        if (tokenBootId == bootId) {
            requireTag(tag, computeTag(mac, viewer, bytes, taggedLength));
            return token;
        }
        byte[] boot = store.get(createBootKey(tokenBootId));
        if (boot == null) {
            return new SyncToken(
                    token.latestJoinTimestamp(), token.latestJoinTimestamp(), 0, RoomCursors.EMPTY, Map.of());
        }
        ByteReader bootReader = new ByteReader(boot);
        int bootIndex = bootReader.readInt();
        requireTag(tag, computeTag(createMac(bootReader.readBytes(KEY_BYTES)), viewer, bytes, taggedLength));
        return limitToken(token, bootIndex + 1);
    }

    private SyncToken limitToken(SyncToken token, int nextBootIndex) {
        Map<Integer, RoomCursor> cursors = new LinkedHashMap<>();
        token.cursors().toMap().forEach((roomNumber, cursor) -> {
            Lengths lengths = findLengths(roomNumber, nextBootIndex);
            if (lengths != null) {
                RoomCursor limited = new RoomCursor(
                        Math.min(cursor.position(), lengths.eventCount),
                        Math.min(cursor.retractionIndex(), lengths.retractionCount),
                        cursor.state(),
                        cursor.unread());
                cursors.put(
                        roomNumber, cursor.state().roomLength() > lengths.eventCount ? limited.forgetState() : limited);
            }
        });
        long replayTimestamp =
                cursors.equals(token.cursors().toMap()) ? token.replayTimestamp() : token.latestJoinTimestamp();
        return new SyncToken(
                token.latestJoinTimestamp(), replayTimestamp, 0, RoomCursors.fromMap(cursors), token.invites());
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

    private static byte[] computeTag(Mac mac, Viewer viewer, byte[] bytes, int length) {
        mac.update(new ByteWriter().writeString(viewer.userId()).toByteArray());
        mac.update(bytes, 0, length);
        return Arrays.copyOf(mac.doFinal(), TAG_BYTES);
    }

    private static void requireTag(byte[] actualTag, byte[] expectedTag) {
        if (!MessageDigest.isEqual(actualTag, expectedTag)) {
            throw new MalformedDataException("the authentication tag does not match");
        }
    }

    private static Mac createMac(byte[] key) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform has " + MAC_ALGORITHM, e);
        }
    }

    private static MatrixException createTokenError(String parameterName) {
        return MatrixException.createInvalidParameterError(
                "query parameter " + parameterName + " is not a token that this server gave to this user");
    }
}
