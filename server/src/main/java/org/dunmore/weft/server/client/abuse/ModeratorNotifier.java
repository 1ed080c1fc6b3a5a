package org.dunmore.weft.server.client.abuse;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.room.ServerNotices;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Sends each report to the room's local moderators as a server notice, which every client shows. */
final class ModeratorNotifier {
    private static final int MAX_NOTIFIED_COUNT = 20;
    private static final int MAX_NAME_LENGTH = 100;
    private static final long CHECK_INTERVAL_MILLIS = 1000;

    private final ServerContext context;
    private final ReportQueue queue;
    private final ServerNotices notices;
    /** A report waits here until the room has the events that it refers to, which take another path. */
    private final Set<AbuseReport> waitingReports = new LinkedHashSet<>();

    private final Set<String> changedRoomIds = new HashSet<>();

    ModeratorNotifier(ServerContext context, ReportQueue queue, ServerNotices notices) {
        this.context = context;
        this.queue = queue;
        this.notices = notices;
        queue.watchUnnotified(this::addReport);
        context.feed().addBatchListener(room -> {
            if (!waitingReports.isEmpty()) {
                scheduleCheck(room.getId().toString());
            }
        });
    }

    void addReport(AbuseReport report) {
        waitingReports.add(report);
        scheduleCheck(String.valueOf(report.roomId()));
    }

    private void scheduleCheck(String roomId) {
        if (changedRoomIds.add(roomId) && changedRoomIds.size() == 1) {
            var _ = context.eventLoop().schedule(this::checkReports, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkReports() {
        Set<String> roomIds = new HashSet<>(changedRoomIds);
        changedRoomIds.clear();
        if (!context.commitGate().isStorageAvailable()
                || !context.gateway().getServerLog().areRoomsReady()) {
            roomIds.forEach(this::scheduleCheck);
            return;
        }
        var _ = SlicedLoop.runSteps(
                context,
                waitingReports.stream()
                        .filter(report -> roomIds.contains(report.roomId()))
                        .toList(),
                this::sendNotices);
    }

    private CompletableFuture<Void> sendNotices(AbuseReport report) {
        ReportedRoom room = ReportedRoom.findRoom(context, report);
        if (room == null || !room.isVerified() || !waitingReports.remove(report)) {
            return CompletableFuture.completedFuture(null);
        }
        List<String> moderatorIds = room.streamModerators()
                .filter(userId -> Identifiers.isUserOfServer(userId, context.serverName()))
                .limit(MAX_NOTIFIED_COUNT)
                .filter(userId -> queue.needsNotice(report, userId))
                .toList();
        return SlicedLoop.runSteps(
                        context,
                        moderatorIds,
                        userId -> notices.sendNotice(
                                userId,
                                createNotice(room.room(), report),
                                (roomId, eventId) -> queue.recordNotice(report, userId, roomId, eventId)))
                .thenRun(() -> queue.setFlag(report, ReportQueue.Flag.NOTIFIED))
                .exceptionally(failure -> {
                    LoggerFactory.getLogger(ModeratorNotifier.class)
                            .warn(
                                    "cannot notify the moderators of {} of a report until the next start: {}",
                                    report.roomId(),
                                    failure.toString());
                    return null;
                });
    }

    /** The message type is not {@code m.notice}, for which clients give no alert. */
    private static ObjectNode createNotice(Room room, AbuseReport report) {
        String name =
                RoomAccess.getStateContent(room, "m.room.name", "").path("name").stringValue("");
        String roomName =
                name.isBlank() || name.length() > MAX_NAME_LENGTH ? room.getId().toString() : '"' + name + '"';
        String summary = report.eventId() == null
                ? "A member has reported the room " + roomName + "."
                : report.reporterId() + " has reported a message in " + roomName + ": https://matrix.to/#/"
                        + room.getId() + "/" + report.eventId();
        ObjectNode content = JsonFields.createObject()
                .put("msgtype", "m.text")
                .put(
                        "body",
                        report.reason().isBlank() ? summary : summary + "\nThe reporter wrote: " + report.reason());
        content.putObject("m.mentions");
        return content;
    }
}
