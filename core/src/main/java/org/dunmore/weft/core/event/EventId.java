package org.dunmore.weft.core.event;

import java.util.Arrays;
import java.util.Base64;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The SHA-256 of an event's canonical encoding, as four big-endian words. Ordered as unsigned bytes. */
public record EventId(long word0, long word1, long word2, long word3) implements Comparable<EventId> {
    public static final int BYTES = 32;

    /** Stands for an absent ID in an encoding. */
    public static final EventId ZERO = new EventId(0, 0, 0, 0);

    public static EventId read(ByteReader reader) {
        return new EventId(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    /** Parses the form that clients see: {@code $} and 43 characters of unpadded base64url. */
    public static EventId parse(String text) {
        return parse('$', text);
    }

    static EventId parse(char sigil, String text) {
        if (text.matches(".[A-Za-z0-9_-]{43}")) {
            EventId id = read(new ByteReader(Base64.getUrlDecoder().decode(text.substring(1))));
            if (id.format(sigil).equals(text)) {
                return id;
            }
        }
        throw new MalformedDataException("expected '" + sigil + "' followed by 32 bytes in unpadded base64url");
    }

    public void write(ByteWriter writer) {
        writer.writeLong(word0).writeLong(word1).writeLong(word2).writeLong(word3);
    }

    public byte[] toBytes() {
        ByteWriter writer = new ByteWriter(BYTES);
        write(writer);
        return writer.getBuffer();
    }

    String format(char sigil) {
        return sigil + Base64.getUrlEncoder().withoutPadding().encodeToString(toBytes());
    }

    @Override
    public int compareTo(EventId other) {
        return word0 != other.word0
                ? Long.compareUnsigned(word0, other.word0)
                : Arrays.compareUnsigned(toBytes(), other.toBytes());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EventId id
                && word0 == id.word0
                && word1 == id.word1
                && word2 == id.word2
                && word3 == id.word3;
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
