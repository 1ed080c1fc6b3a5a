package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/**
 * A linear run of one origin's chain. An event extends the branch whose head is its {@code previous}, and otherwise
 * starts a new branch. The division depends on arrival order, so branch indexes never leave this server.
 *
 * <p>An instance is a view of a record in pages, because hostile members can add any number of branches. Views of the same
 * branch are equal.
 */
public final class Branch {
    static final int NONE = -1;

    // The offsets of a record's fields, in the stored order.
    private static final int ORIGIN_INDEX = 0;
    private static final int PARENT_INDEX = 1;
    private static final int FIRST_SEQUENCE = 2;
    private static final int FIRST_POSITION = 3;
    private static final int HEAD_SEQUENCE = 4;
    private static final int HEAD_POSITION = 5;
    private static final int HEAD_ID = 6;
    private static final int CITING_INDEX = HEAD_ID + EventId.BYTES / Integer.BYTES;
    private static final int CITING_SEQUENCE = CITING_INDEX + 1;
    private static final int RECORD_LENGTH = CITING_SEQUENCE + 1;

    final int index;
    final Origin origin;

    private final PagedIntArray records;

    Branch(PagedIntArray records, int index, Origin origin) {
        this.records = records;
        this.index = index;
        this.origin = origin;
    }

    static int countRecords(PagedIntArray records) {
        return (int) (records.getSize() / RECORD_LENGTH);
    }

    static int getOriginIndex(PagedIntArray records, int index) {
        return records.getInt((long) index * RECORD_LENGTH + ORIGIN_INDEX);
    }

    /** Appends the record that {@link #encode} returned. */
    static void readRecord(PagedIntArray records, ByteReader reader) {
        for (int field = 0; field < RECORD_LENGTH; field++) {
            records.addInt(reader.readInt());
        }
    }

    /** Appends the record of a branch that is about to get its first event. */
    static Branch createRecord(
            PagedIntArray records, Origin origin, int parentIndex, int firstSequence, int firstPosition) {
        Branch branch = new Branch(records, countRecords(records), origin);
        records.ensureSize(records.getSize() + RECORD_LENGTH);
        branch.setField(ORIGIN_INDEX, origin.index);
        branch.setField(PARENT_INDEX, parentIndex);
        branch.setField(FIRST_SEQUENCE, firstSequence);
        branch.setField(FIRST_POSITION, firstPosition);
        branch.setField(HEAD_POSITION, firstPosition);
        branch.setField(CITING_INDEX, NONE);
        return branch;
    }

    byte[] encode() {
        return encodeFields(0, RECORD_LENGTH);
    }

    public int getIndex() {
        return index;
    }

    public Origin getOrigin() {
        return origin;
    }

    /** Returns the branch that holds the {@code previous} of this branch's first event. */
    int getParentIndex() {
        return getField(PARENT_INDEX);
    }

    int getFirstSequence() {
        return getField(FIRST_SEQUENCE);
    }

    int getFirstPosition() {
        return getField(FIRST_POSITION);
    }

    public int getHeadSequence() {
        return getField(HEAD_SEQUENCE);
    }

    public int getHeadPosition() {
        return getField(HEAD_POSITION);
    }

    public EventId getHeadId() {
        return EventId.read(new ByteReader(encodeFields(HEAD_ID, CITING_INDEX)));
    }

    /** Returns the branch of the first event that cited the head, or {@link #NONE} while the head is a tip. */
    int getCitingIndex() {
        return getField(CITING_INDEX);
    }

    int getCitingSequence() {
        return getField(CITING_SEQUENCE);
    }

    public boolean isTip() {
        return getCitingIndex() == NONE;
    }

    void moveHead(int sequence, int position) {
        setField(HEAD_SEQUENCE, sequence);
        setField(HEAD_POSITION, position);
    }

    /** Names the head, and makes it a tip. */
    void publishHead(EventId id) {
        ByteReader reader = new ByteReader(id.toBytes());
        for (int field = HEAD_ID; field < CITING_INDEX; field++) {
            setField(field, reader.readInt());
        }
        setField(CITING_INDEX, NONE);
    }

    void markCited(Branch citing, int sequence) {
        setField(CITING_INDEX, citing.index);
        setField(CITING_SEQUENCE, sequence);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Branch branch && index == branch.index && origin.equals(branch.origin);
    }

    @Override
    public int hashCode() {
        return index;
    }

    private byte[] encodeFields(int startField, int endField) {
        byte[] bytes = new byte[Integer.BYTES * (endField - startField)];
        for (int field = startField; field < endField; field++) {
            ByteWriter.putInt(bytes, Integer.BYTES * (field - startField), getField(field));
        }
        return bytes;
    }

    private int getField(int field) {
        return records.getInt((long) index * RECORD_LENGTH + field);
    }

    private void setField(int field, int value) {
        records.setInt((long) index * RECORD_LENGTH + field, value);
    }
}
