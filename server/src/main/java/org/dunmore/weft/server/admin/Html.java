package org.dunmore.weft.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A fragment of HTML or SVG. Only {@link #format} creates markup, and it escapes every value that is not a fragment. */
final class Html {
    static final Html EMPTY = new Html("");

    private final String markup;

    private Html(String markup) {
        this.markup = markup;
    }

    /** Replaces each <code>{}</code> of the constant {@code template} with the next value. */
    static Html format(String template, Object... values) {
        String[] parts = template.split("\\{}", -1);
        StringBuilder markup = new StringBuilder(parts[0]);
        for (int index = 1; index < parts.length; index++) {
            Object value = values[index - 1];
            markup.append(value instanceof Html fragment ? fragment.markup : escapeText(value.toString()))
                    .append(parts[index]);
        }
        return new Html(markup.toString());
    }

    static Html join(Stream<Html> fragments) {
        return new Html(fragments.map(fragment -> fragment.markup).collect(Collectors.joining()));
    }

    static String formatTime(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis)
                .truncatedTo(ChronoUnit.SECONDS)
                .toString()
                .replace('T', ' ')
                .replace("Z", " UTC");
    }

    /** Returns a text such as "for at least 3 h 12 min, detected 2027-01-08 03:00:00 UTC". */
    static String formatPeriod(long startMillis, long nowMillis) {
        return "for at least " + formatDuration(Duration.ofMillis(Math.max(0, nowMillis - startMillis))) + ", detected "
                + formatTime(startMillis);
    }

    static String formatDuration(Duration duration) {
        if (duration.toDays() > 0) {
            return duration.toDays() + " d " + duration.toHoursPart() + " h";
        }
        if (duration.toHours() > 0) {
            return duration.toHours() + " h " + duration.toMinutesPart() + " min";
        }
        return duration.toMinutes() > 1 ? duration.toMinutes() + " min" : duration.toSeconds() + " s";
    }

    static String formatCount(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    byte[] toBytes() {
        return markup.getBytes(UTF_8);
    }

    private static String escapeText(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;")
                .replace("'", "&#39;");
    }
}
