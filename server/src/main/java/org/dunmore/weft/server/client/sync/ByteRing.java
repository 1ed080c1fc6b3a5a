package org.dunmore.weft.server.client.sync;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest byte strings, in one array that newer ones overwrite. Unlike an array for each, they never become garbage,
 * so a stream of them does not fill the old generation.
 */
final class ByteRing {
    private final int capacity;
    private byte[] buffer = new byte[0];
    private long endOffset;

    ByteRing(int capacity) {
        this.capacity = capacity;
    }

    /** Copies {@code bytes}, which must not exceed the capacity, and returns their offset for {@link #findBytes}. */
    long appendBytes(byte[] bytes) {
        if (buffer.length == 0) {
            buffer = new byte[capacity];
        }
        long freeBytes = capacity - endOffset % capacity;
        long offset = bytes.length <= freeBytes ? endOffset : endOffset + freeBytes;
        System.arraycopy(bytes, 0, buffer, (int) (offset % capacity), bytes.length);
        endOffset = offset + bytes.length;
        return offset;
    }

    /** Returns a copy of the bytes at {@code offset}, or null if they may have been overwritten. */
    byte @Nullable [] findBytes(long offset, int length) {
        int start = (int) (offset % capacity);
        return endOffset - offset > capacity ? null : Arrays.copyOfRange(buffer, start, start + length);
    }
}
