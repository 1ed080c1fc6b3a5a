package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/** Consecutive positions of a room's log, with the run of each branch in them. An {@link EventSet} needs no more. */
public final class LogRange {
    /** The values of one run: the branch's index, its first sequence and its last sequence. */
    private static final int RUN_LENGTH = 3;

    private final int startPosition;
    private final int endPosition;
    private final int[] runs;

    /** Collects consecutive rows. */
    static final class Builder {
        private final Int2IntOpenHashMap offsetsByBranch = new Int2IntOpenHashMap(2);
        private final IntArrayList runs = new IntArrayList(RUN_LENGTH);
        private final int startPosition;
        private int rowCount;

        Builder(int startPosition) {
            this.startPosition = startPosition;
        }

        void addRow(int branchIndex, int sequence) {
            int offset = offsetsByBranch.getOrDefault(branchIndex, runs.size());
            if (offset == runs.size()) {
                offsetsByBranch.put(branchIndex, offset);
                runs.add(branchIndex);
                runs.add(sequence);
                runs.add(0);
            }
            runs.set(offset + 2, sequence);
            rowCount++;
        }

        LogRange build() {
            return new LogRange(startPosition, startPosition + rowCount, runs.toIntArray());
        }
    }

    private LogRange(int startPosition, int endPosition, int[] runs) {
        this.startPosition = startPosition;
        this.endPosition = endPosition;
        this.runs = runs;
    }

    /** Reads the rows from {@code startPosition} up to but excluding {@code endPosition}. */
    public static LogRange scanRows(Room room, int startPosition, int endPosition) {
        Builder builder = new Builder(startPosition);
        for (int position = startPosition; position < endPosition; position++) {
            StoredEvent event = room.getEvent(position);
            builder.addRow(event.getBranchIndex(), event.getSequence());
        }
        return builder.build();
    }

    public static LogRange read(ByteReader reader) {
        int startPosition = reader.readVarint();
        int endPosition = reader.readVarint();
        int[] runs = new int[reader.readVarint()];
        Arrays.setAll(runs, _ -> reader.readVarint());
        return new LogRange(startPosition, endPosition, runs);
    }

    public void write(ByteWriter writer) {
        writer.writeVarint(startPosition).writeVarint(endPosition).writeVarint(runs.length);
        for (int value : runs) {
            writer.writeVarint(value);
        }
    }

    public int getStartPosition() {
        return startPosition;
    }

    public int getEndPosition() {
        return endPosition;
    }

    public int getEventCount() {
        return endPosition - startPosition;
    }

    public boolean containsPosition(int position) {
        return position >= startPosition && position < endPosition;
    }

    public int getRetainedBytes() {
        return 40 + Integer.BYTES * runs.length;
    }

    public boolean intersects(EventSet events) {
        for (int offset = 0; offset < runs.length; offset += RUN_LENGTH) {
            if (events.getMaxSequence(runs[offset]) >= runs[offset + 1]) {
                return true;
            }
        }
        return false;
    }

    public boolean isSubsetOf(EventSet events) {
        for (int offset = 0; offset < runs.length; offset += RUN_LENGTH) {
            if (events.getMaxSequence(runs[offset]) < runs[offset + 2]) {
                return false;
            }
        }
        return true;
    }

    /** Adds these events and the earlier events of their chains to {@code events}. */
    public void addTo(EventSet events) {
        for (int offset = 0; offset < runs.length; offset += RUN_LENGTH) {
            events.addPrefix(runs[offset], runs[offset + 2]);
        }
    }
}
