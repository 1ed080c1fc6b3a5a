package org.dunmore.weft.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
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
