package org.dunmore.weft.lab.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats sets of server indexes such as {@code 0-9,12}. */
public final class IndexRanges {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,6})(?:-(\\d{1,6}))?");

    private IndexRanges() {}

    /** Returns the indexes in {@code text}, each of which must be below {@code serverCount}. */
    public static SortedSet<Integer> parseIndexes(String text, int serverCount) {
        SortedSet<Integer> indexes = new TreeSet<>();
        for (String range : text.split(",", -1)) {
            Matcher matcher = RANGE.matcher(range.strip());
            if (!matcher.matches()) {
                throw new IllegalArgumentException(
                        "server indexes '" + text + "' are malformed, expected a list such as 0-9,12");
            }
            int first = Integer.parseInt(matcher.group(1));
            int last = matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
            if (first > last || last >= serverCount) {
                throw new IllegalArgumentException(
                        "server indexes '" + range + "' are not an ascending range within 0-" + (serverCount - 1));
            }
            for (int index = first; index <= last; index++) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    public static String formatIndexes(Set<Integer> indexes) {
        List<String> ranges = new ArrayList<>();
        for (int first : new TreeSet<>(indexes)) {
            if (!indexes.contains(first - 1)) {
                int last = first;
                while (indexes.contains(last + 1)) {
                    last++;
                }
                ranges.add(first == last ? Integer.toString(first) : first + "-" + last);
            }
        }
        return String.join(",", ranges);
    }
}
