package org.dunmore.weft.server.client.search;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.render.EventFilter;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.http.EvictedReads;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;

/** {@code /search}: scans the rooms in which the user is or was joined, as bulk work that yields to a heal. */
public record SearchEndpoint(TimelineServices services, BlockFilters filters) {
    public CompletableFuture<Response> searchEvents(Request request) {
        Viewer viewer = services.userData().authenticateRequest(request);
        JsonFields category =
                JsonFields.parseBody(request).getObject("search_categories").findObject("room_events");
        if (category == null) {
            return CompletableFuture.completedFuture(Response.fromJson(Map.of("search_categories", Map.of())));
        }
        SearchCriteria criteria = SearchCriteria.fromJson(category);
        request.addRetainedBytes(criteria.filter().estimateRetainedBytes());
        String token = request.findQueryParameter("next_batch");
        List<Room> rooms = listRooms(viewer, criteria.filter());
        request.addRetainedBytes(Math.toIntExact(
                rooms.stream().mapToLong(BlockQueue::estimateBytes).sum()));
        MessageScan scan = new MessageScan(
                rooms,
                filters,
                criteria.terms(),
                criteria.properties(),
                criteria.getLimit(),
                token == null || token.isEmpty() ? null : SearchHit.parseToken(token),
                MessageScan.MAX_PAGE_WORK);
        Supplier<CompletableFuture<Response>> search = () -> continueSearch(request, viewer, criteria, scan);
        return EvictedReads.retryRead(search)
                .exceptionallyCompose(failure -> scan.skipEvictedEvents(requireNonNullElse(failure.getCause(), failure))
                        ? search.get()
                        : CompletableFuture.failedFuture(failure));
    }

    /** After a fetch of evicted history {@code scan} resumes, and the response starts over. */
    private CompletableFuture<Response> continueSearch(
            Request request, Viewer viewer, SearchCriteria criteria, MessageScan scan) {
        SearchResponse response = new SearchResponse(services, viewer, criteria, scan);
        CompletableFuture<Response> future = services.workQueue().runSlices(viewer.userId(), () -> {
            if (scan.isComplete()) {
                return response.renderSlice();
            }
            Map<Room, RoomReader> readers = new HashMap<>();
            scan.scanSlice(
                    (room, position) -> isResult(
                            readers.computeIfAbsent(room, _ -> services.openReader(viewer, room)),
                            position,
                            criteria.filter()),
                    System.nanoTime() + WorkQueue.TURN_NANOS);
            return null;
        });
        request.setDisconnectListener(
                () -> future.completeExceptionally(MatrixException.createNotFoundError("the client disconnected")));
        return future;
    }

    /** Returns whether {@code reader} sees the content of the event at {@code position}, and {@code filter} accepts it. */
    static boolean isResult(RoomReader reader, int position, EventFilter filter) {
        return reader.access().canSee(position)
                && reader.view().isShownInFull(position)
                && (filter.acceptsAllEvents() || filter.acceptsEvent(requireNonNull(reader.readEvent(position))));
    }

    private List<Room> listRooms(Viewer viewer, EventFilter filter) {
        return services.rooms().getRooms().stream()
                .filter(room -> room.getStateGraph().namesUser(viewer.userId()) && filter.acceptsRoom(room.getId()))
                .map(room -> services.openReader(viewer, room))
                .filter(reader -> reader.access().findLatestJoin() != null && !reader.isForgotten())
                .map(RoomReader::getRoom)
                .toList();
    }
}
