package org.dunmore.weft.server.client.unread;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What unread counts and windows need of {@link #CAPACITY} consecutive events. All keys are offsets in the block. */
public final class MessageBlock {
    public static final int CAPACITY = 1024;
    static final int KEEPS_UNREAD_FLAG = 1 << 30;
    static final int ALL_USERS = 1 << 30;
    static final int HIGHLIGHT_FLAG = 1 << 29;

    /** Part of the stored hash, so that a block of other counting rules is built again. Data format 6 had 0, and format 7 had 1. */
    private static final long RULES_VERSION = 2;

    private static final int OVERHEAD_BYTES = 512;
    private static final int ENTRY_BYTES = 16;

    /** Identifies the seals under which the events were read. */
    final long sealHash;

    /** The events that count for every user but their sender. */
    final BitSet messages = new BitSet(0);

    /** The {@link #messages} that notify nobody. */
    final BitSet notices = new BitSet(0);

    /**
     * Pairs of the offset of an event and a local user whom it notifies: the index of the state key or {@link #ALL_USERS},
     * plus {@link #HIGHLIGHT_FLAG} for a highlight.
     */
    final IntList mentions = new IntArrayList(0);

    /** For each reply in a thread, the position of the thread's root. */
    final Int2IntMap threadRoots = new Int2IntOpenHashMap(0);

    /**
     * For each message or counted event of a local user, redacted or not, the index of the sender's state key, plus {@link
     * #KEEPS_UNREAD_FLAG} if it marks nothing as read.
     */
    final Int2IntMap localSenders = new Int2IntOpenHashMap(0);

    /** For each redaction, in effect or not, the position of its target. */
    public final Int2IntMap redactionTargets = new Int2IntOpenHashMap(0);

    /** The number of events that have been read. */
    int length;

    MessageBlock(long sealHash) {
        this.sealHash = sealHash;
    }

    /** Returns null for a block that was built under other seals or rules. */
    static @Nullable MessageBlock decode(byte[] bytes, long sealHash) {
        ByteReader reader = new ByteReader(bytes);
        if (reader.readLong() != sealHash + RULES_VERSION) {
            return null;
        }
        MessageBlock block = new MessageBlock(sealHash);
        block.length = CAPACITY;
        block.messages.or(BitSet.valueOf(reader.readSizedBytes(CAPACITY / Byte.SIZE, "messages")));
        for (Int2IntMap map : block.listMaps()) {
            for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
                map.put(reader.readVarint(), reader.readVarint());
            }
        }

        block.notices.or(BitSet.valueOf(reader.readSizedBytes(CAPACITY / Byte.SIZE, "notices")));
        while (reader.getRemaining() > 0) {
            block.mentions.add(reader.readVarint());
        }
        return block;
    }

    /** Returns the offsets of the {@link #mentions} of the user with {@code userIndex} that have all {@code requiredFlags}. */
    BitSet findMentions(int userIndex, int requiredFlags) {
        BitSet offsets = new BitSet(0);
        for (int index = 0; index < mentions.size(); index += 2) {
            int mention = mentions.getInt(index + 1);
            int mentionedIndex = mention & ~HIGHLIGHT_FLAG;
            if ((mention & requiredFlags) == requiredFlags
                    && (mentionedIndex == userIndex || mentionedIndex == ALL_USERS)) {
                offsets.set(mentions.getInt(index));
            }
        }
        return offsets;
    }

    /** Returns the last offset below {@code endOffset} whose {@link #localSenders} value is {@code userIndex}, or else {@code startOffset}. */
    int findLastOwnOffset(int userIndex, int startOffset, int endOffset) {
        for (int offset = endOffset - 1; offset > startOffset; offset--) {
            if (localSenders.getOrDefault(offset, -1) == userIndex) {
                return offset;
            }
        }
        return startOffset;
    }

    /** Encodes a full block. */
    byte[] encode() {
        ByteWriter writer =
                new ByteWriter().writeLong(sealHash + RULES_VERSION).writeSizedBytes(messages.toByteArray());
        for (Int2IntMap map : listMaps()) {
            writer.writeList(
                    map.int2IntEntrySet(),
                    (entry, _) -> writer.writeVarint(entry.getIntKey()).writeVarint(entry.getIntValue()));
        }
        writer.writeSizedBytes(notices.toByteArray());
        mentions.intStream().forEach(writer::writeVarint);
        return writer.toByteArray();
    }

    int estimateRetainedBytes() {
        return OVERHEAD_BYTES
                + ENTRY_BYTES * (threadRoots.size() + localSenders.size() + redactionTargets.size())
                + 2 * Integer.BYTES * mentions.size();
    }

    private List<Int2IntMap> listMaps() {
        return List.of(threadRoots, localSenders, redactionTargets);
    }
}
