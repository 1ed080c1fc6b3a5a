package org.dunmore.weft.server.admin;

import static java.util.Objects.requireNonNull;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.ErasureCodes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RedactionScan;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.archive.Archives;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;

/** The admin API behind {@code weft erase}. */
record ErasureEndpoints(AdminContext context, RoomEndpoints rooms, DiskPurger purger) {
    private static final int MAX_LISTED_EVENTS = 1000;

    /** A purge is repeated if a listed event was confirmed during it. After the last, that event stays listed. */
    private static final int MAX_PURGE_COUNT = 3;

    private record Target(Room room, int position) {
        boolean isErased() {
            return room.getEvent(position).getErasure() != null;
        }

        Map<String, String> describeTarget() {
            StoredEvent event = room.getEvent(position);
            return Map.of(
                    "room_id",
                    room.getId().toString(),
                    "event_id",
                    event.getId().toString(),
                    "sender",
                    event.getSender());
        }
    }

    /** Erases a redacted event without waiting for its origin or its quarantine. */
    Response eraseEvent(Request request) {
        Room room = rooms.findRoom(request);
        EventId eventId = request.parsePathParameter("eventId", EventId::parse);
        int position = room.findPosition(eventId);
        if (position < 0) {
            throw MatrixException.createNotFoundError("room " + room.getId() + " has no event " + eventId);
        }
        StoredEvent target = room.getEvent(position);
        if (target.getErasure() == null && !isRedactedWithContent(room, target)) {
            throw MatrixException.createInvalidParameterError("event " + eventId
                    + " is not redacted, or is the create event; only a redacted event can be erased");
        }
        context.eraser().eraseForOperator(room, target);
        StoredEvent erased = room.getEvent(position);
        return Response.fromJson(Json.MAPPER
                .createObjectNode()
                .put("code", erased.getErasureProof() == null ? ErasureCodes.createCode(erased) : null));
    }

    CompletableFuture<Response> eraseUploads(Request request) {
        JsonFields body = JsonFields.parseBody(request);
        String userId = JsonFields.requireUserId("user_id", body.getString("user_id"));
        if (!Identifiers.isUserOfServer(userId, context.server().serverName())) {
            throw MatrixException.createInvalidParameterError("user_id " + userId + " is no user of this server");
        }
        long endMillis;
        try {
            endMillis = LocalDate.parse(body.getString("before"))
                    .atStartOfDay(ZoneOffset.UTC)
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException e) {
            throw MatrixException.createInvalidParameterError(
                    "before must be a date such as 2027-01-31: " + e.getMessage());
        }
        AtomicInteger fileCount = new AtomicInteger();
        return purger.repeatSlice(
                        context.mediaApi().startErasingUploads(userId, endMillis, _ -> fileCount.incrementAndGet()), 1)
                .thenApply(_ -> Response.fromJson(Map.of("file_count", fileCount.get())));
    }

    Response acceptCode(Request request) {
        String code = JsonFields.parseBody(request).getString("code");
        try {
            context.node().acceptErasureCode(code);
            return Response.fromJson(Map.of());
        } catch (MalformedDataException e) {
            throw MatrixException.createInvalidParameterError("invalid code: " + e.getMessage());
        }
    }

    /** Purges the disk, and lists the redacted events whose content stays because no origin has confirmed them. */
    CompletableFuture<Response> purgeDisk() {
        return purgeAndList(MAX_PURGE_COUNT)
                .whenCompleteAsync(
                        (_, _) -> {
                            if (context.diskBudget().getArchives().hasUnfinishedErasures()) {
                                throw new MatrixException(
                                        503,
                                        "M_UNKNOWN",
                                        "the disk is purged, but still has the key of an erased text that was evicted; repeat the command when a server of storage.archives is reachable");
                            }
                        },
                        context.server().eventLoop())
                .thenApply(unconfirmed -> Response.fromJson(Map.of(
                        "unconfirmed",
                        unconfirmed.stream().map(Target::describeTarget).toList(),
                        "deferred_files",
                        MediaService.listPendingDeletions(context.server().store()).stream()
                                .limit(MAX_LISTED_EVENTS)
                                .map(MediaId::toString)
                                .toList())));
    }

    /** The list precedes the purge, because the files keep a text that is erased while the purge runs. */
    private CompletableFuture<Set<Target>> purgeAndList(int remainingCount) {
        return purger.awaitEraser(DiskPurger.ERASER_TIMEOUT_MILLIS)
                .thenCompose(_ -> awaitEvictedErasures())
                .thenCompose(_ -> listUnconfirmed())
                .thenCompose(unconfirmed -> purger.purgeDisk()
                        .exceptionally(failure -> {
                            throw new MatrixException(
                                    500,
                                    "M_UNKNOWN",
                                    String.valueOf(
                                            requireNonNull(failure.getCause()).getMessage()));
                        })
                        .thenCompose(
                                _ -> remainingCount > 1 && unconfirmed.stream().anyMatch(Target::isErased)
                                        ? purgeAndList(remainingCount - 1)
                                        : CompletableFuture.completedFuture(unconfirmed)));
    }

    /** The erasure of an evicted text is complete only once its chunk was fetched and its key deleted. */
    private CompletableFuture<Void> awaitEvictedErasures() {
        Archives archives = context.diskBudget().getArchives();
        return purger.awaitCondition(() -> !archives.hasUnfinishedErasures(), DiskPurger.ERASER_TIMEOUT_MILLIS);
    }

    private CompletableFuture<Set<Target>> listUnconfirmed() {
        RedactionScan scan =
                new RedactionScan(context.server().store(), context.server().rooms());
        Set<Target> unconfirmed = new LinkedHashSet<>();
        ObjIntConsumer<Room> visitor = (room, position) -> {
            for (StoredEvent target :
                    context.clientApi().getView(room).getRedactions().listTargets(room.getEvent(position))) {
                if (unconfirmed.size() < MAX_LISTED_EVENTS && isRedactedWithContent(room, target)) {
                    unconfirmed.add(new Target(room, target.getPosition()));
                }
            }
        };
        return purger.repeatSlice(() -> scan.scanSlice(visitor), 1).thenApply(_ -> unconfirmed);
    }

    private boolean isRedactedWithContent(Room room, StoredEvent event) {
        RoomView view = context.clientApi().getView(room);
        return event.isErasable()
                && event.getErasure() == null
                && view.showContent(event.getPosition(), view.createDependencies())
                                .redaction()
                        != null;
    }
}
