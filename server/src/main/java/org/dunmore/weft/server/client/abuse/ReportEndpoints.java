package org.dunmore.weft.server.client.abuse;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.keys.ServerMessages;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.room.ServerNotices;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Takes reports from local users and from other servers, and lists them to moderators. */
public final class ReportEndpoints {
    private static final String MESSAGE_TYPE = "org.dunmore.weft.report";
    private static final String LIST_PATH = "/_weft/client/v1/rooms/{roomId}/reports";
    /** Each destination may need a connection of its own. */
    private static final int MAX_DESTINATION_COUNT = 16;

    private static final int MAX_LISTED_COUNT = 100;
    private static final long QUOTA_RETRY_MILLIS = 3_600_000;
    private static final Logger LOG = LoggerFactory.getLogger(ReportEndpoints.class);

    private final ServerContext context;
    private final RoomAccess rooms;
    private final ServerMessages messages;
    private final Function<Room, RoomView> views;
    private final ReportQueue queue;
    private final ModeratorNotifier notifier;

    public ReportEndpoints(
            ServerContext context,
            RoomAccess rooms,
            ServerMessages messages,
            ServerNotices notices,
            Function<Room, RoomView> views) {
        this.context = context;
        this.rooms = rooms;
        this.messages = messages;
        this.views = views;
        queue = new ReportQueue(context);
        notifier = new ModeratorNotifier(context, queue, notices);
        messages.addHandler(MESSAGE_TYPE, this::receiveReport);
    }

    public ReportQueue getQueue() {
        return queue;
    }

    public void addRoutes(SessionRouter routes) {
        routes.addWriteRoute("POST", "/rooms/{roomId}/report/{eventId}", this::reportEvent);
        routes.addWriteRoute(
                "POST",
                "/rooms/{roomId}/report",
                (request, session) -> submitReport(request, session, RoomAccess.parseRoomId(request), null, null));
        routes.addWriteRoute(
                "POST",
                "/users/{userId}/report",
                (request, session) -> submitReport(
                        request,
                        session,
                        null,
                        null,
                        JsonFields.requireUserId("userId", request.getPathParameter("userId"))));
        routes.getRouter().addRoute("GET", LIST_PATH, request -> {
            List<ObjectNode> chunk = listReports(request, routes.authenticateRequest(request)).stream()
                    .limit(MAX_LISTED_COUNT)
                    .map(ReportEndpoints::describeForModerator)
                    .toList();
            return Response.fromJson(Map.of("chunk", chunk));
        });
        routes.getRouter().addRoute("POST", LIST_PATH + "/{reportId}/close", request -> {
            Session session = routes.authenticateRequest(request);
            routes.admitWrite(session);
            listReports(request, session).stream()
                    .filter(report ->
                            request.getPathParameter("reportId").equals(Long.toString(computeShownId(report))))
                    .forEach(report -> queue.setFlag(report, ReportQueue.Flag.CLOSED_BY_MODERATOR));
            return Response.EMPTY_OBJECT;
        });
    }

    private Response reportEvent(Request request, Session session) {
        Room room = context.rooms().findRoom(RoomAccess.parseRoomId(request));
        if (room == null || !RoomAccess.isJoined(room, session.userId())) {
            throw MatrixException.createNotFoundError("the event is unknown, or the user is not joined to its room");
        }
        StoredEvent event = RoomAccess.getVisibleOrExpiredEvent(
                views.apply(room), session.userId(), request.getPathParameter("eventId"));
        return submitReport(request, session, room.getId(), event.getId(), event.getSender());
    }

    private Response submitReport(
            Request request,
            Session session,
            @Nullable RoomId roomId,
            @Nullable EventId eventId,
            @Nullable String targetId) {
        String reason = JsonFields.parseOptionalBody(request).findString("reason", AbuseReport.MAX_REASON_BYTES);
        AbuseReport report = new AbuseReport(
                session.userId(),
                roomId == null ? null : roomId.toString(),
                eventId == null ? null : eventId.toString(),
                targetId,
                reason == null ? "" : reason,
                context.time().getWallMillis());
        if (queue.containsReport(report)) {
            return Response.EMPTY_OBJECT;
        }
        if (!queue.hasQuota(report)) {
            throw MatrixException.createLimitExceededError(
                    "the user has " + ReportQueue.MAX_OPEN_PER_USER
                            + " reports of the last week that nobody has closed",
                    QUOTA_RETRY_MILLIS);
        }
        ReportedRoom room = ReportedRoom.findRoom(context, report);
        boolean reachesModerators =
                room != null && RoomAccess.isJoined(room.room(), session.userId()) && !room.revealsReporter();
        if (room != null && reachesModerators) {
            messages.sendMessage(session.userId(), listDestinations(room), MESSAGE_TYPE, report.toJson());
            notifier.addReport(report);
        }
        queue.addReport(report);
        if (!reachesModerators) {
            queue.setFlag(report, ReportQueue.Flag.OPERATOR_ONLY);
        }
        LOG.info("a user has sent the abuse report {}; \"weft report list\" shows it", report.computeId());
        return Response.EMPTY_OBJECT;
    }

    private List<String> listDestinations(ReportedRoom room) {
        return room.streamModerators()
                .map(Identifiers::getServerName)
                .filter(name -> !name.equals(context.serverName()))
                .distinct()
                .limit(MAX_DESTINATION_COUNT)
                .toList();
    }

    /** The room may still lack the reporter's join and the reported event, so they are checked when the report is shown. */
    private void receiveReport(String senderId, JsonFields content) {
        content.object()
                .put("user_id", senderId)
                .put("received_ts", context.time().getWallMillis());
        AbuseReport report = AbuseReport.fromJson(content);
        if (report.eventId() != null) {
            var _ = EventId.parse(report.eventId());
        }
        boolean mayHaveRoom = ReportedRoom.findRoom(context, report) != null
                || (report.roomId() != null
                        && context.gateway().getRecovery().isRecovering(RoomId.parse(report.roomId())));
        if (mayHaveRoom && !queue.containsReport(report) && queue.hasQuota(report)) {
            queue.addReport(report);
            notifier.addReport(report);
        }
    }

    private List<AbuseReport> listReports(Request request, Session session) {
        Room room = rooms.getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
        if (!room.getCurrentState().getPowerLevels().permitsRedaction(session.userId())) {
            throw MatrixException.createForbiddenError("the user's power level is below the redact level");
        }
        return queue.listForModerators(room.getId().toString()).stream()
                .filter(report ->
                        !session.userId().equals(report.targetId()) && new ReportedRoom(room, report).isVerified())
                .toList();
    }

    /** The report of a whole room may be about its moderators, so they do not learn who sent it. */
    private static ObjectNode describeForModerator(AbuseReport report) {
        ObjectNode description = report.toJson().put("id", computeShownId(report));
        return report.eventId() == null ? description.without("user_id") : description;
    }

    /** The stored ID is a hash that includes the reporter, which a moderator could compute for each member. */
    private static long computeShownId(AbuseReport report) {
        return new AbuseReport("", report.roomId(), report.eventId(), null, report.reason() + report.timestamp(), 0)
                .computeId();
    }
}
