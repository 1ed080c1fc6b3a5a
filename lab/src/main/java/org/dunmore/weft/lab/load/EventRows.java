package org.dunmore.weft.lab.load;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.EventId;

/**
 * The entries of an {@link EventTable}, in pages of primitive words. As objects, millions of them cost the collector more
 * than reading them did. One thread at a time may append; any thread may read the rows below {@link #getCount}.
 */
final class EventRows {
    static final int NONE = -1;

    private static final int PAGE_ROWS = 1 << 14;

    // The words of a row. The event ID takes the first four.
    private static final int FINGERPRINT = 4;
    private static final int UNSIGNED_OFFSET = 5;
    private static final int SUCCESSOR = 6;
    private static final int FIRST_INDEX = 7;
    private static final int ORIGIN = 8;
    private static final int SCHEDULED_MICROS = 9;
    private static final int ROW_WORDS = 10;

    private final long[][] pages = new long[Integer.MAX_VALUE / PAGE_ROWS + 1][];
    private volatile int count;

    int getCount() {
        return count;
    }

    /** The index of {@code entry} must be {@link #getCount}. */
    void appendRow(EventTable.Entry entry, long fingerprint, int unsignedOffset) {
        int index = entry.index();
        if (index % PAGE_ROWS == 0) {
            pages[index / PAGE_ROWS] = new long[PAGE_ROWS * ROW_WORDS];
        }
        byte[] id = entry.id().toBytes();
        for (int word = 0; word < FINGERPRINT; word++) {
            setWord(index, word, ByteReader.getLong(id, word * Long.BYTES));
        }
        setWord(index, FINGERPRINT, fingerprint);
        setWord(index, UNSIGNED_OFFSET, unsignedOffset);
        setWord(index, SUCCESSOR, NONE);
        setWord(index, FIRST_INDEX, entry.firstIndex());
        setWord(index, ORIGIN, entry.origin());
        setWord(index, SCHEDULED_MICROS, entry.scheduledMicros());
        count = index + 1;
    }

    EventTable.Entry getEntry(int index) {
        return new EventTable.Entry(
                index,
                (int) getWord(index, FIRST_INDEX),
                new EventId(getWord(index, 0), getWord(index, 1), getWord(index, 2), getWord(index, 3)),
                (int) getWord(index, ORIGIN),
                getWord(index, SCHEDULED_MICROS));
    }

    long getFingerprint(int index) {
        return getWord(index, FINGERPRINT);
    }

    int getUnsignedOffset(int index) {
        return (int) getWord(index, UNSIGNED_OFFSET);
    }

    /** Returns the row that last followed this one in a response, or {@link #NONE}. Threads race on it. */
    int getSuccessor(int index) {
        return (int) getWord(index, SUCCESSOR);
    }

    void setSuccessor(int index, int successorIndex) {
        setWord(index, SUCCESSOR, successorIndex);
    }

    private long getWord(int index, int word) {
        return pages[index / PAGE_ROWS][index % PAGE_ROWS * ROW_WORDS + word];
    }

    private void setWord(int index, int word, long value) {
        pages[index / PAGE_ROWS][index % PAGE_ROWS * ROW_WORDS + word] = value;
    }
}
