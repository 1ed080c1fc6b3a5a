package org.dunmore.weft.server.admin;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.server.client.abuse.AbuseReport;
import org.dunmore.weft.server.client.abuse.ReportQueue;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The operator's view of the abuse reports of this server's users. */
record ReportAdminEndpoints(ReportQueue queue, RoomRegistry rooms) {
    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_PAGE_SIZE = 500;

    Response listReports(Request request) {
        return renderPage(request, "reports", _ -> true);
    }

    /** Synapse lists only the reports of events here. */
    Response listEventReports(Request request) {
        return renderPage(request, "event_reports", report -> report.eventId() != null);
    }

    Response closeReport(Request request) {
        String id = request.getPathParameter("reportId");
        if (!id.matches("[0-9]{1,18}") || !queue.closeForOperator(Long.parseLong(id))) {
            throw MatrixException.createNotFoundError("no open report has the ID " + id);
        }
        return Response.EMPTY_OBJECT;
    }

    private Response renderPage(Request request, String listName, Predicate<AbuseReport> kindFilter) {
        List<AbuseReport> reports = queue.listForOperator().stream()
                .filter(kindFilter)
                .filter(createFilter(request, "user_id", AbuseReport::reporterId))
                .filter(createFilter(request, "room_id", AbuseReport::roomId))
                .filter(createFilter(request, "event_sender_user_id", AbuseReport::targetId))
                .toList();
        int offset = request.getQueryInteger("from", 0, reports.size());
        int limit = Math.max(1, request.getQueryInteger("limit", DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE));
        ObjectNode page = JsonFields.createObject().put("total", reports.size());
        ("f".equals(request.findQueryParameter("dir")) ? reports.reversed() : reports)
                .stream().skip(offset).limit(limit).map(this::describeReport).forEach(page.putArray(listName)::add);
        return Response.fromJson(offset + limit < reports.size() ? page.put("next_token", offset + limit) : page);
    }

    private static Predicate<AbuseReport> createFilter(
            Request request, String parameterName, Function<AbuseReport, @Nullable String> getter) {
        String text = request.findQueryParameter(parameterName);
        return report -> text == null || String.valueOf(getter.apply(report)).contains(text);
    }

    private ObjectNode describeReport(AbuseReport report) {
        ObjectNode description = report.toJson().putNull("score");
        Room room = report.roomId() == null ? null : rooms.findRoom(RoomId.parse(report.roomId()));
        return description
                .put("name", findText(room, "m.room.name", "name"))
                .put("canonical_alias", findText(room, "m.room.canonical_alias", "alias"));
    }

    private static @Nullable String findText(@Nullable Room room, String type, String property) {
        return room == null
                ? null
                : RoomAccess.getStateContent(room, type, "").path(property).stringValue(null);
    }
}
