package org.dunmore.weft.lab.load;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Interns the events that clients receive, so that 150 copies of an event are stored once and parsed into a tree once.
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
    private record Span(long fingerprint, int start, int unsignedOffset, int end) {}

    /** Lets a copy of an event be recognized without a parser or a lock. The fingerprint verifies it. */
    private record Hint(long fingerprint, int unsignedOffset, Entry entry) {}

    /** By a hash of an event's first bytes. Threads race on it, which is safe because a hint is immutable. */
    private final @Nullable Hint[] hints = new Hint[HINT_COUNT];

    private final RecordFile file;
    private final Map<String, Integer> serverIndexes;
    private final BiPredicate<String, String> mayBeHidden;
    private final List<Entry> entries = new ArrayList<>();
    private final Long2ObjectOpenHashMap<Entry> entriesByFingerprint = new Long2ObjectOpenHashMap<>();
    private final Map<EventId, Entry> entriesById = new HashMap<>();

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
            do {
                result.add(readEvent(body, fingerprinter));
            } while (body.skipComma());
        }
        if (body.peekByte() != ']') {
            throw new IllegalArgumentException("expected ',' or ']' after event " + result.size() + " of an array");
        }
        parser.nextToken();
        return result;
    }

    synchronized List<Entry> getEntries(IntList indexes) {
        return indexes.intStream().mapToObj(entries::get).toList();
    }

    /** Returns the line of the first rendering of {@code id}, or -1. */
    synchronized int findFirstIndex(EventId id) {
        Entry entry = entriesById.get(id);
        return entry == null ? -1 : entry.index;
    }

    private Entry readEvent(ResponseBody body, Fingerprinter fingerprinter) {
        if (body.peekByte() != '{') {
            throw new IllegalArgumentException("expected an event object at offset " + body.offset);
        }
        byte[] json = body.json;
        int start = body.offset;
        fingerprinter.addBytes(json, start, Math.min(start + HASHED_BYTES, json.length));
        int hintIndex = (int) fingerprinter.takeFingerprint() & (HINT_COUNT - 1);
        Hint hint = hints[hintIndex];
        int end = hint == null ? -1 : UsualUnsigned.findEventEnd(json, start + hint.unsignedOffset);
        if (hint != null && end >= 0) {
            fingerprinter.addBytes(json, start, start + hint.unsignedOffset);
            fingerprinter.addBytes(json, end - 1, end);
            if (fingerprinter.takeFingerprint() == hint.fingerprint) {
                body.offset = end;
                return hint.entry;
            }
        }
        Span span = parseSpan(json, start, fingerprinter);
        Entry entry = internEvent(span, json);
        hints[hintIndex] = new Hint(span.fingerprint, span.unsignedOffset, entry);
        body.offset = span.end;
        return entry;
    }

    private static Span parseSpan(byte[] json, int start, Fingerprinter fingerprinter) {
        try (JsonParser parser = JsonMapper.shared().createParser(json, start, json.length - start)) {
            parser.nextToken();
            int unhashedStart = start;
            int unsignedOffset = 0;
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                if (parser.nextToken() == JsonToken.START_OBJECT && name.equals("unsigned")) {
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
            return new Span(fingerprinter.takeFingerprint(), start, unsignedOffset, end);
        }
    }

    private static int getOffsetAfterBrace(JsonParser parser) {
        return (int) parser.currentLocation().getByteOffset();
    }

    private synchronized Entry internEvent(Span span, byte[] json) {
        Entry entry = entriesByFingerprint.get(span.fingerprint);
        return entry != null ? entry : addEntry(span, json);
    }

    private Entry addEntry(Span span, byte[] json) {
        byte[] line = Arrays.copyOfRange(json, span.start, span.end);
        for (int offset = 0; offset < line.length; offset++) {
            // A raw line break in JSON can only be white space.
            if (line[offset] == '\n' || line[offset] == '\r') {
                line[offset] = ' ';
            }
        }
        JsonNode event = JsonMapper.shared().readTree(line);
        EventId id = EventId.parse(event.required("event_id").asString());
        String sender = event.required("sender").asString();
        int firstIndex = findFirstIndex(id);
        Entry entry = new Entry(
                entries.size(),
                firstIndex < 0 ? entries.size() : firstIndex,
                id,
                mayBeHidden.test(sender, event.path("type").asString(""))
                        ? -1
                        : serverIndexes.getOrDefault(Identifiers.getServerName(sender), -1),
                event.path("content").path(SCHEDULED_FIELD).asLong(0));
        file.writeLine(line);
        entries.add(entry);
        entriesByFingerprint.put(span.fingerprint, entry);
        entriesById.putIfAbsent(id, entry);
        return entry;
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
