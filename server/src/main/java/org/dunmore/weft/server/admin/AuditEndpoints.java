package org.dunmore.weft.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.client.account.AuditLog;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.EvictedReads;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;
import tools.jackson.databind.node.ObjectNode;

/** Records the operator's requests in the {@link AuditLog}, and serves that log and the transcripts of rooms. */
record AuditEndpoints(AdminContext context, RoomEndpoints rooms, AuditLog log) {
    /** A request's other properties may be secrets. */
    private static final List<String> RECORDED_PROPERTIES = List.of(
            "username",
            "user_id",
            "room",
            "server_name",
            "servers",
            "successors",
            "since_ts",
            "before",
            "use_count",
            "new_version",
            "block",
            "purge",
            "lift",
            "keep_passwords",
            "dry_run");

    private static final int MAX_RECORDED_LENGTH = 1024;
    private static final int ENTRIES_PER_CHUNK = 64;

    /** The entry precedes the handler, so a crash cannot leave an effect without it. */
    Router.AsyncHandler recordRequests(Router.AsyncHandler handler) {
        return request -> {
            ObjectNode details = Objects.requireNonNullElseGet(
                            Json.parseObject(request.getBody()), JsonFields::createObject)
                    .retain(RECORDED_PROPERTIES);
            details.removeIf(value -> value.toString().length() > MAX_RECORDED_LENGTH);
            Consumer<String> errorRecorder = log.recordOperatorAction(request, details);
            return CompletableFuture.completedFuture(request)
                    .thenCompose(handler::handleRequest)
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            errorRecorder.accept(
                                    ClientErrors.mapException(ClientErrors.unwrapException(failure))
                                                    instanceof MatrixException error
                                            ? error.getErrorCode()
                                            : "M_UNKNOWN");
                        }
                    });
        };
    }

    Response streamLog(Request request) {
        Iterator<ObjectNode> entries =
                log.listEntries(parseTime(request, "since_ts", 0)).iterator();
        return Response.fromChunks("application/jsonl", () -> {
            StringBuilder lines = new StringBuilder();
            for (int count = 0; count < ENTRIES_PER_CHUNK && entries.hasNext(); count++) {
                lines.append(entries.next()).append('\n');
            }
            return lines.isEmpty() ? null : lines.toString().getBytes(UTF_8);
        });
    }

    Response streamTranscript(Request request) {
        String sender = request.findQueryParameter("sender");
        long startMillis = parseTime(request, "since_ts", Long.MIN_VALUE);
        long endMillis = parseTime(request, "until_ts", Long.MAX_VALUE);
        RoomTranscript transcript = new RoomTranscript(
                context.clientApi().getView(rooms.findRoom(request)),
                event -> event.getTimestamp() >= startMillis
                        && event.getTimestamp() < endMillis
                        && (sender == null || sender.equals(event.getSender())));
        return Response.fromChunks("text/plain; charset=utf-8", EvictedReads.retryChunks(transcript));
    }

    private static long parseTime(Request request, String name, long defaultMillis) {
        String text = request.findQueryParameter(name);
        if (text != null && !text.matches("[0-9]{1,15}")) {
            throw MatrixException.createInvalidParameterError(name + " must be milliseconds since the Unix epoch");
        }
        return text == null ? defaultMillis : Long.parseLong(text);
    }
}
