package org.dunmore.weft.lab.load;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/** What one server's observer has received through {@code /sync}. Thread-safe. */
public final class Observer {
    private static final long PROGRESS_INTERVAL_MILLIS = 1000;

    private static final class Timeline {
        final IntArrayList eventIndexes = new IntArrayList();
        final List<Map<String, Object>> gaps = new ArrayList<>();
        final List<long[]> progress = new ArrayList<>();

        /** The events before this offset came from a disk that has been replaced. */
        int currentDiskOffset;

        boolean isContinuous = true;
    }

    private final int server;
    private final EventTable table;
    private final Map<Integer, Timeline> timelines = new TreeMap<>();
    private final BitSet receivedIndexes = new BitSet();

    private final boolean hasPartialView;

    /** The record of the same user's second client, which asks for a partial view. */
    private @Nullable Observer partialViewObserver;

    /** Whether the client had read everything at the end of the run. The runner awaits that for a full view. */
    private boolean isCaughtUp;

    Observer(int server, EventTable table) {
        this(server, table, false);
    }

    private Observer(int server, EventTable table, boolean hasPartialView) {
        this.hasPartialView = hasPartialView;
        isCaughtUp = !hasPartialView;
        this.server = server;
        this.table = table;
    }

    synchronized Observer addPartialViewObserver() {
        partialViewObserver = new Observer(server, table, true);
        return partialViewObserver;
    }

    synchronized void markCaughtUp() {
        isCaughtUp = true;
    }

    synchronized void appendTimeline(int room, SyncResponse.Timeline page, boolean isInitial, long timeMillis) {
        Timeline timeline = getTimeline(room);
        if (isInitial || page.limited()) {
            timeline.gaps.add(Map.of(
                    "offset",
                    timeline.eventIndexes.size(),
                    "length",
                    page.events().size(),
                    "time_ms",
                    timeMillis,
                    "reason",
                    isInitial ? "initial" : "limited"));
            timeline.isContinuous &= isInitial;
        }
        for (EventTable.Entry event : page.events()) {
            timeline.eventIndexes.add(event.index());
            receivedIndexes.set(event.firstIndex());
        }
        if (timeline.progress.isEmpty()
                || timeline.progress.getLast()[0] / PROGRESS_INTERVAL_MILLIS < timeMillis / PROGRESS_INTERVAL_MILLIS) {
            timeline.progress.add(new long[] {timeMillis, timeline.eventIndexes.size()});
        }
    }

    /** Stops treating received events as proof that the server holds them. */
    synchronized void handleDiskReplacement() {
        receivedIndexes.clear();
        for (Timeline timeline : timelines.values()) {
            timeline.currentDiskOffset = timeline.eventIndexes.size();
            timeline.isContinuous = false;
        }
    }

    public boolean hasReceived(EventId id) {
        int index = table.findFirstIndex(id);
        synchronized (this) {
            return index >= 0 && receivedIndexes.get(index);
        }
    }

    synchronized int getEventCount(int room) {
        return getTimeline(room).eventIndexes.size();
    }

    /** Returns those of {@code candidates} that the current disk supplied among the first {@code eventCount} of {@code room}. */
    public List<EventId> findEarlierEvents(int room, int eventCount, Collection<EventId> candidates) {
        Int2ObjectMap<EventId> candidatesByIndex = new Int2ObjectOpenHashMap<>();
        candidates.forEach(id -> candidatesByIndex.put(table.findFirstIndex(id), id));
        List<EventId> earlierEvents = new ArrayList<>();
        synchronized (this) {
            candidatesByIndex.keySet().removeIf(index -> index < 0 || !receivedIndexes.get(index));
            Timeline timeline = getTimeline(room);
            for (int offset = timeline.eventIndexes.size() - 1;
                    offset >= timeline.currentDiskOffset && !candidatesByIndex.isEmpty();
                    offset--) {
                EventId id = candidatesByIndex.remove(
                        table.getEntry(timeline.eventIndexes.getInt(offset)).firstIndex());
                if (id != null && offset < eventCount) {
                    earlierEvents.add(id);
                }
            }
        }
        return earlierEvents;
    }

    /** Returns whether {@code /sync} must deliver every event of {@code room} since set-up. */
    public synchronized boolean isContinuous(int room) {
        return getTimeline(room).isContinuous;
    }

    /** Returns the last received event of each of {@code origins}, except load messages from {@code beforeMicros} on. */
    public List<EventId> findLastEvents(int room, Set<Integer> origins, long beforeMicros) {
        IntList indexes;
        synchronized (this) {
            Timeline timeline = getTimeline(room);
            indexes = new IntArrayList(
                    timeline.eventIndexes.subList(timeline.currentDiskOffset, timeline.eventIndexes.size()));
        }
        IntSet remainingOrigins = new IntOpenHashSet(origins);
        List<EventId> lastEvents = new ArrayList<>();
        for (int offset = indexes.size() - 1; offset >= 0 && !remainingOrigins.isEmpty(); offset--) {
            EventTable.Entry event = table.getEntry(indexes.getInt(offset));
            if (event.scheduledMicros() < beforeMicros && remainingOrigins.remove(event.origin())) {
                lastEvents.add(event.id());
            }
        }
        return lastEvents;
    }

    public synchronized void writeTimelines(RecordFile file, String userId) {
        timelines.forEach((room, timeline) -> file.writeRecord(Map.of(
                "server",
                server,
                "room",
                room,
                "user",
                userId,
                "partial_view",
                hasPartialView,
                "caught_up",
                isCaughtUp,
                "gaps",
                timeline.gaps,
                "progress",
                timeline.progress,
                "event_index_deltas",
                RecordFile.encodeDeltas(timeline.eventIndexes))));
        if (partialViewObserver != null) {
            partialViewObserver.writeTimelines(file, userId);
        }
    }

    private Timeline getTimeline(int room) {
        return timelines.computeIfAbsent(room, _ -> new Timeline());
    }
}
