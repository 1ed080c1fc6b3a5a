package org.dunmore.weft.server.client.history;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.render.Aggregations;
import org.dunmore.weft.server.client.render.EventFilter;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;
import org.jspecify.annotations.Nullable;

/** The endpoints that list child events and threads: /relations and /threads. */
public final class RelationEndpoints {
    private static final String ROOM_PATH = "/_matrix/client/v1/rooms/{roomId}";
    private static final int DEFAULT_LIMIT = 30;
    private static final int RECURSION_DEPTH = 3;

    private final TimelineServices services;
    private final HistoryEndpoints history;

    public RelationEndpoints(TimelineServices services, HistoryEndpoints history) {
        this.services = services;
        this.history = history;
    }

    public void addRoutes(Router router) {
        router.addAsyncRoute("GET", ROOM_PATH + "/relations/{eventId}", this::getRelations)
                .addAsyncRoute("GET", ROOM_PATH + "/relations/{eventId}/{relType}", this::getRelations)
                .addAsyncRoute("GET", ROOM_PATH + "/relations/{eventId}/{relType}/{eventType}", this::getRelations)
                .addAsyncRoute("GET", ROOM_PATH + "/threads", this::getThreads);
    }

    private CompletableFuture<Response> getRelations(Request request) {
        RoomReader reader = history.openEventReader(request);
        int parentPosition =
                HistoryEndpoints.readRequestedEvent(request, reader).position();
        boolean backward = !parseChoice(request, "dir", "b", "f");
        int maxDepth = parseChoice(request, "recurse", "false", "true") ? RECURSION_DEPTH : 1;
        JsonOutput output = new JsonOutput(4096).beginObject();
        if (request.findQueryParameter("recurse") != null) {
            output.writeNumber("recursion_depth", maxDepth);
        }
        HistoryToken from = HistoryToken.fromRequest(request, "from", backward, reader);
        if (!from.equals(HistoryToken.UNBOUNDED)) {
            output.writeString("prev_batch", from.formatToken(reader));
        }
        PageSelector page = new PageSelector(
                reader,
                from,
                HistoryToken.fromRequest(request, "to", !backward, reader),
                backward,
                parseLimit(request));
        RelationSearch search = new RelationSearch.ChildSearch(
                reader,
                parentPosition,
                request.findPathParameter("relType"),
                request.findPathParameter("eventType"),
                backward,
                maxDepth);
        return history.runSlices(request, reader, new PageWriter(search, page, output)::writeSlice);
    }

    private CompletableFuture<Response> getThreads(Request request) {
        RoomReader reader = services.openReader(request);
        RelationSearch search = new RelationSearch.ThreadSearch(parseChoice(request, "include", "all", "participated"));
        PageSelector page = new PageSelector(
                reader,
                HistoryToken.fromRequest(request, "from", true, reader),
                HistoryToken.UNBOUNDED,
                true,
                parseLimit(request));
        return history.runSlices(
                request, reader, new PageWriter(search, page, new JsonOutput(4096).beginObject())::writeSlice);
    }

    private static int parseLimit(Request request) {
        return Math.max(1, request.getQueryInteger("limit", DEFAULT_LIMIT, EventFilter.MAX_LIMIT));
    }

    /** Returns whether the query parameter {@code name} is {@code otherValue}. */
    private static boolean parseChoice(Request request, String name, String defaultValue, String otherValue) {
        String value = Objects.requireNonNullElse(request.findQueryParameter(name), defaultValue);
        if (!value.equals(defaultValue) && !value.equals(otherValue)) {
            throw MatrixException.createInvalidParameterError(
                    "query parameter %s must be %s or %s".formatted(name, defaultValue, otherValue));
        }
        return value.equals(otherValue);
    }

    /** Indexes the room, runs a search and renders its page, in slices. */
    private static final class PageWriter {
        private final RelationSearch search;
        private final PageSelector page;
        private final JsonOutput output;
        private boolean indexed;
        private boolean searching = true;

        PageWriter(RelationSearch search, PageSelector page, JsonOutput output) {
            this.search = search;
            this.page = page;
            this.output = output.beginArray("chunk");
        }

        @Nullable
        Response writeSlice(RoomReader reader) {
            long startNanos = System.nanoTime();
            do {
                if (!indexed) {
                    indexed = reader.view().getOrder().indexSlice();
                    if (indexed) {
                        page.startPage(reader);
                    }
                } else if (searching) {
                    searching = search.offerCandidates(reader, page);
                } else if (!writeNextEvent(reader)) {
                    return finishResponse(reader);
                }
            } while (System.nanoTime() - startNanos < WorkQueue.TURN_NANOS);
            return null;
        }

        private boolean writeNextEvent(RoomReader reader) {
            int position =
                    output.getBytes().size() < HistoryScan.MAX_PAGE_BYTES ? page.takePosition(reader.getRoom()) : -1;
            RenderedEvent event = position < 0 ? null : search.readResult(reader, position);
            if (event != null) {
                reader.writeRoomEvent(Aggregations.bundleAggregations(reader, event), output);
            }
            return position >= 0;
        }

        private Response finishResponse(RoomReader reader) {
            output.endArray();
            HistoryToken nextToken = page.findNextToken();
            if (nextToken != null) {
                output.writeString("next_batch", nextToken.formatToken(reader));
            }
            return Response.fromJson(output.endObject().getBytes().toByteArray());
        }
    }
}
