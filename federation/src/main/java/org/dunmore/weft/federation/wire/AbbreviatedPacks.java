package org.dunmore.weft.federation.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.jspecify.annotations.Nullable;

/**
 * Abbreviates the IDs and origin keys in the {@code binary} column of a pack, which the receiver holds (docs/spec/protocol.md). The
 * other columns do not change, so this suits every form of {@link DensePacks}. As in a live pack, a prefix can name another
 * event at the receiver, so an abbreviated pack that fails a check is no proof of a fault. See journal/pack-overhead.md.
 */
public final class AbbreviatedPacks {
    public static final String FEATURE = "abbreviated-packs";

    /** Bounds the rows that one pack makes the receiver read without a pause. */
    private static final int MAX_EXTERNAL_IDS = 512;

    /** An ordinary column that started with these bytes would have no external IDs, and more certificates than events. */
    private static final byte[] MARKER = {0, (byte) 0xFF, 0x7F};

    /** The key of the origin of the external event {@code idIndex}, which follows {@code literalLength} other bytes. */
    private record OmittedKey(int literalLength, int idIndex) {}

    private AbbreviatedPacks() {}

    /** Returns whether {@code bytes} is a live or abbreviated pack, which names events by prefixes. */
    public static boolean hasPrefixes(byte[] bytes) {
        return LivePackCodec.isLivePack(bytes) || findColumn(bytes) != null;
    }

    /** Decodes any pack that needs no model, or throws {@link MalformedDataException}. */
    public static Pack decodePack(byte[] bytes, Room room) {
        if (LivePackCodec.isLivePack(bytes)) {
            return LivePackCodec.decode(bytes, room);
        }
        ByteReader column = findColumn(bytes);
        return PackCodec.decode(column == null ? bytes : replaceColumn(bytes, restoreColumn(column, room)));
    }

    /** Returns whether {@code room} lacks an event that an abbreviated pack cites. Returns false for other packs. */
    public static boolean citesMissingEvent(byte[] bytes, Room room) {
        ByteReader column = findColumn(bytes);
        return column != null
                && readPrefixes(column).reversed().stream().anyMatch(prefix -> room.findPositionByPrefix(prefix) < 0);
    }

    /** Returns the abbreviated form of {@code bytes}, which is any form of {@code pack}, or {@code bytes} if it is no shorter. */
    public static byte[] abbreviatePack(byte[] bytes, Pack pack) {
        if (pack.externalIds().size() > MAX_EXTERNAL_IDS) {
            return bytes;
        }
        ByteReader column = new ByteReader(Compression.readBlock(skipEventCount(bytes), PackCodec.MAX_BYTES));
        column.skip(column.readVarint() * EventId.BYTES);
        ByteWriter literals = new ByteWriter(column.getRemaining());
        List<OmittedKey> omittedKeys = new ArrayList<>();
        Set<ServerKey> origins = new HashSet<>();
        for (Pack.Entry entry : pack.entries()) {
            if (origins.add(entry.origin())
                    && entry.sequence() > 1
                    && entry.references()[0] < pack.externalIds().size()) {
                int length = findDistance(column, entry.origin().toBytes());
                omittedKeys.add(new OmittedKey(length, entry.references()[0]));
                literals.writeBytes(column.getBuffer(), column.skip(length + ServerKey.BYTES), length);
            }
        }
        ByteWriter output = new ByteWriter(column.getBuffer().length)
                .writeBytes(MARKER)
                .writeList(pack.externalIds(), LivePackCodec::writePrefix)
                .writeList(
                        omittedKeys,
                        (key, out) -> out.writeVarint(key.literalLength).writeVarint(key.idIndex))
                .writeBytes(literals.getBuffer(), 0, literals.size())
                .writeBytes(column.getBuffer(), column.getOffset(), column.getRemaining());
        byte[] abbreviated = replaceColumn(bytes, output);
        return abbreviated.length < bytes.length ? abbreviated : bytes;
    }

    /** A certificate or a forged signature may hold {@code key} too. To omit that copy instead is as correct. */
    private static int findDistance(ByteReader column, byte[] key) {
        int offset = column.getOffset();
        while (!Arrays.equals(column.getBuffer(), offset, offset + key.length, key, 0, key.length)) {
            offset++;
        }
        return offset - column.getOffset();
    }

    private static ByteWriter restoreColumn(ByteReader column, Room room) {
        List<StoredEvent> citedEvents = readPrefixes(column).stream()
                .map(prefix -> LivePackCodec.getEventByPrefix(room, prefix))
                .toList();
        List<OmittedKey> omittedKeys = column.readList(
                citedEvents.size(),
                "omitted key count",
                in -> new OmittedKey(in.readVarint(), in.readVarint(citedEvents.size() - 1, "ID index")));
        ByteWriter output = new ByteWriter()
                .writeList(citedEvents, (event, out) -> event.getId().write(out));
        for (OmittedKey key : omittedKeys) {
            output.writeBytes(column.getBuffer(), column.skip(key.literalLength), key.literalLength);
            room.getOrigin(citedEvents.get(key.idIndex)).getCertificate().key().write(output);
        }
        return output.writeBytes(column.getBuffer(), column.getOffset(), column.getRemaining());
    }

    private static List<Long> readPrefixes(ByteReader column) {
        return column.readList(MAX_EXTERNAL_IDS, "external ID count", LivePackCodec::readPrefix);
    }

    /** Returns the abbreviated column after its marker, or null if {@code bytes} has none. */
    private static @Nullable ByteReader findColumn(byte[] bytes) {
        try {
            ByteReader input = skipEventCount(bytes);
            int header = input.readVarint();
            if (header % 2 != 0) {
                return null;
            }
            ByteReader column = new ByteReader(bytes, input.skip(header / 2), input.getOffset());
            return Arrays.equals(column.readBytes(MARKER.length), MARKER) ? column : null;
        } catch (MalformedDataException _) {
            // The import reports the fault.
            return null;
        }
    }

    /** The column is not compressed: signatures are most of it. */
    private static byte[] replaceColumn(byte[] bytes, ByteWriter column) {
        ByteReader input = skipEventCount(bytes);
        ByteWriter output = new ByteWriter(bytes.length + column.size()).writeBytes(bytes, 0, input.getOffset());
        Compression.skipBlock(input);
        return output.writeVarint(2L * column.size())
                .writeBytes(column.getBuffer(), 0, column.size())
                .writeBytes(bytes, input.getOffset(), input.getRemaining())
                .toByteArray();
    }

    private static ByteReader skipEventCount(byte[] bytes) {
        ByteReader input = new ByteReader(bytes, DensePacks.isDense(bytes) ? 1 : 0, bytes.length);
        PackCodec.readEventCount(input);
        return input;
    }
}
