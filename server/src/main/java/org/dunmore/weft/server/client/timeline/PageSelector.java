package org.dunmore.weft.server.client.timeline;

import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.HistoryOrder;
import org.jspecify.annotations.Nullable;

/** Selects the first events of a range of the history order from candidates that come in any order. */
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
        positions = new IntRBTreeSet(this::compareInDirection);
        cursor = from;
    }

    /** Returns whether the event at {@code position} is in the range, and ahead of the candidates so far. */
    boolean isCandidate(int position) {
        int logBound = from.token.getLogBound(backward);
        return (logBound == HistoryToken.NO_BOUND || (position < logBound) == backward)
                && (positions.size() <= limit || compareInDirection(position, positions.lastInt()) < 0)
                && (from.anchorPosition == HistoryOrder.NO_ANCHOR || isBeyond(position, from))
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
        cursor = new HistoryToken(room.getEvent(position).getId(), backward, from.token.getLogBound(backward));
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

    private int compareInDirection(int left, int right) {
        return backward ? order.comparePositions(right, left) : order.comparePositions(left, right);
    }
}
