package org.dunmore.weft.server.client.sync;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.http.MatrixException;

/** Encodes and authenticates sync tokens. */
final class SyncTokens {
    private static final char PREFIX = 't';

    /** The prefix of {@link SyncToken.Kind#CURSOR_LIST}. Clients keep their token across an upgrade of the server. */
    private static final char CURSOR_LIST_PREFIX = 's';

    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final int TAG_BYTES = 9;

    private final Boots boots;
    private final TokenSections sections;
    private final Mac mac;

    SyncTokens(Boots boots, TokenSections sections) {
        this.boots = boots;
        this.sections = sections;
        mac = createMac(boots.getCurrentBoot().key());
    }

    Boots getBoots() {
        return boots;
    }

    static boolean hasTokenPrefix(String text) {
        return !text.isEmpty() && (text.charAt(0) == PREFIX || text.charAt(0) == CURSOR_LIST_PREFIX);
    }

    String formatToken(SyncToken token, Viewer viewer) {
        ByteWriter writer = new ByteWriter(64).writeLong(boots.getCurrentBoot().id());
        writer.writeVarint(token.latestJoinTimestamp()).writeVarint(token.replayTimestamp());
        long completeNumber = token.changeNumber();
        ByteWriter section = new ByteWriter(16);
        for (Map.Entry<Integer, RoomProgress> entry : new TreeMap<>(token.pendingRooms()).entrySet()) {
            entry.getValue().write(section.writeVarint(entry.getKey()));
            completeNumber = Math.min(completeNumber, entry.getValue().changeNumber());
        }
        writer.writeVarint(token.streamPosition())
                .writeVarint(token.changeNumber())
                .writeVarint(token.changeNumber() - completeNumber);
        sections.writeSection(viewer.userId(), section.toByteArray(), writer);
        section.clear();
        token.invites().forEach((roomId, hash) -> {
            roomId.write(section);
            section.writeInt(hash);
        });
        if (token.checkedRoomCount() != SyncToken.ALL_ROOMS_KNOWN) {
            section.writeInt(token.checkedRoomCount());
        }
        sections.writeSection(viewer.userId(), section.toByteArray(), writer);
        writer.writeBytes(computeTag(mac, viewer, writer.getBuffer(), writer.size()));
        return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    /** Parses the value of the query parameter {@code parameterName}. */
    SyncToken parseToken(String text, Viewer viewer, String parameterName) {
        try {
            if (hasTokenPrefix(text)) {
                return decodeToken(
                        text.charAt(0),
                        Base64.getUrlDecoder()
                                .decode(SyncExtension.removeCursor(text).substring(1)),
                        viewer);
            }
        } catch (MalformedDataException | IllegalArgumentException e) {
            throw createTokenError(parameterName);
        }
        throw createTokenError(parameterName);
    }

    private SyncToken decodeToken(char prefix, byte[] bytes, Viewer viewer) {
        ByteReader reader = new ByteReader(bytes);
        long bootId = reader.readLong();
        SyncToken token = prefix == PREFIX ? readToken(reader, viewer) : readCursorList(reader);
        int taggedLength = reader.getOffset();
        byte[] tag = reader.readBytes(TAG_BYTES);
        if (bootId == boots.getCurrentBoot().id()) {
            requireTag(tag, computeTag(mac, viewer, bytes, taggedLength));
            return token;
        }
        Boots.Boot boot = boots.findBoot(bootId);
        if (boot == null) {
            long joinTimestamp = token.latestJoinTimestamp();
            return new SyncToken(
                    SyncToken.Kind.ROLLED_BACK, 0, 0, joinTimestamp, joinTimestamp, Map.of(), token.invites(), 0);
        }
        requireTag(tag, computeTag(createMac(boot.key()), viewer, bytes, taggedLength));
        return boots.limitToken(token, boot);
    }

    /** Without its stored pending rooms, a token returns to the change number at which it had none. */
    private SyncToken readToken(ByteReader reader, Viewer viewer) {
        long latestJoinTimestamp = reader.readVarlong();
        long replayTimestamp = reader.readVarlong();
        long streamPosition = reader.readVarlong();
        long changeNumber = reader.readVarlong();
        long completeNumber = changeNumber - reader.readVarlong();
        byte[] roomBytes = sections.readSection(viewer.userId(), reader);
        byte[] inviteBytes = sections.readSection(viewer.userId(), reader);
        Map<RoomId, Integer> invites = new HashMap<>();
        ByteReader inviteReader = new ByteReader(inviteBytes == null ? new byte[0] : inviteBytes);
        while (inviteReader.getRemaining() > Integer.BYTES + Byte.BYTES) {
            invites.put(RoomId.read(inviteReader), inviteReader.readInt());
        }
        int checkedRoomCount = switch (inviteReader.getRemaining()) {
            case 0 -> inviteBytes == null ? 0 : SyncToken.ALL_ROOMS_KNOWN;
            case Integer.BYTES -> Math.max(0, inviteReader.readInt());
            // Data format 6 counted ended invites here.
            default -> 0;
        };
        if (roomBytes == null) {
            return new SyncToken(
                    SyncToken.Kind.ROLLED_BACK,
                    completeNumber,
                    0,
                    latestJoinTimestamp,
                    latestJoinTimestamp,
                    Map.of(),
                    invites,
                    0);
        }
        Map<Integer, RoomProgress> pendingRooms = new HashMap<>();
        ByteReader roomReader = new ByteReader(roomBytes);
        while (roomReader.getRemaining() > 0) {
            pendingRooms.put(roomReader.readVarint(), RoomProgress.read(roomReader));
        }
        return new SyncToken(
                SyncToken.Kind.EXACT,
                changeNumber,
                streamPosition,
                latestJoinTimestamp,
                replayTimestamp,
                pendingRooms,
                invites,
                checkedRoomCount);
    }

    private static SyncToken readCursorList(ByteReader reader) {
        long latestJoinTimestamp = reader.readVarlong();
        long replayTimestamp = reader.readVarlong();
        reader.readVarlong(); // The stream position.
        Map<Integer, RoomProgress> rooms = new HashMap<>();
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            rooms.put(reader.readVarint(), new RoomProgress(0, 0, RoomCursor.read(reader)));
            reader.readSignedVarlong(); // The position of the receipt.
            reader.readVarint(); // The unread count.
        }
        Map<RoomId, Integer> invites = new HashMap<>();
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            invites.put(RoomId.read(reader), reader.readInt());
        }
        return new SyncToken(
                SyncToken.Kind.CURSOR_LIST,
                0,
                0,
                latestJoinTimestamp,
                replayTimestamp,
                rooms,
                invites,
                SyncToken.ALL_ROOMS_KNOWN);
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
