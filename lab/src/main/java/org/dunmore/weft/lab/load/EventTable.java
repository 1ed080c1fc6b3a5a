package org.dunmore.weft.lab.load;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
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

    /**
     * One rendering of an event.
     *
     * @param index its line in the record
     * @param firstIndex the line of the first rendering with this ID
     * @param origin the sender's server, or -1 if it is not in the cluster
     * @param scheduledMicros 0 unless it is a load message
     */
    public record Entry(int index, int firstIndex, EventId id, int origin, long scheduledMicros) {}

    private record Span(long fingerprint, int start, int end) {}

    private final RecordFile file;
    private final Map<String, Integer> serverIndexes;
    private final List<Entry> entries = new ArrayList<>();
    private final Long2ObjectOpenHashMap<Entry> entriesByFingerprint = new Long2ObjectOpenHashMap<>();
    private final Map<EventId, Entry> entriesById = new HashMap<>();

    public EventTable(RecordFile file, Map<String, Integer> serverIndexes) {
        this.file = file;
        this.serverIndexes = serverIndexes;
    }

    /** Interns the array of events at which {@code parser} stands. {@code json} is the parser's whole input. */
    public List<Entry> readEvents(JsonParser parser, byte[] json) {
        List<Span> spans = new ArrayList<>();
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            spans.add(readSpan(parser, json));
        }
        List<Entry> result = new ArrayList<>(spans.size());
        synchronized (this) {
            for (Span span : spans) {
                Entry entry = entriesByFingerprint.get(span.fingerprint);
                result.add(entry != null ? entry : addEntry(span, json));
            }
        }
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

    private static Span readSpan(JsonParser parser, byte[] json) {
        CRC32 first = new CRC32();
        CRC32C second = new CRC32C();
        int start = getOffsetAfterBrace(parser) - 1;
        int unhashedStart = start;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            if (parser.nextToken() == JsonToken.START_OBJECT && name.equals("unsigned")) {
                int length = getOffsetAfterBrace(parser) - unhashedStart;
                first.update(json, unhashedStart, length);
                second.update(json, unhashedStart, length);
                parser.skipChildren();
                unhashedStart = getOffsetAfterBrace(parser);
            } else {
                parser.skipChildren();
            }
        }
        int end = getOffsetAfterBrace(parser);
        first.update(json, unhashedStart, end - unhashedStart);
        second.update(json, unhashedStart, end - unhashedStart);
        return new Span(first.getValue() << 32 | second.getValue(), start, end);
    }

    private static int getOffsetAfterBrace(JsonParser parser) {
        return (int) parser.currentLocation().getByteOffset();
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
        String serverName = Identifiers.getServerName(event.required("sender").asString());
        int firstIndex = findFirstIndex(id);
        Entry entry = new Entry(
                entries.size(),
                firstIndex < 0 ? entries.size() : firstIndex,
                id,
                serverIndexes.getOrDefault(serverName, -1),
                event.path("content").path(SCHEDULED_FIELD).asLong(0));
        file.writeLine(line);
        entries.add(entry);
        entriesByFingerprint.put(span.fingerprint, entry);
        entriesById.putIfAbsent(id, entry);
        return entry;
    }
}
