package org.dunmore.weft.server.client.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.history.HistoryScan;
import org.dunmore.weft.server.client.history.HistoryToken;
import org.dunmore.weft.server.client.history.SenderMembers;
import org.dunmore.weft.server.client.render.Aggregations;
import org.dunmore.weft.server.client.render.EventFilter;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Renders the hits of a complete {@link MessageScan}, in slices. */
final class SearchResponse {
    private static final int MAX_BYTES_WITH_STATE = 4 << 20;

    private final TimelineServices services;
    private final Viewer viewer;
    private final SearchCriteria criteria;
    private final MessageScan scan;
    private final JsonOutput output = new JsonOutput(256)
            .beginObject()
            .beginObject("search_categories")
            .beginObject("room_events")
            .beginArray("results");
    private final ObjectNode groups = JsonFields.createObject();
    private final SequencedSet<Room> stateRooms = new LinkedHashSet<>();
    private Iterator<StateEvent> stateEvents = Collections.emptyIterator();
    private @Nullable List<SearchHit> hits;
    private int hitIndex;

    /** The scans before and after the current hit, once they have started. */
    private List<HistoryScan> contextScans = List.of();

    /** Non-null once those scans are complete, if the request asks for profiles. */
    private @Nullable SenderMembers contextMembers;

    private boolean resultsEnded;

    SearchResponse(TimelineServices services, Viewer viewer, SearchCriteria criteria, MessageScan scan) {
        this.services = services;
        this.viewer = viewer;
        this.criteria = criteria;
        this.scan = scan;
    }

    /** Returns null until the response is complete. */
    @Nullable
    Response renderSlice() {
        if (hits == null) {
            hits = scan.listHits();
        }
        if (resultsEnded) {
            if (stateRooms.isEmpty()) {
                return Response.fromJson(output.endObject()
                        .endObject()
                        .endObject()
                        .endObject()
                        .getBytes()
                        .toByteArray());
            }
            writeStateEvent(services.openReader(viewer, stateRooms.getFirst()));
        } else if (hitIndex < Math.min(hits.size(), criteria.getLimit())
                && output.getBytes().size() < HistoryScan.MAX_PAGE_BYTES) {
            advanceHit(hits.get(hitIndex));
        } else {
            endResults(hitIndex < hits.size() ? hits.get(hitIndex - 1) : scan.findNextBound());
        }
        return null;
    }

    private void advanceHit(SearchHit hit) {
        RoomReader reader =
                services.openReader(viewer, requireNonNull(services.rooms().findRoom(hit.roomNumber())));
        // A redaction or a ban may have arrived since the scan.
        if (SearchEndpoint.isResult(reader, hit.position(), criteria.filter())) {
            EventId eventId = reader.getRoom().getEvent(hit.position()).getId();
            HistoryOrder order = reader.view().getOrder();
            if (!readContextSlice(reader, eventId) || !(order.getRelations().isPlainRoom() || order.indexSlice())) {
                return;
            }
            RenderedEvent event = requireNonNull(reader.readEvent(hit.position()));
            writeResult(reader, event);
            criteria.groupKeys()
                    .forEach(key -> addToGroup(
                            key,
                            key.equals("sender")
                                    ? event.sender()
                                    : reader.getRoom().getId().toString(),
                            eventId));
            if (criteria.includeState()) {
                stateRooms.add(reader.getRoom());
            }
        }
        contextScans = List.of();
        contextMembers = null;
        hitIndex++;
    }

    /** Returns whether the context of {@code eventId} is complete. */
    private boolean readContextSlice(RoomReader reader, EventId eventId) {
        SearchCriteria.EventContext context = criteria.eventContext();
        if (context != null && contextScans.isEmpty()) {
            contextScans = List.of(
                    createContextScan(eventId, true, context.beforeLimit()),
                    createContextScan(eventId, false, context.afterLimit()));
        }
        if (!contextScans.stream().allMatch(contextScan -> contextScan.readSlice(reader))) {
            return false;
        }
        if (context != null && context.includeProfile() && contextMembers == null) {
            List<RenderedEvent> events = new ArrayList<>(
                    List.of(requireNonNull(reader.readEvent(reader.getRoom().findPosition(eventId)))));
            contextScans.forEach(contextScan -> events.addAll(contextScan.getEvents()));
            contextMembers = new SenderMembers(events);
        }
        return contextMembers == null || contextMembers.readSlice(reader.getRoom());
    }

    private static HistoryScan createContextScan(EventId eventId, boolean backward, int limit) {
        return new HistoryScan(
                new HistoryToken(eventId, backward, HistoryToken.NO_BOUND),
                HistoryToken.UNBOUNDED,
                backward,
                limit,
                EventFilter.ALL);
    }

    private void writeResult(RoomReader reader, RenderedEvent event) {
        output.beginObject().writeNumber("rank", 1);
        reader.writeRoomEvent(Aggregations.bundleAggregations(reader, event), output.writeName("result"));
        SearchCriteria.EventContext context = criteria.eventContext();
        if (context != null) {
            HistoryScan before = contextScans.getFirst();
            HistoryScan after = contextScans.getLast();
            output.beginObject("context")
                    .writeString("start", before.getCursor().formatToken(reader))
                    .writeString("end", after.getCursor().formatToken(reader));
            reader.writeRoomEvents("events_before", before.getEvents(), output);
            reader.writeRoomEvents("events_after", after.getEvents(), output);
            if (contextMembers != null) {
                writeProfiles(reader, contextMembers);
            }
            output.endObject();
        }
        output.endObject();
    }

    private void writeProfiles(RoomReader reader, SenderMembers members) {
        ObjectNode profiles = JsonFields.createObject();
        for (Map.Entry<String, Integer> member : members.getPositions().entrySet()) {
            JsonNode event = Json.MAPPER.readTree(
                    reader.readStateEvent(member.getValue()).json());
            profiles.set(member.getKey(), event.withObjectProperty("content").retain("displayname", "avatar_url"));
        }
        output.writeName("profile_info").writeRaw(JsonFields.serializeValue(profiles));
    }

    private void addToGroup(String key, String value, EventId eventId) {
        ObjectNode groupsOfKey = groups.withObjectProperty(key);
        ObjectNode group = groupsOfKey.withObjectProperty(value);
        if (group.isEmpty()) {
            group.put("order", groupsOfKey.size());
        }
        group.withArrayProperty("results").add(eventId.toString());
    }

    /** {@code lastHit} is null on the last page. */
    private void endResults(@Nullable SearchHit lastHit) {
        output.endArray();
        Integer matchCount = scan.getMatchCount();
        if (matchCount != null) {
            output.writeNumber("count", matchCount);
        }
        if (lastHit != null) {
            output.writeString("next_batch", lastHit.toString());
        }
        output.writeName("highlights")
                .writeRaw(Json.MAPPER.writeValueAsBytes(criteria.terms().getWords()));
        output.writeName("groups").writeRaw(JsonFields.serializeValue(groups)).beginObject("state");
        resultsEnded = true;
    }

    private void writeStateEvent(RoomReader reader) {
        if (!stateEvents.hasNext()) {
            output.beginArray(reader.getRoom().getId().toString());
            stateEvents = reader.getReadableState().listEvents(_ -> true).iterator();
        }
        StateEvent event = stateEvents.next();
        if (RoomReader.isServedState(event)) {
            reader.writeRoomEvent(reader.readStateEvent(event), output);
        }
        if (output.getBytes().size() > MAX_BYTES_WITH_STATE) {
            throw MatrixException.createTooLargeError("with include_state the response exceeds " + MAX_BYTES_WITH_STATE
                    + " bytes; request /state for each room");
        }
        if (!stateEvents.hasNext()) {
            output.endArray();
            stateRooms.removeFirst();
        }
    }
}
