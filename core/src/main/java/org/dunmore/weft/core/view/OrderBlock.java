package org.dunmore.weft.core.view;

import java.nio.ByteBuffer;
import org.dunmore.weft.core.graph.Room;

/** The keys of consecutive events of the history order. */
final class OrderBlock {
    static final int CAPACITY = 512;
    static final int ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;

    final int[] positions = new int[CAPACITY];
    private final int[] idPrefixes = new int[CAPACITY];
    private final long[] timestamps = new long[CAPACITY];
    int size;

    static OrderBlock decode(byte[] bytes) {
        OrderBlock block = new OrderBlock();
        block.size = bytes.length / ENTRY_BYTES;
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
        for (int index = size - 1; index >= 0; index--) {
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

    void insertKey(int index, OrderKey key) {
        copyEntries(index, this, index + 1);
        positions[index] = key.position();
        idPrefixes[index] = key.idPrefix();
        timestamps[index] = key.timestamp();
        size++;
    }

    /** Moves the entries from {@code startIndex} to a new block. */
    OrderBlock splitAt(int startIndex) {
        OrderBlock successor = new OrderBlock();
        copyEntries(startIndex, successor, 0);
        successor.size = size - startIndex;
        size = startIndex;
        return successor;
    }

    private void copyEntries(int startIndex, OrderBlock target, int targetIndex) {
        System.arraycopy(positions, startIndex, target.positions, targetIndex, size - startIndex);
        System.arraycopy(idPrefixes, startIndex, target.idPrefixes, targetIndex, size - startIndex);
        System.arraycopy(timestamps, startIndex, target.timestamps, targetIndex, size - startIndex);
    }
}
