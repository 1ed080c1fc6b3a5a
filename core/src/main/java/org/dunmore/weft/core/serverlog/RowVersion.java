package org.dunmore.weft.core.serverlog;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * The version vector of one row. A writer is one run of the server, because any start may be from an old disk.
 *
 * @param writes the last write of each of the latest {@link #MAX_WRITER_COUNT} writers, newest first
 * @param importRank orders the imports, which gave versions to rows that had no record. A write inherits it
 * @param importDigest the hash of the imported value from which this version descends, or 0 if there is none
 */
public record RowVersion(List<RowWrite> writes, int importRank, long importDigest) {
    static final int MAX_WRITER_COUNT = 16;

    /** The version of an absent row, or of one whose record was damaged. Any other version replaces it. */
    static final RowVersion SALVAGED = new RowVersion(List.of(), 0, 0);

    /** The version of a row from a backup, or from replaced data, that preceded the log. */
    static final RowVersion RESTORED = new RowVersion(List.of(), 1, 0);

    /** The version of a row that an intact store held when its table became replicated. */
    static final RowVersion UPGRADED = new RowVersion(List.of(), 2, 0);

    public static RowVersion read(ByteReader reader) {
        List<RowWrite> writes =
                reader.readList(MAX_WRITER_COUNT, "writer count", in -> new RowWrite(in.readLong(), in.readVarlong()));
        int importRank = reader.readVarint();
        return new RowVersion(writes, importRank, importRank == 0 ? 0 : reader.readLong());
    }

    ByteWriter write(ByteWriter writer) {
        writer.writeList(writes, (write, out) -> out.writeLong(write.writerId()).writeVarint(write.counter()))
                .writeVarint(importRank);
        return importRank == 0 ? writer : writer.writeLong(importDigest);
    }

    boolean isImported() {
        return writes.isEmpty();
    }

    /** Returns whether this version and {@code other} descend from imports of different values. */
    boolean hasOtherImport(RowVersion other) {
        return importRank > 0 && other.importRank > 0 && importDigest != other.importDigest;
    }

    /** Returns the length of the longest sequence of writes that led to this version. */
    long getDepth() {
        return isImported() ? 0 : writes.getFirst().counter();
    }

    /** Returns whether this version replaces {@code other}. Two different versions are concurrent if neither does. */
    boolean isAfter(RowVersion other) {
        if (other.isImported()) {
            return importRank > other.importRank
                    || (!isImported() && importRank == other.importRank && !hasOtherImport(other));
        }
        RowWrite last = other.writes.getFirst();
        boolean truncated =
                writes.size() == MAX_WRITER_COUNT && writes.getLast().counter() > last.counter();
        return getDepth() > last.counter() && (truncated || containsWrite(last));
    }

    /** Returns whether this version is known to descend from {@code earlier}. */
    boolean containsWrite(RowWrite earlier) {
        return writes.stream()
                .anyMatch(write -> write.writerId() == earlier.writerId() && write.counter() >= earlier.counter());
    }

    /** Returns whether this version is known to have every write of {@code other}. */
    boolean containsVersion(RowVersion other) {
        return other.isImported() ? equals(other) || isAfter(other) : containsWrite(other.writes.getFirst());
    }

    /** Returns the version of a write by {@code writerId} that replaces this version and {@code other}. */
    RowVersion createSuccessor(RowVersion other, long writerId) {
        return createUnion(other, List.of(new RowWrite(writerId, Math.max(getDepth(), other.getDepth()) + 1)));
    }

    /** Returns the writes of this version and {@code other}. No row has that version if the two are concurrent. */
    RowVersion createUnion(RowVersion other) {
        return createUnion(other, List.of());
    }

    private RowVersion createUnion(RowVersion other, List<RowWrite> newWrites) {
        Set<Long> writerIds = new HashSet<>();
        return new RowVersion(
                Stream.of(newWrites, writes, other.writes)
                        .flatMap(List::stream)
                        .sorted(Comparator.comparingLong(RowWrite::counter).reversed())
                        .filter(write -> writerIds.add(write.writerId()))
                        .limit(MAX_WRITER_COUNT)
                        .toList(),
                importRank == other.importRank && hasOtherImport(other)
                        ? importRank + 1
                        : Math.max(importRank, other.importRank),
                importRank >= other.importRank ? importDigest : other.importDigest);
    }
}
