package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.dunmore.weft.core.graph.Room;

/** The keys of consecutive events of the history order. */
final class OrderBlock {
    static final int CAPACITY = 512;
    static final int ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;

    // The arrays grow on demand, because most rooms fill a small part of one block.
    int[] positions = IntArrays.EMPTY_ARRAY;
    private int[] idPrefixes = IntArrays.EMPTY_ARRAY;
    private long[] timestamps = LongArrays.EMPTY_ARRAY;
    int size;

    /** No entry from {@code recentEndIndex} on has this position or a greater one. Neither is stored. */
    private int recentPosition = Integer.MAX_VALUE;

    private int recentEndIndex;

    static OrderBlock decode(byte[] bytes) {
        OrderBlock block = new OrderBlock();
        block.size = bytes.length / ENTRY_BYTES;
        block.ensureCapacity(block.size);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        buffer.asIntBuffer().get(block.positions, 0, block.size).get(block.idPrefixes, 0, block.size);
        buffer.position(bytes.length / 2).asLongBuffer().get(block.timestamps, 0, block.size);
        return block;
    }

    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(size * ENTRY_BYTES);
        buffer.asIntBuffer().put(positions, 0, size).put(idPrefixes, 0, size);
        buffer.position(buffer.capacity() / 2).asLongBuffer().put(timestamps, 0, size);
        return buffer.array();
    }

    OrderKey getKey(int index) {
        return new OrderKey(timestamps[index], idPrefixes[index], positions[index]);
    }

    /** Returns the index after the last entry for any of {@code candidatePositions}, or 0 if there is none. */
    int findIndexAfter(int... candidatePositions) {
        // The parents of an event in a gap were inserted just before it, in the middle of the other side's entries.
        int endIndex = recentEndIndex;
        for (int candidate : candidatePositions) {
            endIndex = candidate < recentPosition ? size : endIndex;
        }
        for (int index = endIndex - 1; index >= 0; index--) {
            for (int candidate : candidatePositions) {
                if (positions[index] == candidate) {
                    return index + 1;
                }
            }
        }
        return 0;
    }

    /** Returns the first index from {@code startIndex} whose key is greater than {@code key}, or the size. */
    int findGreaterIndex(int startIndex, OrderKey key, Room room) {
        int index = startIndex;
        while (index < size && (timestamps[index] < key.timestamp() || !key.isLessThan(getKey(index), room))) {
            index++;
        }
        return index;
    }

    /** The position of {@code key} must exceed that of every entry. */
    void insertKey(int index, OrderKey key) {
        copyEntries(index, this, index + 1);
        positions[index] = key.position();
        idPrefixes[index] = key.idPrefix();
        timestamps[index] = key.timestamp();
        size++;
        recentPosition = Math.min(recentPosition, key.position());
        recentEndIndex = Math.max(recentEndIndex, index) + 1;
    }

    /** Moves the entries from {@code startIndex} to a new block. */
    OrderBlock splitAt(int startIndex) {
        OrderBlock successor = new OrderBlock();
        copyEntries(startIndex, successor, 0);
        successor.size = size - startIndex;
        size = startIndex;
        successor.recentPosition = recentPosition;
        successor.recentEndIndex = Math.max(0, recentEndIndex - startIndex);
        recentEndIndex = Math.min(recentEndIndex, startIndex);
        return successor;
    }

    private void ensureCapacity(int minCapacity) {
        if (positions.length < minCapacity) {
            int capacity = Math.min(CAPACITY, 2 * minCapacity);
            positions = Arrays.copyOf(positions, capacity);
            idPrefixes = Arrays.copyOf(idPrefixes, capacity);
            timestamps = Arrays.copyOf(timestamps, capacity);
        }
    }

    private void copyEntries(int startIndex, OrderBlock target, int targetIndex) {
        target.ensureCapacity(targetIndex + size - startIndex);
        System.arraycopy(positions, startIndex, target.positions, targetIndex, size - startIndex);
        System.arraycopy(idPrefixes, startIndex, target.idPrefixes, targetIndex, size - startIndex);
        System.arraycopy(timestamps, startIndex, target.timestamps, targetIndex, size - startIndex);
    }
}
