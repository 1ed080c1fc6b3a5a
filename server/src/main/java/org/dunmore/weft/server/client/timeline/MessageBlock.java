package org.dunmore.weft.server.client.timeline;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/** What unread counts and windows need of {@link #CAPACITY} consecutive events. All keys are offsets in the block. */
final class MessageBlock {
    static final int CAPACITY = 1024;
    static final int KEEPS_UNREAD_FLAG = 1 << 30;

    private static final int OVERHEAD_BYTES = 512;
    private static final int ENTRY_BYTES = 16;

    /** Identifies the seals under which the events were read. */
    final long sealHash;

    /** The messages that are shown with their content. */
    final BitSet messages = new BitSet(0);

    /** For each reply in a thread, the position of the thread's root. */
    final Int2IntMap threadRoots = new Int2IntOpenHashMap(0);

    /**
     * For each message of a local user, redacted or not, the index of the sender's state key, plus {@link
     * #KEEPS_UNREAD_FLAG} if the message marks nothing as read.
     */
    final Int2IntMap localSenders = new Int2IntOpenHashMap(0);

    /** For each redaction, in effect or not, the position of its target. */
    final Int2IntMap redactionTargets = new Int2IntOpenHashMap(0);

    /** The number of events that have been read. */
    int length;

    MessageBlock(long sealHash) {
        this.sealHash = sealHash;
    }

    static MessageBlock decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        MessageBlock block = new MessageBlock(reader.readLong());
        block.length = CAPACITY;
        block.messages.or(BitSet.valueOf(reader.readSizedBytes(CAPACITY / Byte.SIZE, "messages")));
        for (Int2IntMap map : block.listMaps()) {
            for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
                map.put(reader.readVarint(), reader.readVarint());
            }
        }
        return block;
    }

    /** Encodes a full block. */
    byte[] encode() {
        ByteWriter writer = new ByteWriter().writeLong(sealHash).writeSizedBytes(messages.toByteArray());
        for (Int2IntMap map : listMaps()) {
            writer.writeList(
                    map.int2IntEntrySet(),
                    (entry, _) -> writer.writeVarint(entry.getIntKey()).writeVarint(entry.getIntValue()));
        }
        return writer.toByteArray();
    }

    int estimateRetainedBytes() {
        return OVERHEAD_BYTES + ENTRY_BYTES * (threadRoots.size() + localSenders.size() + redactionTargets.size());
    }

    private List<Int2IntMap> listMaps() {
        return List.of(threadRoots, localSenders, redactionTargets);
    }
}
