package org.dunmore.weft.server.client.history;

import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.server.client.render.RoomReader;
import org.jspecify.annotations.Nullable;

/**
 * Selects the first events of a range of the history order from candidates that come in any order. Forward pages read in
 * passes, as those of {@link HistoryScan} do.
 */
final class PageSelector {
    private final HistoryOrder order;
    private final boolean backward;
    private final int limit;
    private final Bound from;
    private final Bound to;

    /** At most {@code limit} + 1 positions. Later insertions into the history order do not reorder them. */
    private final IntSortedSet positions;

    private int takenCount;
    private HistoryToken cursor;

    /** A forward page reads the events below the first position, and then those below the second. */
    private int passEndPosition = Integer.MAX_VALUE;

    private int startLength = Integer.MAX_VALUE;

    private record Bound(HistoryToken token, int anchorPosition) {
        Bound(HistoryToken token, Room room) {
            this(token, token.anchor() == null ? HistoryOrder.NO_ANCHOR : room.findPosition(token.anchor()));
        }
    }

    PageSelector(RoomReader reader, HistoryToken from, HistoryToken to, boolean backward, int limit) {
        order = reader.view().getOrder();
        this.from = new Bound(from, reader.getRoom());
        this.to = new Bound(to, reader.getRoom());
        this.backward = backward;
        this.limit = limit;
        positions = new IntRBTreeSet(this::compareInPasses);
        cursor = from;
    }

    /** Call it before the first candidate, in a task in which the order is indexed. */
    void startPage(RoomReader reader) {
        if (!backward) {
            startLength = reader.getRoom().getLength();
            passEndPosition = from.token.findPassEndPosition(reader);
        }
    }

    /** Returns whether the event at {@code position} is in the range, and ahead of the candidates so far. */
    boolean isCandidate(int position) {
        int logBound = from.token.getLogBound(backward);
        return position < startLength
                && (logBound == HistoryToken.NO_BOUND || (position < logBound) == backward)
                && (positions.size() <= limit || compareInPasses(position, positions.lastInt()) < 0)
                && (from.anchorPosition == HistoryOrder.NO_ANCHOR
                        || position >= passEndPosition
                        || isBeyond(position, from))
                && (to.token.equals(HistoryToken.UNBOUNDED) || !isBeyond(position, to));
    }

    void addCandidate(int position) {
        positions.add(position);
        if (positions.size() > limit + 1) {
            positions.remove(positions.lastInt());
        }
    }

    /** Removes and returns the next position of the page, or returns -1 at its end. */
    int takePosition(Room room) {
        if (positions.isEmpty() || takenCount == limit) {
            return -1;
        }
        int position = positions.firstInt();
        positions.remove(position);
        takenCount++;
        EventId anchor = room.getEvent(position).getId();
        int logBound = from.token.getLogBound(backward);
        cursor = position < passEndPosition
                ? new HistoryToken(anchor, backward, logBound, backward ? HistoryToken.NO_BOUND : passEndPosition)
                : new HistoryToken(anchor, false, Math.max(logBound, passEndPosition), startLength);
        return position;
    }

    /** Returns the point after the last taken position, or null if no candidate follows it. */
    @Nullable
    HistoryToken findNextToken() {
        return positions.isEmpty() ? null : cursor;
    }

    private boolean isBeyond(int position, Bound bound) {
        if (bound.anchorPosition == HistoryOrder.NO_ANCHOR) {
            return (position < bound.token.logBound()) == backward;
        }
        return position == bound.anchorPosition
                ? bound.token.beforeAnchor() != backward
                : compareInDirection(position, bound.anchorPosition) > 0;
    }

    private int compareInPasses(int left, int right) {
        int passComparison = Boolean.compare(left >= passEndPosition, right >= passEndPosition);
        return passComparison != 0 ? passComparison : compareInDirection(left, right);
    }

    private int compareInDirection(int left, int right) {
        return backward ? order.comparePositions(right, left) : order.comparePositions(left, right);
    }
}
