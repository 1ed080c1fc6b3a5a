package org.dunmore.weft.server.client.unread;

import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.render.JsonOutput;

/** The counts of one user in one room at one time, as a sync response carries them. */
public final class UnreadSnapshot {
    private final List<Segment> segments;
    private final boolean isPartial;

    UnreadSnapshot(List<Segment> segments, boolean isPartial) {
        this.segments = segments;
        this.isPartial = isPartial;
    }

    /** Returns whether some events have yet to be counted, so that the counts are estimates. */
    public boolean isPartial() {
        return isPartial;
    }

    /** Writes the properties of a room in /sync. The replies in threads that are not listed count for the main timeline. */
    public void write(Room room, boolean listsThreads, JsonOutput output) {
        List<ThreadCounts.Entry> listed = !listsThreads
                ? List.of()
                : segments.stream()
                        .map(Segment::threads)
                        .reduce(ThreadCounts.ZERO, ThreadCounts::addCounts)
                        .listed();
        Counts mainCounts = sumCounts();
        if (!listed.isEmpty()) {
            output.beginObject("unread_thread_notifications");
            for (ThreadCounts.Entry entry : listed) {
                entry.counts()
                        .writeProperties(output.beginObject(
                                room.getEvent(entry.threadRoot()).getId().toString()));
                output.endObject();
                mainCounts = mainCounts.subtractCounts(entry.counts());
            }
            output.endObject();
        }
        writeCounts(mainCounts, output.beginObject("unread_notifications"));
        output.endObject();
    }

    /** Writes the counts of all threads together, as properties of the current object. */
    public void writeTotals(JsonOutput output) {
        writeCounts(sumCounts(), output);
    }

    private void writeCounts(Counts counts, JsonOutput output) {
        counts.writeProperties(output);
        if (isPartial) {
            output.writeBoolean("org.dunmore.weft.partial_counts", true);
        }
    }

    private Counts sumCounts() {
        Counts sum = Counts.ZERO;
        for (Segment segment : segments) {
            sum = sum.addCounts(segment.main()).addCounts(segment.threads().total());
        }
        return sum;
    }
}
