package org.dunmore.weft.server.client.history;

import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.TokenPositions;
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
 * @param readLength if not {@link #NO_BOUND}: reading forward reached this point in a log of that length, so it has passed
 *     no event from that position on
 */
public record HistoryToken(@Nullable EventId anchor, boolean beforeAnchor, int logBound, int readLength) {
    public static final int NO_BOUND = TokenPositions.NO_POSITION;
    public static final HistoryToken UNBOUNDED = fromLogPosition(NO_BOUND);

    private static final Pattern SYNTAX =
            Pattern.compile("h(?:([ab])([\\w-]{43}))?(?:\\.([0-9]{1,9}))?(?:-([0-9]{1,9}))?(?:_([0-9a-z]{1,13}))?");

    public HistoryToken(@Nullable EventId anchor, boolean beforeAnchor, int logBound) {
        this(anchor, beforeAnchor, logBound, NO_BOUND);
    }

    public static HistoryToken fromLogPosition(int position) {
        return new HistoryToken(null, false, position);
    }

    /**
     * Parses a query parameter that holds a history token or a sync token. An absent one is {@link #UNBOUNDED}.
     *
     * @param isUpperEnd whether the request reads what precedes the point
     */
    static HistoryToken fromRequest(Request request, String parameterName, boolean isUpperEnd, RoomReader reader) {
        String text = request.findQueryParameter(parameterName);
        if (text == null || text.isEmpty()) {
            return UNBOUNDED;
        }
        TokenPositions tokens = reader.services().tokenPositions();
        if (tokens.isSyncToken(text)) {
            return fromLogPosition(tokens.findPosition(text, parameterName, isUpperEnd, reader));
        }
        Matcher matcher = SYNTAX.matcher(text);
        try {
            if (matcher.matches()) {
                EventId anchor = matcher.group(2) == null ? null : EventId.parse("$" + matcher.group(2));
                if (anchor == null || reader.getRoom().findPosition(anchor) >= 0) {
                    HistoryToken token = new HistoryToken(
                            anchor,
                            "b".equals(matcher.group(1)),
                            parseBound(matcher.group(3)),
                            parseBound(matcher.group(4)));
                    return matcher.group(5) == null
                            ? token
                            : token.limitPositions(
                                    Long.parseUnsignedLong(matcher.group(5), Character.MAX_RADIX), isUpperEnd, reader);
                }
            }
        } catch (MalformedDataException | NumberFormatException e) {
            throw createRefusal(parameterName);
        }
        throw createRefusal(parameterName);
    }

    /**
     * Adapts the positions to the part of the log that this disk shares with the boot {@code bootId}. A bound beyond that
     * part moves outward, so that it excludes no event that it included.
     */
    private HistoryToken limitPositions(long bootId, boolean isUpperEnd, RoomReader reader) {
        int sharedLength = reader.services().tokenPositions().getSharedLength(bootId, reader.getRoom());
        return new HistoryToken(
                anchor,
                beforeAnchor,
                sharedLength == 0 || (isUpperEnd && logBound > sharedLength)
                        ? NO_BOUND
                        : Math.min(logBound, sharedLength),
                Math.min(readLength, sharedLength));
    }

    private static int parseBound(@Nullable String digits) {
        return digits == null ? NO_BOUND : Integer.parseInt(digits);
    }

    /** Returns the bound for reading in a direction. A bound that was carried along applies to its direction only. */
    int getLogBound(boolean backward) {
        return anchor == null || beforeAnchor == backward ? logBound : NO_BOUND;
    }

    /**
     * Returns the end of the prefix of the log that a forward page from this point finishes first: {@code readLength} if a
     * later arrival sorts before the point, and otherwise the log's length. The order must be indexed.
     */
    int findPassEndPosition(RoomReader reader) {
        Room room = reader.getRoom();
        boolean hasPassedEvent = anchor != null
                && !beforeAnchor
                && readLength != NO_BOUND
                && readLength < room.getLength()
                && !reader.view()
                        .getOrder()
                        .readPositions(room.findPosition(anchor), true, readLength, room.getLength(), 1)
                        .isEmpty();
        return hasPassedEvent ? readLength : room.getLength();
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

    /** Returns the text for a client. A token with a position also names the boot whose log that refers to. */
    public String formatToken(RoomReader reader) {
        long bootId = reader.services().tokenPositions().getBootId();
        return "h"
                + (anchor == null
                        ? ""
                        : (beforeAnchor ? "b" : "a") + anchor.toString().substring(1))
                + (logBound == NO_BOUND ? "" : "." + logBound)
                + (readLength == NO_BOUND ? "" : "-" + readLength)
                + (logBound == NO_BOUND && readLength == NO_BOUND
                        ? ""
                        : "_" + Long.toUnsignedString(bootId, Character.MAX_RADIX));
    }

    private static MatrixException createRefusal(String parameterName) {
        return MatrixException.createInvalidParameterError(
                "query parameter " + parameterName + " is not a token for this room");
    }
}
