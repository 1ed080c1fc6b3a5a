package org.dunmore.weft.server.client.history;

import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.render.Aggregations;
import org.dunmore.weft.server.client.render.EventFilter;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;

/**
 * Reads one page of the history order, in slices.
 *
 * <p>Forward pages read a prefix of the log in one <em>pass</em>. If later arrivals sort before the cursor, the pass ends
 * with its prefix, and another reads what followed it. So no event precedes an ancestor that arrived late.
 */
public final class HistoryScan {
    public static final int MAX_PAGE_BYTES = 1 << 20;

    /** A page ends after this many events, shown or not, so that a filter or a flood of void events costs no more. */
    private static final int MAX_SCANNED_EVENTS = 8192;

    private static final int BATCH_LENGTH = 64;

    /** Far above the cost of a full page of ordinary events. CPU time, so that a busy host shortens no page. */
    private static final long MAX_TASK_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final HistoryToken to;
    private final boolean backward;
    private final int limit;
    private final EventFilter filter;
    private final List<RenderedEvent> events = new ArrayList<>();
    private HistoryToken cursor;
    private int byteCount;
    private int scannedCount;

    /** The end of the prefix of this forward pass, and the log's length when the page was started. */
    private int passEndPosition = HistoryToken.NO_BOUND;

    private int startLength;

    /** The size of the events that were read but are not in the page. */
    private long omittedByteCount;

    private long maxOmittedBytes = Long.MAX_VALUE;
    private boolean exhausted;

    public HistoryScan(HistoryToken from, HistoryToken to, boolean backward, int limit, EventFilter filter) {
        this.to = to;
        this.backward = backward;
        this.limit = limit;
        this.filter = filter;
        cursor = from;
    }

    /** Returns the events in the order of reading. */
    public List<RenderedEvent> getEvents() {
        return events;
    }

    /** Returns the point after the last event that was read. */
    public HistoryToken getCursor() {
        return cursor;
    }

    /** Returns whether no event is left in this direction. */
    public boolean isExhausted() {
        return exhausted;
    }

    /**
     * Reads the page in one task, so it also ends after {@link #MAX_PAGE_BYTES} of events that it omits, or after {@link
     * #MAX_TASK_CPU_NANOS} for whatever reason.
     */
    public void readAtOnce(RoomReader reader) {
        maxOmittedBytes = MAX_PAGE_BYTES;
        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        boolean complete = false;
        while (!complete && THREADS.getCurrentThreadCpuTime() - startCpuNanos < MAX_TASK_CPU_NANOS) {
            try {
                complete = readSlice(reader);
            } catch (EvictedContentException _) {
                // A sync does not wait for an archive. The client pages on from the cursor.
                return;
            }
        }
    }

    /** Reads for a few milliseconds, and returns whether the page is complete. */
    public boolean readSlice(RoomReader reader) {
        reader.view().getRoom().getEvictedHistory().requireCompleteLog();
        HistoryOrder order = reader.view().getOrder();
        if (scannedCount == 0 && !order.indexSlice()) {
            return false;
        }
        if (!backward && scannedCount == 0) {
            startForwardPage(reader);
        }
        boolean isComplete = readPass(reader);
        if (!exhausted || backward || passEndPosition == startLength) {
            return isComplete;
        }
        cursor = HistoryToken.fromLogPosition(Math.max(passEndPosition, cursor.getLogBound(false)));
        passEndPosition = startLength;
        exhausted = false;
        return false;
    }

    private void startForwardPage(RoomReader reader) {
        startLength = reader.getRoom().getLength();
        passEndPosition = cursor.findPassEndPosition(reader);
        if (cursor.anchor() != null && !cursor.beforeAnchor()) {
            cursor = new HistoryToken(cursor.anchor(), false, cursor.logBound(), passEndPosition);
        }
    }

    private boolean readPass(RoomReader reader) {
        HistoryOrder order = reader.view().getOrder();
        long startNanos = System.nanoTime();
        Room room = reader.getRoom();
        int toBound = to.anchor() == null ? to.logBound() : HistoryToken.NO_BOUND;
        int lowerBound = backward ? toBound : cursor.getLogBound(false);
        int upperBound = backward ? cursor.getLogBound(true) : toBound;
        int endPosition = Math.min(
                Math.min(reader.access().getEndPosition(), backward ? Integer.MAX_VALUE : passEndPosition),
                upperBound < 0 ? Integer.MAX_VALUE : upperBound);
        int stopPosition = to.anchor() == null ? HistoryOrder.NO_ANCHOR : room.findPosition(to.anchor());
        int anchorPosition = findStartAnchor(order, room);
        do {
            IntList positions = order.readPositions(anchorPosition, backward, lowerBound, endPosition, BATCH_LENGTH);
            for (int position : positions) {
                exhausted = stopPosition != HistoryOrder.NO_ANCHOR
                        && isBeyondStop(order.comparePositions(position, stopPosition));
                if (exhausted || isFull()) {
                    return true;
                }
                addEvent(reader, position);
                anchorPosition = position;
                if (System.nanoTime() - startNanos > WorkQueue.TURN_NANOS) {
                    return false;
                }
            }
            exhausted = positions.size() < BATCH_LENGTH;
        } while (!exhausted);
        return true;
    }

    private void addEvent(RoomReader reader, int position) {
        StoredEvent stored = reader.getRoom().getEvent(position);
        // A merge that publishes a decline is shown with another type and sender than it stores.
        if (filter.acceptsRoom(reader.getRoom().getId())
                && (filter.acceptsAllEvents()
                        || stored.isMerge()
                        || filter.acceptsTypeAndSender(stored.getType(), stored.getSender()))) {
            RenderedEvent event = reader.readEvent(position);
            if (event != null && filter.acceptsEvent(event)) {
                events.add(Aggregations.bundleAggregations(reader, event));
                byteCount += events.getLast().json().length;
            } else {
                omittedByteCount += reader.countReadBytes(position, event);
            }
        }
        scannedCount++;
        cursor = new HistoryToken(stored.getId(), backward, cursor.getLogBound(backward), passEndPosition);
    }

    private boolean isFull() {
        return events.size() >= limit
                || byteCount >= MAX_PAGE_BYTES
                || scannedCount >= MAX_SCANNED_EVENTS
                || omittedByteCount >= maxOmittedBytes;
    }

    /** Returns the event that lies just behind the cursor in the direction of reading. */
    private int findStartAnchor(HistoryOrder order, Room room) {
        EventId anchor = cursor.anchor();
        if (anchor == null) {
            return HistoryOrder.NO_ANCHOR;
        }
        int position = room.findPosition(anchor);
        if (cursor.beforeAnchor() == backward) {
            return position;
        }
        IntList neighbors = order.readPositions(position, !backward, 0, Integer.MAX_VALUE, 1);
        return neighbors.isEmpty() ? HistoryOrder.NO_ANCHOR : neighbors.getInt(0);
    }

    private boolean isBeyondStop(int comparison) {
        return comparison == 0 ? to.beforeAnchor() != backward : (comparison < 0) == backward;
    }
}
