package org.dunmore.weft.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** A growable buffer for big-endian integers, LEB128 varints and length-prefixed values. */
public final class ByteWriter {

    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    /** Returns a writer that takes ownership of {@code bytes} and continues after them. */
    public static ByteWriter wrap(byte[] bytes) {
        ByteWriter writer = new ByteWriter(0);
        writer.buffer = bytes;
        writer.size = bytes.length;
        return writer;
    }

    public int size() {
        return size;
    }

    /** Returns the backing array, valid up to {@link #size()} until the next write. */
    public byte[] getBuffer() {
        return buffer;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    public void clear() {
        size = 0;
    }

    public ByteWriter writeByte(int value) {
        ensureCapacity(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    /** Writes a big-endian integer without a writer. */
    public static void putInt(byte[] bytes, int offset, int value) {
        bytes[offset] = (byte) (value >> 24);
        bytes[offset + 1] = (byte) (value >> 16);
        bytes[offset + 2] = (byte) (value >> 8);
        bytes[offset + 3] = (byte) value;
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        putInt(bytes, offset, (int) (value >> 32));
        putInt(bytes, offset + Integer.BYTES, (int) value);
    }

    public ByteWriter writeInt(int value) {
        int offset = reserveBytes(Integer.BYTES);
        putInt(buffer, offset, value);
        return this;
    }

    public ByteWriter writeLong(long value) {
        int offset = reserveBytes(Long.BYTES);
        putLong(buffer, offset, value);
        return this;
    }

    /** Writes {@code value} as an unsigned LEB128 integer. */
    public ByteWriter writeVarint(long value) {
        ensureCapacity(10);
        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            buffer[size++] = (byte) (remainder | 0x80);
            remainder >>>= 7;
        }
        buffer[size++] = (byte) remainder;
        return this;
    }

    /** Writes {@code value} as a zigzag-encoded varint. */
    public ByteWriter writeSignedVarint(long value) {
        return writeVarint((value << 1) ^ (value >> 63));
    }

    public ByteWriter writeBytes(byte[] bytes) {
        return writeBytes(bytes, 0, bytes.length);
    }

    public ByteWriter writeBytes(byte[] bytes, int offset, int length) {
        ensureCapacity(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
        return this;
    }

    /** Advances by {@code length} bytes, which the caller fills in {@link #getBuffer()} from the returned offset. */
    public int reserveBytes(int length) {
        ensureCapacity(length);
        size += length;
        return size - length;
    }

    /** Writes the characters of {@code text}, which must all be ASCII, without a length. */
    @SuppressWarnings("deprecation") // The only copy out of a string that allocates nothing. It drops each high byte.
    public ByteWriter writeAscii(String text) {
        ensureCapacity(text.length());
        text.getBytes(0, text.length(), buffer, size);
        size += text.length();
        return this;
    }

    /** Writes a varint length, then {@code bytes}. */
    public ByteWriter writeSizedBytes(byte[] bytes) {
        return writeVarint(bytes.length).writeBytes(bytes);
    }

    /** Writes a varint length, then the UTF-8 encoding of {@code text}. */
    public ByteWriter writeString(String text) {
        return writeSizedBytes(text.getBytes(UTF_8));
    }

    /** Writes a varint count, then each element. */
    public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> elementWriter) {
        writeVarint(elements.size());
        for (T element : elements) {
            elementWriter.accept(element, this);
        }
        return this;
    }

    /** Makes {@link #getBuffer()} long enough for {@code additionalBytes} after {@link #size()}. */
    void ensureCapacity(int additionalBytes) {
        if (additionalBytes > buffer.length - size) {
            growBuffer(additionalBytes);
        }
    }

    private void growBuffer(int additionalBytes) {
        buffer = Arrays.copyOf(buffer, Math.max(size + additionalBytes, buffer.length * 2));
    }
}
