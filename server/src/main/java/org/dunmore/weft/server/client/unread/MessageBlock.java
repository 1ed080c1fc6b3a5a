package org.dunmore.weft.server.client.unread;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.jspecify.annotations.Nullable;

/** What unread counts and windows need of {@link #CAPACITY} consecutive events. All keys are offsets in the block. */
public final class MessageBlock {
    public static final int CAPACITY = 1024;
    static final int KEEPS_UNREAD_FLAG = 1 << 30;
    static final int ALL_USERS = 1 << 30;
    static final int HIGHLIGHT_FLAG = 1 << 29;

    /** Is stored with blocks and counts, so that those of other counting rules are built again. Data format 6 had 0, and format 7 had 1. */
    static final long RULES_VERSION = 2;

    private static final int OVERHEAD_BYTES = 1536;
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

    /** The events in threads. */
    final BitSet threadOffsets = new BitSet(0);

    /** For each redaction, in effect or not, the position of its target. */
    final Int2IntMap redactionTargets = new Int2IntOpenHashMap(0);

    /** The number of events that have been read. */
    int length;

    /** For each of {@link #threadOffsets}, the position of the thread's root. */
    private int[] threadRoots = IntArrays.EMPTY_ARRAY;

    /** The messages and counted events of local users, redacted or not. */
    private final BitSet localOffsets = new BitSet(0);

    /** For each of {@link #localOffsets}, the index of the sender's state key, plus {@link #KEEPS_UNREAD_FLAG} if it marks nothing as read. */
    private int[] localSenders = IntArrays.EMPTY_ARRAY;

    /** The frontiers before the first events. Only rooms that hide history need them, and they are not stored. */
    private final IntList frontiers = new IntArrayList(0);

    /** The last argument and result of {@link #countThreads}, which most users share. */
    private Counts.@Nullable Offsets lastThreadOffsets;

    private ThreadCounts lastThreadCounts = ThreadCounts.ZERO;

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
        block.threadRoots = readValues(reader, block.threadOffsets);
        block.localSenders = readValues(reader, block.localOffsets);
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            block.redactionTargets.put(reader.readVarint(), reader.readVarint());
        }
        block.notices.or(BitSet.valueOf(reader.readSizedBytes(CAPACITY / Byte.SIZE, "notices")));
        while (reader.getRemaining() > 0) {
            block.mentions.add(reader.readVarint());
        }
        return block;
    }

    /** Encodes a full block. */
    byte[] encode() {
        ByteWriter writer =
                new ByteWriter().writeLong(sealHash + RULES_VERSION).writeSizedBytes(messages.toByteArray());
        writeValues(threadOffsets, threadRoots, writer);
        writeValues(localOffsets, localSenders, writer);
        writer.writeList(
                redactionTargets.int2IntEntrySet(),
                (entry, _) -> writer.writeVarint(entry.getIntKey()).writeVarint(entry.getIntValue()));
        writer.writeSizedBytes(notices.toByteArray());
        mentions.intStream().forEach(writer::writeVarint);
        return writer.toByteArray();
    }

    /** Sets the thread of the event that is being added. */
    void addThreadRoot(int rootPosition) {
        threadOffsets.set(length);
        threadRoots = IntArrays.grow(threadRoots, length + 1);
        threadRoots[length] = rootPosition;
    }

    /** Sets the value of {@link #localSenders} for the event that is being added. */
    void addLocalSender(int sender) {
        localOffsets.set(length);
        localSenders = IntArrays.grow(localSenders, length + 1);
        localSenders[length] = sender;
    }

    /** Returns the position of the root of the event's thread, or {@link ReadMarker#MAIN_TIMELINE}. */
    int getThreadRoot(int offset) {
        return threadOffsets.get(offset) ? threadRoots[offset] : ReadMarker.MAIN_TIMELINE;
    }

    int getFrontier(Room room, int blockStart, int offset) {
        while (frontiers.size() <= offset) {
            frontiers.add(room.getEvent(blockStart + frontiers.size()).getFrontierBefore());
        }
        return frontiers.getInt(offset);
    }

    /** Returns whether the event is a message of the user with {@code userIndex} that marks earlier ones as read. */
    boolean isReadingMessage(int offset, int userIndex) {
        return localOffsets.get(offset) && localSenders[offset] == userIndex;
    }

    /** Returns the last offset in the range of an event of the local user with {@code userIndex}, or -1. */
    int findPreviousSentOffset(int userIndex, int startOffset, int endOffset) {
        int[] senders = localSenders;
        for (int offset = Math.min(endOffset, senders.length) - 1; offset >= startOffset; offset--) {
            if ((senders[offset] & ~KEEPS_UNREAD_FLAG) == userIndex && localOffsets.get(offset)) {
                return offset;
            }
        }
        return -1;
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

    /** Returns new sets of what counts for the user with {@code userIndex}. Without {@code includesMessages}, only mentions notify. */
    Counts.Offsets applyPredefinedRules(int userIndex, boolean includesMessages) {
        BitSet notifications = findMentions(userIndex, 0);
        BitSet userNotices = (BitSet) notices.clone();
        userNotices.andNot(notifications);
        if (includesMessages) {
            notifications.or(messages);
            notifications.andNot(userNotices);
        }
        return new Counts.Offsets(notifications, findMentions(userIndex, HIGHLIGHT_FLAG), userNotices);
    }

    /** Clears those of {@code offsets} that are outside threads and in {@code read}, which it modifies. */
    void clearMainOffsets(BitSet offsets, BitSet read) {
        read.andNot(threadOffsets);
        offsets.andNot(read);
    }

    /** Clears those of {@code offsets} that are in a thread and pass {@code isRead}. */
    void clearThreadOffsets(BitSet offsets, IntPredicate isRead) {
        for (int offset = threadOffsets.nextSetBit(0); offset >= 0; offset = threadOffsets.nextSetBit(offset + 1)) {
            if (offsets.get(offset) && isRead.test(offset)) {
                offsets.clear(offset);
            }
        }
    }

    /** Counts those of {@code offsets} that are in threads. */
    ThreadCounts countThreads(Counts.Offsets offsets) {
        if (!threadOffsets.intersects(offsets.notifications()) && !threadOffsets.intersects(offsets.notices())) {
            return ThreadCounts.ZERO;
        }
        Counts.Offsets replies = offsets.copyOffsets().retainOffsets(threadOffsets);
        if (!replies.equals(lastThreadOffsets)) {
            lastThreadOffsets = replies;
            lastThreadCounts = ThreadCounts.countOffsets(replies, threadRoots);
        }
        return lastThreadCounts;
    }

    int estimateRetainedBytes() {
        return OVERHEAD_BYTES
                + ENTRY_BYTES * redactionTargets.size()
                + Integer.BYTES * (threadRoots.length + localSenders.length + length + 2 * mentions.size());
    }

    private static int[] readValues(ByteReader reader, BitSet offsets) {
        int count = reader.readVarint();
        int[] values = count == 0 ? IntArrays.EMPTY_ARRAY : new int[CAPACITY];
        for (int index = 0; index < count; index++) {
            int offset = reader.readVarint();
            offsets.set(offset);
            values[offset] = reader.readVarint();
        }
        return values;
    }

    private static void writeValues(BitSet offsets, int[] values, ByteWriter writer) {
        writer.writeVarint(offsets.cardinality());
        offsets.stream().forEach(offset -> writer.writeVarint(offset).writeVarint(values[offset]));
    }
}
