package org.dunmore.weft.core.event;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;

/**
 * A short ID names an event to a reader that only looks it up (docs/spec/protocol.md#short-ids). It has the length of an ID, but
 * those with one salt differ in only nine bytes. A <em>reference</em> is an ID or a short ID.
 */
public final class ShortIds {
    private static final int CHECK_OFFSET = EventId.PREFIX_BITS / Byte.SIZE;
    private static final int SALT_OFFSET = CHECK_OFFSET + Integer.BYTES;
    private static final int PADDING_OFFSET = SALT_OFFSET + Long.BYTES;
    private static final byte[] PADDING = new byte[EventId.BYTES - PADDING_OFFSET];

    private ShortIds() {}

    /** Without {@code salt}, nobody can search for two events with the same result. */
    public static EventId shortenId(EventId id, long salt) {
        byte[] bytes = id.toBytes();
        byte[] check =
                Sha256.hash(new ByteWriter().writeLong(salt).writeBytes(bytes).toByteArray());
        return new EventId(new ByteWriter(EventId.BYTES)
                .writeBytes(bytes, 0, CHECK_OFFSET)
                .writeBytes(check, 0, Integer.BYTES)
                .writeLong(salt)
                .writeBytes(PADDING)
                .toByteArray());
    }

    public static boolean isShortId(EventId reference) {
        return Arrays.equals(reference.toBytes(), PADDING_OFFSET, EventId.BYTES, PADDING, 0, PADDING.length);
    }

    public static long getSalt(EventId shortId) {
        return ByteReader.getLong(shortId.toBytes(), SALT_OFFSET);
    }

    /** Returns whether {@code reference} is {@code id} or one of its short IDs. */
    public static boolean matchesId(EventId reference, EventId id) {
        return reference.getPrefix() == id.getPrefix()
                && (reference.equals(id) || reference.equals(shortenId(id, getSalt(reference))));
    }
}
