package org.dunmore.weft.server.client.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.HistoryOrder;
import org.dunmore.weft.server.client.render.Aggregations;
import org.dunmore.weft.server.client.render.EventFilter;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** The endpoints that read a room's history: /messages, /event and /context. */
public final class HistoryEndpoints {
    private static final int MAX_INLINE_BACKLOG = 128;

    private final TimelineServices services;

    public HistoryEndpoints(TimelineServices services) {
        this.services = services;
    }

    public CompletableFuture<Response> getMessages(Request request) {
        RoomReader reader = services.openReader(request);
        String direction = Objects.requireNonNullElse(request.findQueryParameter("dir"), "f");
        if (!direction.equals("b") && !direction.equals("f")) {
            throw MatrixException.createInvalidParameterError("query parameter dir must be b or f");
        }
        EventFilter filter = EventFilter.fromRequest(request);
        HistoryToken from = HistoryToken.fromRequest(request, "from", direction.equals("b"), reader);
        int limit = request.getQueryInteger("limit", filter.limit(), EventFilter.MAX_LIMIT);
        HistoryScan scan = new HistoryScan(
                from,
                HistoryToken.fromRequest(request, "to", direction.equals("f"), reader),
                direction.equals("b"),
                limit,
                filter);
        HistoryToken start = from.equals(HistoryToken.UNBOUNDED)
                ? HistoryToken.fromLogPosition(
                        direction.equals("b") ? reader.getRoom().getLength() : 0)
                : from;
        String startText = Objects.requireNonNullElse(request.findQueryParameter("from"), start.formatToken(reader));
        return runScans(request, reader, List.of(scan)).thenCompose(scanReader -> {
            if (!filter.lazyLoadMembers()) {
                return CompletableFuture.completedFuture(renderMessages(scanReader, startText, scan, null));
            }
            SenderMembers members = new SenderMembers(scan.getEvents());
            return runSlices(
                    request,
                    reader,
                    latestReader -> members.readSlice(reader.getRoom())
                            ? renderMessages(latestReader, startText, scan, members)
                            : null);
        });
    }

    public CompletableFuture<Response> getEvent(Request request) {
        RoomReader firstReader = openEventReader(request);
        var _ = readRequestedEvent(request, firstReader);
        return renderWithRelations(request, firstReader, reader -> renderEvent(request, reader));
    }

    /** Calls {@code renderer} once the room's relations are indexed. */
    public CompletableFuture<Response> renderWithRelations(
            Request request, RoomReader firstReader, Function<RoomReader, Response> renderer) {
        HistoryOrder order = firstReader.view().getOrder();
        boolean isIndexed = order.getBacklog() <= MAX_INLINE_BACKLOG && order.indexSlice();
        // Aggregations need the index, but a heal of plain messages must not delay the response.
        return isIndexed || order.getRelations().isPlainRoom()
                ? CompletableFuture.completedFuture(renderer.apply(firstReader))
                : runSlices(request, firstReader, reader -> order.indexSlice() ? renderer.apply(reader) : null);
    }

    public CompletableFuture<Response> findEventByTimestamp(Request request) {
        RoomReader firstReader = services.openReader(request);
        String timestamp = request.getQueryParameter("ts");
        String direction = request.getQueryParameter("dir");
        if (!timestamp.matches("[0-9]{1,18}") || !direction.matches("[fb]")) {
            throw MatrixException.createInvalidParameterError(
                    "ts must be milliseconds since 1970, and dir must be f or b");
        }
        return runSlices(
                request,
                firstReader,
                reader -> reader.view().getOrder().indexSlice()
                        ? describeNearestEvent(reader, Long.parseLong(timestamp), direction.equals("b"))
                        : null);
    }

    /** If the user may not read that part of the history, the nearest later event is their join. */
    private static Response describeNearestEvent(RoomReader reader, long timestamp, boolean backward) {
        IntStream joinPositions = Stream.ofNullable(reader.access().findLatestJoin())
                .filter(join -> !backward && join.getTimestamp() >= timestamp)
                .mapToInt(StateEvent::getPosition);
        StoredEvent event = IntStream.concat(
                        reader.view().getOrder().streamNearestPositions(timestamp, backward), joinPositions)
                .filter(position -> reader.access().canSee(position)
                        && reader.view().showEvent(position, reader.view().createDependencies()) != null)
                .mapToObj(reader.getRoom()::getEvent)
                .findFirst()
                .orElseThrow(() ->
                        MatrixException.createNotFoundError("the user can see no event in that direction from ts"));
        return Response.fromJson(
                Map.of("event_id", event.getId().toString(), "origin_server_ts", event.getTimestamp()));
    }

    public CompletableFuture<Response> getContext(Request request) {
        RoomReader reader = services.openReader(request);
        RenderedEvent event = readRequestedEvent(request, reader);
        EventId eventId = reader.getRoom().getEvent(event.position()).getId();
        EventFilter filter = EventFilter.fromRequest(request);
        int limit = request.getQueryInteger("limit", EventFilter.DEFAULT_LIMIT, EventFilter.MAX_LIMIT);
        HistoryScan before = new HistoryScan(
                new HistoryToken(eventId, true, HistoryToken.NO_BOUND),
                HistoryToken.UNBOUNDED,
                true,
                limit / 2,
                filter);
        HistoryScan after = new HistoryScan(
                new HistoryToken(eventId, false, HistoryToken.NO_BOUND),
                HistoryToken.UNBOUNDED,
                false,
                limit - limit / 2,
                filter);
        return runScans(request, reader, List.of(before, after)).thenApply(latestReader -> {
            JsonOutput output = new JsonOutput(4096).beginObject();
            output.writeString("start", before.getCursor().formatToken(latestReader))
                    .writeString("end", after.getCursor().formatToken(latestReader));
            latestReader.writeRoomEvent(
                    Aggregations.bundleAggregations(latestReader, event), output.writeName("event"));
            latestReader.writeRoomEvents("events_before", before.getEvents(), output);
            latestReader.writeRoomEvents("events_after", after.getEvents(), output);
            List<RenderedEvent> events = new ArrayList<>(before.getEvents());
            events.add(event);
            events.addAll(after.getEvents());
            RoomState state = latestReader.getStateAfter(events.getLast().position());
            Set<String> senders = RenderedEvent.collectSenders(events);
            return StateStream.streamValues(
                    request,
                    output.beginArray("state"),
                    "]}",
                    StateStream.selectEvents(
                            state,
                            stateEvent -> (!filter.lazyLoadMembers()
                                            || !stateEvent.getType().equals(EventTypes.MEMBER)
                                            || senders.contains(stateEvent.getStateKey()))
                                    && filter.acceptsTypeAndSender(stateEvent.getType(), stateEvent.getSender())
                                    && filter.acceptsRoom(reader.getRoom().getId())),
                    stateEvent -> {
                        RenderedEvent rendered = stateEvent.getMembership() == Membership.INVITE
                                ? latestReader.readInviteAt(
                                        stateEvent, events.getLast().position())
                                : latestReader.readStateEvent(state, stateEvent);
                        if (filter.acceptsEvent(rendered)) {
                            latestReader.writeRoomEvent(rendered, output);
                        }
                    });
        });
    }

    /** Completes with a reader that is valid in the task in which the last scan ended. */
    private CompletableFuture<RoomReader> runScans(Request request, RoomReader firstReader, List<HistoryScan> scans) {
        ArrayDeque<HistoryScan> remaining = new ArrayDeque<>(scans);
        return runSlices(request, firstReader, reader -> {
            while (!remaining.isEmpty() && remaining.getFirst().readSlice(reader)) {
                remaining.removeFirst();
            }
            return remaining.isEmpty() ? reader : null;
        });
    }

    /** Calls {@code slice} with a current reader until it returns a result or the client disconnects. */
    <T> CompletableFuture<T> runSlices(
            Request request, RoomReader firstReader, Function<RoomReader, @Nullable T> slice) {
        CompletableFuture<T> future = services.workQueue()
                .runSlices(
                        firstReader.viewer().userId(),
                        () -> slice.apply(services.openReader(firstReader.viewer(), firstReader.getRoom())));
        request.setDisconnectListener(
                () -> future.completeExceptionally(MatrixException.createNotFoundError("the client disconnected")));
        return future;
    }

    private static Response renderEvent(Request request, RoomReader reader) {
        JsonOutput output = new JsonOutput(512);
        RenderedEvent event = Aggregations.bundleAggregations(reader, readRequestedEvent(request, reader));
        // Merged levels only borrow a stored event's position, so no membership belongs to them.
        if (reader.getRoom().findPosition(request.parsePathParameter("eventId", EventId::parse)) < 0) {
            reader.writeRoomEvent(event, output);
        } else {
            reader.writeRequestedEvent(event, output);
        }
        return Response.fromJson(output.getBytes().toByteArray());
    }

    private static Response renderMessages(
            RoomReader reader, String start, HistoryScan scan, @Nullable SenderMembers members) {
        JsonOutput output = new JsonOutput(4096).beginObject().writeString("start", start);
        // nheko discards a page without "end", so only an empty page ends the history.
        if (!scan.isExhausted() || !scan.getEvents().isEmpty()) {
            output.writeString("end", scan.getCursor().formatToken(reader));
        }
        if (reader.access().isJoined()) {
            output.writeNumber(
                    "org.dunmore.weft.max_timestamp",
                    Math.max(0, reader.view().getOrder().getMaxTimestamp()));
        }
        reader.writeRoomEvents("chunk", scan.getEvents(), output);
        if (members != null && reader.access().canReadRoom()) {
            output.beginArray("state");
            for (int position : members.getPositions().values()) {
                if (output.getBytes().size() < 2 * HistoryScan.MAX_PAGE_BYTES) {
                    reader.writeRoomEvent(reader.readStateEvent(position), output);
                }
            }
            output.endArray();
        }
        return Response.fromJson(output.endObject().getBytes().toByteArray());
    }

    /** The specification answers /event with 404 also if the room is forbidden. */
    RoomReader openEventReader(Request request) {
        RoomReader reader = services.findReader(request);
        if (reader == null || reader.isForgotten()) {
            throw createNotFound();
        }
        return reader;
    }

    static RenderedEvent readRequestedEvent(Request request, RoomReader reader) {
        EventId eventId = request.parsePathParameter("eventId", EventId::parse);
        int position = reader.getRoom().findPosition(eventId);
        RenderedEvent event = position < 0 ? reader.readMergedLevels(eventId) : reader.readEvent(position);
        if (event == null) {
            throw createNotFound();
        }
        return event;
    }

    private static MatrixException createNotFound() {
        return MatrixException.createNotFoundError("this server has no such event, or the user may not see it");
    }
}
