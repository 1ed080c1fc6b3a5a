package org.dunmore.weft.server.client.unread;

import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntComparators;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The unread events in the threads of a range of the log. It is immutable, so that users can share it.
 *
 * @param listed the threads with the latest roots, the latest first. Such a thread of two ranges is also listed in each
 *     that has it, so sums are exact
 */
record ThreadCounts(Counts total, List<Entry> listed) {
    static final int MAX_LISTED_THREADS = 100;
    static final ThreadCounts ZERO = new ThreadCounts(Counts.ZERO, List.of());

    record Entry(int threadRoot, Counts counts) {}

    /** {@code threadRoots} has the root for each of {@code offsets}. */
    static ThreadCounts countOffsets(Counts.Offsets offsets, int[] threadRoots) {
        Int2ObjectSortedMap<Counts> countsByRoot = new Int2ObjectRBTreeMap<>(IntComparators.OPPOSITE_COMPARATOR);
        offsets.computeUnion().stream()
                .forEach(offset ->
                        countsByRoot.merge(threadRoots[offset], offsets.countOffset(offset), Counts::addCounts));
        return new ThreadCounts(
                offsets.countOffsets(),
                countsByRoot.int2ObjectEntrySet().stream()
                        .limit(MAX_LISTED_THREADS)
                        .map(entry -> new Entry(entry.getIntKey(), entry.getValue()))
                        .toList());
    }

    static ThreadCounts read(ByteReader reader) {
        Counts total = Counts.read(reader);
        return new ThreadCounts(
                total,
                reader.readList(
                        MAX_LISTED_THREADS, "threads", _ -> new Entry(reader.readVarint(), Counts.read(reader))));
    }

    void write(ByteWriter writer) {
        total.write(writer);
        writer.writeList(listed, (entry, _) -> entry.counts.write(writer.writeVarint(entry.threadRoot)));
    }

    ThreadCounts addCounts(ThreadCounts other) {
        if (total.isZero() || other.total.isZero()) {
            return total.isZero() ? other : this;
        }
        return new ThreadCounts(total.addCounts(other.total), mergeLists(listed, other.listed));
    }

    /** Returns an estimate for the rest of a range of which {@code part} has been counted again. */
    ThreadCounts subtractPart(ThreadCounts part) {
        return total.isZero() ? ZERO : new ThreadCounts(total.subtractCounts(part.total), List.of());
    }

    boolean mayHaveThread(int threadRoot) {
        return (isTruncated() && threadRoot < listed.getLast().threadRoot) || findEntry(threadRoot) != null;
    }

    /** Returns null if that needs a count of the range, because another thread could enter the list. */
    @Nullable
    ThreadCounts removeThread(int threadRoot) {
        Entry removed = isTruncated() ? null : findEntry(threadRoot);
        return removed == null
                ? null
                : new ThreadCounts(
                        total.subtractCounts(removed.counts),
                        listed.stream()
                                .filter(entry -> entry.threadRoot != threadRoot)
                                .toList());
    }

    private boolean isTruncated() {
        return listed.size() == MAX_LISTED_THREADS;
    }

    private @Nullable Entry findEntry(int threadRoot) {
        return listed.stream()
                .filter(entry -> entry.threadRoot == threadRoot)
                .findFirst()
                .orElse(null);
    }

    private static List<Entry> mergeLists(List<Entry> earlier, List<Entry> later) {
        if (earlier.isEmpty()
                || (later.size() == MAX_LISTED_THREADS && later.getLast().threadRoot > earlier.getFirst().threadRoot)) {
            return later;
        }
        List<Entry> merged = new ArrayList<>(Math.min(MAX_LISTED_THREADS, earlier.size() + later.size()));
        int earlierIndex = 0;
        int laterIndex = 0;
        while (merged.size() < MAX_LISTED_THREADS && (earlierIndex < earlier.size() || laterIndex < later.size())) {
            int earlierRoot = earlierIndex < earlier.size() ? earlier.get(earlierIndex).threadRoot : -1;
            int laterRoot = laterIndex < later.size() ? later.get(laterIndex).threadRoot : -1;
            if (earlierRoot == laterRoot) {
                merged.add(new Entry(
                        earlierRoot, earlier.get(earlierIndex++).counts.addCounts(later.get(laterIndex++).counts)));
            } else {
                merged.add(earlierRoot > laterRoot ? earlier.get(earlierIndex++) : later.get(laterIndex++));
            }
        }
        return merged;
    }
}
