package org.dunmore.weft.core.view;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;

/** What the heap keeps of an {@link OrderBlock}: enough to skip it without reading it. */
final class BlockSummary {
    static final int NO_BLOCK = -1;

    private static final OrderKey MIN_KEY = new OrderKey(Long.MIN_VALUE, 0, 0);

    final int id;
    int nextId = NO_BLOCK;

    /** The number of blocks before this one in the order. It is not stored. */
    int rank;

    int minPosition = Integer.MAX_VALUE;
    int maxPosition = -1;
    OrderKey maxKey = MIN_KEY;

    BlockSummary(int id) {
        this.id = id;
    }

    static BlockSummary decode(int id, byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        BlockSummary summary = new BlockSummary(id);
        summary.nextId = reader.readInt();
        summary.minPosition = reader.readInt();
        summary.maxPosition = reader.readInt();
        summary.maxKey = new OrderKey(reader.readLong(), reader.readInt(), reader.readInt());
        return summary;
    }

    byte[] encode() {
        ByteWriter writer =
                new ByteWriter().writeInt(nextId).writeInt(minPosition).writeInt(maxPosition);
        return writer.writeLong(maxKey.timestamp())
                .writeInt(maxKey.idPrefix())
                .writeInt(maxKey.position())
                .toByteArray();
    }

    void addKey(OrderKey key, Room room) {
        minPosition = Math.min(minPosition, key.position());
        maxPosition = Math.max(maxPosition, key.position());
        if (maxKey.isLessThan(key, room)) {
            maxKey = key;
        }
    }

    void recomputeBounds(OrderBlock block, Room room) {
        minPosition = Integer.MAX_VALUE;
        maxPosition = -1;
        maxKey = MIN_KEY;
        for (int index = 0; index < block.size; index++) {
            addKey(block.getKey(index), room);
        }
    }
}
