package org.dunmore.weft.server.client.search;

import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dunmore.weft.server.http.MatrixException;

/** A matching event. The natural order is by timestamp, and the string form is the token of the next older results. */
public record SearchHit(long timestamp, int roomNumber, int position) implements Comparable<SearchHit> {
    private static final Pattern TOKEN = Pattern.compile("(-?\\d{1,19})_(\\d{1,10})_(\\d{1,10})");
    private static final Comparator<SearchHit> ORDER = Comparator.comparingLong(SearchHit::timestamp)
            .thenComparingInt(SearchHit::roomNumber)
            .thenComparingInt(SearchHit::position);

    public static SearchHit parseToken(String token) {
        try {
            Matcher matcher = TOKEN.matcher(token);
            if (matcher.matches()) {
                return new SearchHit(
                        Long.parseLong(matcher.group(1)),
                        Integer.parseInt(matcher.group(2)),
                        Integer.parseInt(matcher.group(3)));
            }
        } catch (NumberFormatException _) {
            // A number that overflows is refused like any other malformed token.
        }
        throw MatrixException.createInvalidParameterError("next_batch is not a token from /search");
    }

    @Override
    public int compareTo(SearchHit other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return timestamp + "_" + roomNumber + "_" + position;
    }
}
