package org.dunmore.weft.federation.link;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/** The outbound streams of one connection that have work. Live streams take turns, and bulk streams wait by priority. */
final class StreamQueue {
    private record Entry(int priority, long order, OutboundWork stream) {}

    private static final Comparator<Entry> ORDER =
            Comparator.comparingInt(Entry::priority).thenComparingLong(Entry::order);

    private final SequencedSet<OutboundWork> liveStreams = new LinkedHashSet<>();
    private final NavigableSet<Entry> bulkEntries = new TreeSet<>(ORDER);
    private final Map<OutboundWork, Entry> entriesByStream = new HashMap<>();
    private long entryCount;
    private long backlogBytes;

    /** Adds {@code stream}, or changes its priority. A live stream keeps its turn. */
    void putStream(OutboundWork stream, int priority) {
        if (priority == OutboundWork.LIVE) {
            removeBulkStream(stream);
            liveStreams.add(stream);
            return;
        }
        removeStream(stream);
        Entry entry = new Entry(priority, entryCount++, stream);
        bulkEntries.add(entry);
        entriesByStream.put(stream, entry);
        backlogBytes += OutboundWork.getRemainingBytes(priority);
    }

    void removeStream(OutboundWork stream) {
        if (!liveStreams.remove(stream)) {
            removeBulkStream(stream);
        }
    }

    void clear() {
        liveStreams.clear();
        bulkEntries.clear();
        entriesByStream.clear();
        backlogBytes = 0;
    }

    boolean hasLiveStream() {
        return !liveStreams.isEmpty();
    }

    boolean hasBulkStream() {
        return !bulkEntries.isEmpty();
    }

    boolean containsBulkStream(OutboundWork stream) {
        return entriesByStream.containsKey(stream);
    }

    OutboundWork getFirstLiveStream() {
        return liveStreams.getFirst();
    }

    OutboundWork getFirstBulkStream() {
        return bulkEntries.getFirst().stream;
    }

    /** Returns the priority of the first bulk stream, or 0 if there is none. */
    int getBulkPriority() {
        return hasBulkStream() ? bulkEntries.getFirst().priority : 0;
    }

    int getBacklogBytes() {
        return (int) Math.min(backlogBytes, Integer.MAX_VALUE);
    }

    private void removeBulkStream(OutboundWork stream) {
        Entry entry = entriesByStream.remove(stream);
        if (entry != null) {
            bulkEntries.remove(entry);
            backlogBytes -= OutboundWork.getRemainingBytes(entry.priority);
        }
    }
}
