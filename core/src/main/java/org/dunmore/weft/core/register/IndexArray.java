package org.dunmore.weft.core.register;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.collection.PagedIntArray;

/** A paged array whose changes since the last commit can be written out or undone. */
final class IndexArray {
    private final PagedIntArray values;

    /** Pairs of a committed index and the value that a change replaced there. */
    private final IntArrayList undoLog = new IntArrayList(0);

    private int committedSize;

    IndexArray(PageCache pages) {
        values = new PagedIntArray(pages);
    }

    int getSize() {
        return (int) values.getSize();
    }

    int getInt(int index) {
        return values.getInt(index);
    }

    long getLong(int index) {
        return values.getLong(index);
    }

    void setInt(int index, int value) {
        if (index < committedSize) {
            undoLog.add(index);
            undoLog.add(values.getInt(index));
        }
        values.setInt(index, value);
    }

    void setLong(int index, long value) {
        setInt(index, (int) (value >>> Integer.SIZE));
        setInt(index + 1, (int) value);
    }

    /** Appends {@code count} zeros, and returns the index of the first. */
    int allocateInts(int count) {
        int start = getSize();
        values.ensureSize(Math.addExact(start, count));
        return start;
    }

    /** Removes the elements from {@code size} on, which must be uncommitted. */
    void truncate(int size) {
        values.truncate(size);
    }

    void rollback() {
        for (int i = undoLog.size() - 2; i >= 0; i -= 2) {
            values.setInt(undoLog.getInt(i), undoLog.getInt(i + 1));
        }
        values.truncate(committedSize);
        markCommitted();
    }

    /** Writes the changes for {@link #readChanges}, and makes them permanent. */
    void commitChanges(ByteWriter writer) {
        IntSet changedIndexes = new IntLinkedOpenHashSet();
        for (int i = 0; i < undoLog.size(); i += 2) {
            changedIndexes.add(undoLog.getInt(i));
        }
        writer.writeVarint(changedIndexes.size());
        changedIndexes.forEach(index -> writer.writeVarint(index).writeSignedVarint(getInt(index)));
        writer.writeVarint(getSize() - committedSize);
        for (int index = committedSize; index < getSize(); index++) {
            writer.writeSignedVarint(getInt(index));
        }
        markCommitted();
    }

    void readChanges(ByteReader reader) {
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            values.setInt(reader.readVarint(), (int) reader.readSignedVarlong());
        }
        for (int index = allocateInts(reader.readVarint()); index < getSize(); index++) {
            values.setInt(index, (int) reader.readSignedVarlong());
        }
        markCommitted();
    }

    private void markCommitted() {
        committedSize = getSize();
        undoLog.clear();
        undoLog.trim();
    }
}
