package org.dunmore.weft.federation.link;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The outbound streams of one connection that have work. Live streams take turns, and bulk streams wait by priority. */
final class StreamQueue {
    private record Entry(Priority priority, long order, OutboundWork stream) {}

    private static final Comparator<Entry> ORDER =
            Comparator.comparing(Entry::priority).thenComparingLong(Entry::order);

    private final SequencedSet<OutboundWork> liveStreams = new LinkedHashSet<>();
    private final NavigableSet<Entry> bulkEntries = new TreeSet<>(ORDER);
    private final Map<OutboundWork, Entry> entriesByStream = new HashMap<>();
    private final UrgentShare urgentShare = new UrgentShare();
    private long entryCount;
    private long backlogBytes;

    /** Adds {@code stream}, or changes its priority. A live stream keeps its turn. */
    void putStream(OutboundWork stream, Priority priority) {
        if (priority.isLive()) {
            removeBulkStream(stream);
            liveStreams.add(stream);
            return;
        }
        removeStream(stream);
        Entry entry = new Entry(priority, entryCount++, stream);
        bulkEntries.add(entry);
        entriesByStream.put(stream, entry);
        backlogBytes += priority.remainingBytes();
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

    /** Returns the first bulk stream, or the first gap that is not urgent if the urgent ones have had their share. */
    OutboundWork getNextBulkStream() {
        Entry ordinary = urgentShare.isUrgentTurn() ? null : findFirstOrdinaryGap();
        return (ordinary != null ? ordinary : bulkEntries.getFirst()).stream;
    }

    /** Returns the priority of {@code stream}, which is a bulk stream of this queue. */
    Priority getPriority(OutboundWork stream) {
        return requireNonNull(entriesByStream.get(stream)).priority;
    }

    /** Returns the priority of the first bulk stream, or {@link Priority#LIVE} if there is none. */
    Priority getBulkPriority() {
        return hasBulkStream() ? bulkEntries.getFirst().priority : Priority.LIVE;
    }

    /** Records that a stream has sent {@code byteCount} bulk bytes at {@code priority}. */
    void recordSentBytes(Priority priority, int byteCount) {
        urgentShare.recordBytes(priority, byteCount, findFirstOrdinaryGap() != null);
    }

    private @Nullable Entry findFirstOrdinaryGap() {
        for (Entry entry : bulkEntries) {
            if (!entry.priority.isUrgent()) {
                return entry.priority.isOrdinaryGap() ? entry : null;
            }
        }
        return null;
    }

    int getBacklogBytes() {
        return (int) Math.min(backlogBytes, Integer.MAX_VALUE);
    }

    private void removeBulkStream(OutboundWork stream) {
        Entry entry = entriesByStream.remove(stream);
        if (entry != null) {
            bulkEntries.remove(entry);
            backlogBytes -= entry.priority.remainingBytes();
        }
    }
}
