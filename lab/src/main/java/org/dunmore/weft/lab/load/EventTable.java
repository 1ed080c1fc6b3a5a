package org.dunmore.weft.lab.load;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * Interns the events that clients receive, so that 150 copies of an event are stored and parsed once.
 * An event is identified by two different CRCs of its bytes outside {@code unsigned}; both are CPU intrinsics.
 * Thread-safe.
 */
public final class EventTable {
    /** The content field in which a load message carries its scheduled time. */
    static final String SCHEDULED_FIELD = "weft.lab.scheduled_us";

    private static final int HINT_COUNT = 1 << 22;

    /** Includes the event ID, even after a room ID. */
    private static final int HASHED_BYTES = 128;

    /**
     * One rendering of an event.
     *
     * @param index its line in the record
     * @param firstIndex the line of the first rendering with this ID
     * @param origin the sender's server, or -1 if it is not in the cluster or servers may hide the event
     * @param scheduledMicros 0 unless it is a load message
     */
    public record Entry(int index, int firstIndex, EventId id, int origin, long scheduledMicros) {}

    /** {@code unsignedOffset} counts from the event's start to the content of {@code unsigned}, or is 0. */
    private record Span(
            long fingerprint,
            int start,
            int unsignedOffset,
            int end,
            @Nullable String eventId,
            @Nullable String sender,
            String type,
            long scheduledMicros) {}

    /**
     * Row indexes by a hash of an event's first bytes, which let a copy be recognized without a parser or a lock. Threads
     * race on it, which is safe because the fingerprint verifies a hint.
     */
    private final int[] hints = new int[HINT_COUNT];

    private final RecordFile file;
    private final Map<String, Integer> serverIndexes;
    private final BiPredicate<String, String> mayBeHidden;
    private final EventRows rows = new EventRows();

    /** The first rendering of each ID, under the first free key from the ID's leading word on. */
    private final Long2IntOpenHashMap firstIndexes = new Long2IntOpenHashMap();

    /** The other renderings, by fingerprint. */
    private final Long2IntOpenHashMap laterIndexes = new Long2IntOpenHashMap();

    /** {@code mayBeHidden} takes a sender and an event type. */
    public EventTable(RecordFile file, Map<String, Integer> serverIndexes, BiPredicate<String, String> mayBeHidden) {
        this.mayBeHidden = mayBeHidden;
        this.file = file;
        this.serverIndexes = serverIndexes;
    }

    /** Interns the array of events at whose start {@code parser} stands, and moves {@code parser} to its end. */
    public List<Entry> readEvents(JsonParser parser, ResponseBody body) {
        if (!parser.isExpectedStartArrayToken()) {
            throw new IllegalArgumentException("expected an array of events, found " + parser.currentToken());
        }
        Fingerprinter fingerprinter = new Fingerprinter();
        List<Entry> result = new ArrayList<>();
        if (body.peekByte() != ']') {
            int previous = EventRows.NONE;
            do {
                // Servers log a gap in nearly one order.
                int predicted = previous == EventRows.NONE ? EventRows.NONE : rows.getSuccessor(previous);
                int index = skipKnownEvent(body, predicted, fingerprinter) ? predicted : readEvent(body, fingerprinter);
                if (previous != EventRows.NONE && index != predicted) {
                    rows.setSuccessor(previous, index);
                }
                result.add(rows.getEntry(index));
                previous = index;
            } while (body.skipComma());
        }
        if (body.peekByte() != ']') {
            throw new IllegalArgumentException("expected ',' or ']' after event " + result.size() + " of an array");
        }
        parser.nextToken();
        return result;
    }

    Entry getEntry(int index) {
        return rows.getEntry(index);
    }

    /** Returns the line of the first rendering of {@code id}, or -1. */
    synchronized int findFirstIndex(EventId id) {
        return firstIndexes.getOrDefault(findKey(id), EventRows.NONE);
    }

    private long findKey(EventId id) {
        long key = id.getLeadingWord();
        while (firstIndexes.containsKey(key)
                && !rows.getEntry(firstIndexes.get(key)).id.equals(id)) {
            key++;
        }
        return key;
    }

    private int readEvent(ResponseBody body, Fingerprinter fingerprinter) {
        if (body.peekByte() != '{') {
            throw new IllegalArgumentException("expected an event object at offset " + body.offset);
        }
        byte[] json = body.json;
        int start = body.offset;
        fingerprinter.addBytes(json, start, Math.min(start + HASHED_BYTES, body.length));
        int hintIndex = (int) fingerprinter.takeFingerprint() & (HINT_COUNT - 1);
        int index = hints[hintIndex];
        if (!skipKnownEvent(body, index, fingerprinter)) {
            Span span = parseSpan(json, start, body.length, fingerprinter);
            index = internEvent(span, json);
            hints[hintIndex] = index;
            body.offset = span.end;
        }
        return index;
    }

    /** Consumes the next event of {@code body} if it is that of the row at {@code index}, which may not exist. */
    private boolean skipKnownEvent(ResponseBody body, int index, Fingerprinter fingerprinter) {
        if (index == EventRows.NONE || index >= rows.getCount() || body.peekByte() != '{') {
            return false;
        }
        int unsignedStart = body.offset + rows.getUnsignedOffset(index);
        int end = UsualUnsigned.findEventEnd(body.json, unsignedStart);
        if (end < 0 || end > body.length) {
            return false;
        }
        fingerprinter.addBytes(body.json, body.offset, unsignedStart);
        fingerprinter.addBytes(body.json, end - 1, end);
        boolean matches = fingerprinter.takeFingerprint() == rows.getFingerprint(index);
        body.offset = matches ? end : body.offset;
        return matches;
    }

    private static Span parseSpan(byte[] json, int start, int length, Fingerprinter fingerprinter) {
        try (JsonParser parser = JsonMapper.shared().createParser(json, start, length - start)) {
            parser.nextToken();
            int unhashedStart = start;
            int unsignedOffset = 0;
            String eventId = null;
            String sender = null;
            String type = "";
            long scheduledMicros = 0;
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
                switch (name) {
                    case "event_id" -> eventId = parser.getValueAsString();
                    case "sender" -> sender = parser.getValueAsString();
                    case "type" -> type = parser.getValueAsString("");
                    case "content" -> scheduledMicros = isObject ? readScheduledMicros(parser) : 0;
                    default -> {}
                }
                if (isObject && name.equals("unsigned")) {
                    unsignedOffset = getOffsetAfterBrace(parser);
                    fingerprinter.addBytes(json, unhashedStart, start + unsignedOffset);
                    parser.skipChildren();
                    unhashedStart = start + getOffsetAfterBrace(parser);
                } else {
                    parser.skipChildren();
                }
            }
            int end = start + getOffsetAfterBrace(parser);
            fingerprinter.addBytes(json, unhashedStart, end);
            return new Span(
                    fingerprinter.takeFingerprint(),
                    start,
                    unsignedOffset,
                    end,
                    eventId,
                    sender,
                    type,
                    scheduledMicros);
        }
    }

    /** Consumes the content object at whose start {@code parser} stands. */
    private static long readScheduledMicros(JsonParser parser) {
        long scheduledMicros = 0;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case SCHEDULED_FIELD -> scheduledMicros = parser.getValueAsLong(0);
                case MegolmContent.CIPHERTEXT_FIELD ->
                    scheduledMicros = MegolmContent.readScheduledMicros(parser.getString());
                default -> {}
            }
            parser.skipChildren();
        }
        return scheduledMicros;
    }

    private static int getOffsetAfterBrace(JsonParser parser) {
        return (int) parser.currentLocation().getByteOffset();
    }

    private int internEvent(Span span, byte[] json) {
        byte[] line = Arrays.copyOfRange(json, span.start, span.end);
        for (int offset = 0; offset < line.length; offset++) {
            // A raw line break in JSON can only be white space.
            if (line[offset] == '\n' || line[offset] == '\r') {
                line[offset] = ' ';
            }
        }
        EventId id = EventId.parse(requireNonNull(span.eventId, "the event has no string event_id"));
        String sender = requireNonNull(span.sender, "the event has no string sender");
        int origin = mayBeHidden.test(sender, span.type)
                ? -1
                : serverIndexes.getOrDefault(Identifiers.getServerName(sender), -1);
        return internRow(span, id, origin, line);
    }

    private synchronized int internRow(Span span, EventId id, int origin, byte[] line) {
        int newIndex = rows.getCount();
        int firstIndex = firstIndexes.computeIfAbsent(findKey(id), _ -> newIndex);
        int index = firstIndex == newIndex || rows.getFingerprint(firstIndex) == span.fingerprint
                ? firstIndex
                : laterIndexes.computeIfAbsent(span.fingerprint, _ -> newIndex);
        if (index == newIndex) {
            file.writeLine(line);
            rows.appendRow(
                    new Entry(index, firstIndex, id, origin, span.scheduledMicros),
                    span.fingerprint,
                    span.unsignedOffset);
        }
        return index;
    }

    private static final class Fingerprinter {
        private final CRC32 first = new CRC32();
        private final CRC32C second = new CRC32C();

        void addBytes(byte[] json, int start, int end) {
            first.update(json, start, end - start);
            second.update(json, start, end - start);
        }

        /** Returns the fingerprint of the bytes added since the last call. */
        long takeFingerprint() {
            long fingerprint = first.getValue() << 32 | second.getValue();
            first.reset();
            second.reset();
            return fingerprint;
        }
    }
}
