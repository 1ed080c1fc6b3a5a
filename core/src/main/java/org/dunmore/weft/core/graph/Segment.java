package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNullElse;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.jspecify.annotations.Nullable;

/** Up to {@link #ROW_COUNT} consecutive rows, each after its varint length, as they are stored. */
final class Segment {
    static final int ROW_COUNT = 256;

    private static final int MIN_ROW_CAPACITY = 16;

    final ByteWriter data;
    int[] rowOffsets;
    int rowCount;

    /** Whether a {@link StoredEvent} may refer to {@link #data}. */
    boolean shared;

    private final int startOffset;

    Segment(int initialCapacity) {
        startOffset = 0;
        rowOffsets = new int[MIN_ROW_CAPACITY];
        data = new ByteWriter(initialCapacity);
    }

    /** Takes ownership of {@code bytes}, which holds rows from {@code startOffset} to its end. */
    private Segment(byte[] bytes, int startOffset) {
        data = ByteWriter.wrap(bytes);
        this.startOffset = startOffset;
        rowOffsets = new int[ROW_COUNT];
        indexRows(startOffset);
    }

    /** Returns the full segment in a {@link Compression} block. It shares {@code value} unless that is compressed. */
    static Segment decode(byte[] value) {
        ByteReader rows = Compression.openBlock(new ByteReader(value), Integer.MAX_VALUE);
        return new Segment(rows.getBuffer(), rows.getOffset());
    }

    /** Removes all rows of a segment that is not {@link #shared}. */
    void clear() {
        data.clear();
        rowCount = 0;
    }

    byte[] copyRow(int rowIndex) {
        int end = rowIndex + 1 < rowCount ? rowOffsets[rowIndex + 1] : data.size();
        return Arrays.copyOfRange(data.getBuffer(), rowOffsets[rowIndex], end);
    }

    /** Returns a segment that has {@code row} at {@code rowIndex}. This one stays valid for its readers. */
    Segment copyWithRow(int rowIndex, ByteWriter row) {
        return copyWithRows(index -> index == rowIndex ? row : null);
    }

    /** Like {@link #copyWithRow}, for each row index for which {@code replacer} does not return null. */
    Segment copyWithRows(IntFunction<@Nullable ByteWriter> replacer) {
        Segment copy = new Segment(data.size());
        ByteReader reader = new ByteReader(data.getBuffer(), startOffset, data.size());
        for (int index = 0; index < rowCount; index++) {
            ByteWriter formerRow = ByteWriter.wrap(reader.readBytes(reader.readVarint()));
            copy.appendRow(requireNonNullElse(replacer.apply(index), formerRow));
        }
        return copy;
    }

    boolean hasSameRows(Segment other) {
        return Arrays.equals(
                data.getBuffer(),
                startOffset,
                data.size(),
                other.data.getBuffer(),
                other.startOffset,
                other.data.size());
    }

    void appendRow(ByteWriter row) {
        data.writeVarint(row.size());
        addOffset(data.size());
        data.writeBytes(row.getBuffer(), 0, row.size());
    }

    /** Appends rows that already carry their lengths. */
    void appendRows(byte[] rows) {
        int start = data.size();
        data.writeBytes(rows);
        indexRows(start);
    }

    private void indexRows(int start) {
        ByteReader reader = new ByteReader(data.getBuffer(), start, data.size());
        while (reader.getRemaining() > 0) {
            addOffset(reader.skip(reader.readVarint()));
        }
    }

    private void addOffset(int offset) {
        if (rowCount == rowOffsets.length) {
            rowOffsets = Arrays.copyOf(rowOffsets, Math.min(2 * rowCount, ROW_COUNT));
        }
        rowOffsets[rowCount++] = offset;
    }

    int getRetainedBytes() {
        return data.getBuffer().length + rowOffsets.length * Integer.BYTES;
    }
}
