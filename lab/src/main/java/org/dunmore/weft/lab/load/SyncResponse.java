package org.dunmore.weft.lab.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The timelines of the joined rooms in a {@code /sync} response. */
record SyncResponse(String nextBatch, List<Timeline> timelines) {
    record Timeline(String roomId, boolean limited, List<EventTable.Entry> events) {}

    static SyncResponse parseResponse(byte[] json, int length, EventTable table, Predicate<String> isSkippedRoom) {
        String nextBatch = null;
        List<Timeline> timelines = new ArrayList<>();
        ResponseBody body = new ResponseBody(json, length);
        try (JsonParser parser = body.createParser()) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "next_batch" -> nextBatch = parser.getString();
                    case "rooms" ->
                        visitField(parser, "join", () -> readRooms(parser, body, table, isSkippedRoom, timelines));
                    default -> parser.skipChildren();
                }
            }
        }
        return new SyncResponse(requireNonNull(nextBatch, "the /sync response has no next_batch"), timelines);
    }

    private static void readRooms(
            JsonParser parser,
            ResponseBody body,
            EventTable table,
            Predicate<String> isSkippedRoom,
            List<Timeline> timelines) {
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String roomId = parser.currentName();
            parser.nextToken();
            if (isSkippedRoom.test(roomId)) {
                parser.skipChildren();
                continue;
            }
            visitField(parser, "timeline", () -> timelines.add(readTimeline(roomId, parser, body, table)));
        }
    }

    private static Timeline readTimeline(String roomId, JsonParser parser, ResponseBody body, EventTable table) {
        boolean limited = false;
        boolean isContiguous = false;
        List<EventTable.Entry> events = List.of();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case "limited" -> limited = parser.getBooleanValue();
                case "org.dunmore.weft.contiguous" -> isContiguous = parser.getBooleanValue();
                case "events" -> events = table.readEvents(parser, body);
                default -> parser.skipChildren();
            }
        }
        // A contiguous timeline is checked as a page, so any event that it skips is a violation.
        return new Timeline(roomId, limited && !isContiguous, events);
    }

    /** Consumes the object at which {@code parser} stands, and lets {@code readValue} consume one field's value. */
    private static void visitField(JsonParser parser, String field, Runnable readValue) {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            if (name.equals(field)) {
                readValue.run();
            } else {
                parser.skipChildren();
            }
        }
    }
}
