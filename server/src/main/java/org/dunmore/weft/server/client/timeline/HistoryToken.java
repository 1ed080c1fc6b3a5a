package org.dunmore.weft.server.client.timeline;

import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;

/**
 * A point in the history order, for /messages. It names an event, so it stays valid when late events arrive.
 *
 * @param anchor the event beside the point; null for a point in the log, from which reading starts at an end
 * @param beforeAnchor whether the point precedes the anchor, as it does after reading backward
 * @param logBound if not {@link #NO_BOUND}: reading backward skips events at this log position and above, which /sync
 *     delivers, and reading forward skips those below it
 */
record HistoryToken(@Nullable EventId anchor, boolean beforeAnchor, int logBound) {
    static final int NO_BOUND = -1;
    static final HistoryToken UNBOUNDED = fromLogPosition(NO_BOUND);

    private static final Pattern SYNTAX = Pattern.compile("h(?:([ab])([\\w-]{43}))?(?:\\.([0-9]{1,9}))?");

    static HistoryToken fromLogPosition(int position) {
        return new HistoryToken(null, false, position);
    }

    /** Parses a query parameter that holds a history token or a sync token. An absent one is {@link #UNBOUNDED}. */
    static HistoryToken fromRequest(Request request, String parameterName, RoomReader reader) {
        String text = request.findQueryParameter(parameterName);
        if (text == null || text.isEmpty()) {
            return UNBOUNDED;
        }
        if (SyncTokens.hasTokenPrefix(text)) {
            int position = reader.services()
                    .tokens()
                    .parseToken(text, reader.viewer(), parameterName)
                    .getPosition(
                            reader.getRoom().getNumber(),
                            reader.services().registry().getChangeLog());
            return position == 0 ? UNBOUNDED : fromLogPosition(position);
        }
        Matcher matcher = SYNTAX.matcher(text);
        try {
            if (matcher.matches()) {
                EventId anchor = matcher.group(2) == null ? null : EventId.parse("$" + matcher.group(2));
                if (anchor == null || reader.getRoom().findPosition(anchor) >= 0) {
                    return new HistoryToken(
                            anchor,
                            "b".equals(matcher.group(1)),
                            matcher.group(3) == null ? NO_BOUND : Integer.parseInt(matcher.group(3)));
                }
            }
        } catch (MalformedDataException e) {
            throw createRefusal(parameterName);
        }
        throw createRefusal(parameterName);
    }

    /** Returns the bound for reading in a direction. A bound that was carried along applies to its direction only. */
    int getLogBound(boolean backward) {
        return anchor == null || beforeAnchor == backward ? logBound : NO_BOUND;
    }

    /** Returns a test for the log positions of the events that follow this point. Unindexed events follow any anchor. */
    IntPredicate selectLaterPositions(RoomReader reader) {
        int bound = getLogBound(true);
        IntPredicate exceedsBound = position -> bound != NO_BOUND && position >= bound;
        if (anchor == null) {
            return exceedsBound;
        }
        HistoryOrder order = reader.view().getOrder();
        int anchorPosition = reader.getRoom().findPosition(anchor);
        int indexedLength = reader.getRoom().getLength() - order.getBacklog();
        return exceedsBound.or(position -> {
            int comparison = Math.max(position, anchorPosition) < indexedLength
                    ? order.comparePositions(position, anchorPosition)
                    : Integer.compare(position, anchorPosition);
            return comparison > 0 || (comparison == 0 && beforeAnchor);
        });
    }

    @Override
    public String toString() {
        return "h"
                + (anchor == null
                        ? ""
                        : (beforeAnchor ? "b" : "a") + anchor.toString().substring(1))
                + (logBound == NO_BOUND ? "" : "." + logBound);
    }

    private static MatrixException createRefusal(String parameterName) {
        return MatrixException.createInvalidParameterError(
                "query parameter " + parameterName + " is not a token for this room");
    }
}
