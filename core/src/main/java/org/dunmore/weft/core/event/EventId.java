package org.dunmore.weft.core.event;

import java.util.Arrays;
import java.util.Base64;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The SHA-256 of an event's canonical encoding. Ordered as unsigned bytes. */
public final class EventId implements Comparable<EventId> {
    public static final int BYTES = 32;
    public static final int PREFIX_BITS = 40;

    /** Stands for an absent ID in an encoding. */
    public static final EventId ZERO = new EventId(new byte[BYTES]);

    private static final int TEXT_LENGTH = 44;

    // An event cites dozens of IDs, and an array copy writes one several times faster than four byte-swapped words.
    private final byte[] bytes;
    private final long word0;

    /** Creates the ID of four big-endian words. */
    public EventId(long word0, long word1, long word2, long word3) {
        this(new ByteWriter(BYTES)
                .writeLong(word0)
                .writeLong(word1)
                .writeLong(word2)
                .writeLong(word3)
                .toByteArray());
    }

    /** Takes ownership of {@code bytes}. */
    EventId(byte[] bytes) {
        this.bytes = bytes;
        word0 = ByteReader.getLong(bytes, 0);
    }

    public static EventId read(ByteReader reader) {
        return new EventId(reader.readBytes(BYTES));
    }

    /** Parses the form that clients see: {@code $} and 43 characters of unpadded base64url. */
    public static EventId parse(String text) {
        return parse('$', text);
    }

    static EventId parse(char sigil, String text) {
        if (hasIdSyntax(text)) {
            EventId id = new EventId(Base64.getUrlDecoder().decode(text.substring(1)));
            if (id.format(sigil).equals(text)) {
                return id;
            }
        }
        throw new MalformedDataException("expected '" + sigil + "' followed by 32 bytes in unpadded base64url");
    }

    /** Returns whether {@code text} is any character and 43 of base64url. Each send parses an ID, and a regex is slow. */
    private static boolean hasIdSyntax(String text) {
        boolean matches = text.length() == TEXT_LENGTH;
        for (int index = 1; matches && index < TEXT_LENGTH; index++) {
            char unit = text.charAt(index);
            matches = unit < 0x80 && (Character.isLetterOrDigit(unit) || unit == '-' || unit == '_');
        }
        return matches;
    }

    /** Returns the first eight bytes. */
    public long getLeadingWord() {
        return word0;
    }

    /** Returns the first {@link #PREFIX_BITS} bits, which seldom match another ID of one room by chance. */
    public long getPrefix() {
        return word0 >>> (Long.SIZE - PREFIX_BITS);
    }

    public void write(ByteWriter writer) {
        writer.writeBytes(bytes, 0, BYTES);
    }

    void copyTo(byte[] buffer, int offset) {
        System.arraycopy(bytes, 0, buffer, offset, BYTES);
    }

    public byte[] toBytes() {
        return bytes.clone();
    }

    String format(char sigil) {
        return sigil + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    @Override
    public int compareTo(EventId other) {
        if (word0 == other.word0) {
            return Arrays.compareUnsigned(bytes, other.bytes);
        }
        return word0 + Long.MIN_VALUE < other.word0 + Long.MIN_VALUE ? -1 : 1;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EventId id && word0 == id.word0 && Arrays.equals(bytes, id.bytes);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(word0);
    }

    @Override
    public String toString() {
        return format('$');
    }
}
