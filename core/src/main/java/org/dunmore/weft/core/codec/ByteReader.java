package org.dunmore.weft.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link ByteWriter} writes. Every method throws {@link MalformedDataException} on invalid input. */
public final class ByteReader {
    private final byte[] buffer;
    private final int limit;
    private int offset;

    public ByteReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public ByteReader(byte[] buffer, int offset, int limit) {
        this.buffer = buffer;
        this.offset = offset;
        this.limit = limit;
    }

    /** Reads a big-endian integer without a reader. Shifts are faster than a VarHandle under the C1 compiler. */
    public static int getInt(byte[] bytes, int offset) {
        return bytes[offset] << 24
                | (bytes[offset + 1] & 0xFF) << 16
                | (bytes[offset + 2] & 0xFF) << 8
                | (bytes[offset + 3] & 0xFF);
    }

    public static long getLong(byte[] bytes, int offset) {
        return (long) getInt(bytes, offset) << 32 | Integer.toUnsignedLong(getInt(bytes, offset + Integer.BYTES));
    }

    public byte[] getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    public int getRemaining() {
        return limit - offset;
    }

    /** Advances by {@code length} bytes and returns the offset of the first. */
    public int skip(int length) {
        if (length > limit - offset) {
            throw createTruncationException(length);
        }
        int start = offset;
        offset += length;
        return start;
    }

    private MalformedDataException createTruncationException(int length) {
        return new MalformedDataException("truncated input: expected " + length + " bytes, found " + getRemaining());
    }

    public int readByte() {
        return buffer[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readVarint(1, "boolean") == 1;
    }

    public int readInt() {
        return getInt(buffer, skip(Integer.BYTES));
    }

    public long readLong() {
        return getLong(buffer, skip(Long.BYTES));
    }

    /** Reads an unsigned LEB128 integer of at most 63 bits in its shortest form. */
    public long readVarlong() {
        int first = readByte();
        return first < 0x80 ? first : readVarlongTail(first & 0x7F);
    }

    private long readVarlongTail(long lowBits) {
        long value = lowBits;
        for (int shift = 7; shift < 63; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next == 0) {
                throw new MalformedDataException("varint is not in its shortest form");
            }
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedDataException("varint exceeds 63 bits");
    }

    public long readSignedVarlong() {
        long zigzag = readVarlong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    public int readVarint() {
        return readVarint(Integer.MAX_VALUE, "integer");
    }

    public int readVarint(int maxValue, String fieldName) {
        int first = offset < limit ? buffer[offset] : -1;
        if (first >= 0 && first <= maxValue) {
            offset++;
            return first;
        }
        return readLongerVarint(maxValue, fieldName);
    }

    private int readLongerVarint(int maxValue, String fieldName) {
        long value = readVarlong();
        if (value > maxValue) {
            throw new MalformedDataException(fieldName + " is " + value + ", above the limit of " + maxValue);
        }
        return (int) value;
    }

    /**
     * Fills {@code values} from {@code startIndex} on with integers that descend from below {@code bound} and are not
     * negative. Each is a varint of how many integers it skips.
     */
    public void readDescendingIntegers(int bound, int[] values, int startIndex, String fieldName) {
        byte[] bytes = buffer;
        int next = offset;
        int value = bound;
        for (int index = startIndex; index < values.length; index++) {
            int skipped = next < limit ? bytes[next] : -1;
            if (skipped >= 0 && skipped < value) {
                next++;
            } else {
                offset = next;
                skipped = readLongerVarint(value - 1, fieldName);
                next = offset;
            }
            value -= skipped + 1;
            values[index] = value;
        }
        offset = next;
    }

    public byte[] readBytes(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    public byte[] readSizedBytes(int maxLength, String fieldName) {
        return readBytes(readVarint(maxLength, fieldName));
    }

    /** Reads a varint length and returns a reader over that many bytes. */
    public ByteReader readSection() {
        int length = readVarint();
        int start = skip(length);
        return new ByteReader(buffer, start, start + length);
    }

    /** Reads a length-prefixed string and refuses invalid UTF-8. */
    public String readString(int maxBytes, String fieldName) {
        return Utf8.decodeField(readSizedBytes(maxBytes, fieldName), fieldName);
    }

    /** Reads a length-prefixed string that this server validated before it stored it. */
    public String readTrustedString() {
        int length = readVarint();
        return new String(buffer, skip(length), length, UTF_8);
    }

    public <T> List<T> readList(int maxCount, String fieldName, Function<ByteReader, T> elementReader) {
        int count = readVarint(maxCount, fieldName);
        List<T> elements = new ArrayList<>(Math.min(count, getRemaining()));
        for (int i = 0; i < count; i++) {
            elements.add(elementReader.apply(this));
        }
        return elements;
    }

    public void requireEnd() {
        if (offset != limit) {
            throw new MalformedDataException(getRemaining() + " trailing bytes");
        }
    }
}
