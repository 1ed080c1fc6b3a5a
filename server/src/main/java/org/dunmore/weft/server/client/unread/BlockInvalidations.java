package org.dunmore.weft.server.client.unread;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** Numbers and stores the changes of one room's {@link MessageBlock}s, so that a count of any age finds those that it lacks. */
final class BlockInvalidations {
    /** Follows the room's number in a key of {@link Table#MESSAGE_BLOCKS}, where a block's row has its index. */
    private static final int KEY_PART = -1;

    /** Stands for the block of a change that can make any event unread. */
    private static final int ALL_BLOCKS = Integer.MAX_VALUE;

    private final KeyValueStore store;
    private final int roomNumber;

    /** The number of each block's last change, in ascending order. */
    private final SequencedMap<Integer, Long> numbersByBlockIndex = new LinkedHashMap<>(0);

    private long lastNumber;

    BlockInvalidations(KeyValueStore store, int roomNumber) {
        this.store = store;
        this.roomNumber = roomNumber;
        List<Map.Entry<Integer, Long>> entries = new ArrayList<>();
        store.scanPrefix(
                Table.MESSAGE_BLOCKS.createKey(roomNumber, KEY_PART),
                (key, value) -> entries.add(Map.entry(Table.getKeyPart(key, 2), ByteReader.getLong(value, 0))));
        entries.sort(Comparator.comparingLong(Map.Entry::getValue));
        for (Map.Entry<Integer, Long> entry : entries) {
            numbersByBlockIndex.put(entry.getKey(), entry.getValue());
            lastNumber = entry.getValue();
        }
    }

    long getLastNumber() {
        return lastNumber;
    }

    /** Returns the number of the last {@link #addReset}, or 0. */
    long getResetNumber() {
        return numbersByBlockIndex.getOrDefault(ALL_BLOCKS, 0L);
    }

    /** Records that events of a block may no longer count. */
    void addBlock(int blockIndex) {
        numbersByBlockIndex.putLast(blockIndex, ++lastNumber);
        store.put(
                Table.MESSAGE_BLOCKS.createKey(roomNumber, KEY_PART, blockIndex),
                new ByteWriter().writeLong(lastNumber).toByteArray());
    }

    /** Records that events may have become unread. */
    void addReset() {
        addBlock(ALL_BLOCKS);
    }

    /** Passes the index of each block whose last change has a greater number than {@code seenNumber} to {@code visitor}. */
    void forEachChangedBlock(long seenNumber, IntConsumer visitor) {
        for (Map.Entry<Integer, Long> entry : numbersByBlockIndex.reversed().entrySet()) {
            if (entry.getValue() <= seenNumber) {
                return;
            }
            if (entry.getKey() != ALL_BLOCKS) {
                visitor.accept(entry.getKey());
            }
        }
    }
}
