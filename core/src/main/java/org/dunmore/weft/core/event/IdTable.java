package org.dunmore.weft.core.event;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;

/** Event IDs by index, in two arrays. An import then creates no object for an ID, and reads a parent's without a pointer. */
public final class IdTable {
    final byte[] bytes;

    /** {@link EventId#getLeadingWord()} of each ID. */
    final long[] leadingWords;

    /** Creates a table of {@code size} IDs that starts with {@code firstIds}. The others are zero. */
    public IdTable(List<EventId> firstIds, int size) {
        bytes = new byte[size * EventId.BYTES];
        leadingWords = new long[size];
        for (int index = 0; index < firstIds.size(); index++) {
            setId(index, firstIds.get(index));
        }
    }

    public int size() {
        return leadingWords.length;
    }

    public EventId getId(int index) {
        return new EventId(Arrays.copyOfRange(bytes, index * EventId.BYTES, (index + 1) * EventId.BYTES));
    }

    public long getLeadingWord(int index) {
        return leadingWords[index];
    }

    public void copyId(int index, byte[] target, int targetOffset) {
        System.arraycopy(bytes, index * EventId.BYTES, target, targetOffset, EventId.BYTES);
    }

    void setId(int index, EventId id) {
        id.copyTo(bytes, index * EventId.BYTES);
        leadingWords[index] = id.getLeadingWord();
    }

    void setBytes(int index, byte[] digest) {
        System.arraycopy(digest, 0, bytes, index * EventId.BYTES, EventId.BYTES);
        leadingWords[index] = ByteReader.getLong(digest, 0);
    }

    boolean isZero(int index) {
        return leadingWords[index] == 0 && getId(index).equals(EventId.ZERO);
    }

    int compareIds(int leftIndex, int rightIndex) {
        int left = leftIndex * EventId.BYTES;
        int right = rightIndex * EventId.BYTES;
        return Arrays.compareUnsigned(bytes, left, left + EventId.BYTES, bytes, right, right + EventId.BYTES);
    }
}
