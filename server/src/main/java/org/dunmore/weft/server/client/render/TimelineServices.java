package org.dunmore.weft.server.client.render;

import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.levels.DeliveredLevels;
import org.dunmore.weft.server.client.levels.MergedLevels;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;

/** What the reading endpoints share. All of it belongs to the event loop. */
public record TimelineServices(
        RoomRegistry rooms,
        ViewRegistry views,

        UserDataSource userData,
        RenderCache renderCache,
        TokenPositions tokenPositions,
        MergedLevels mergedLevels,
        DeliveredLevels deliveredLevels,
        WorkQueue workQueue) {

    public RoomReader openReader(Viewer viewer, Room room) {
        RoomView view = views.getView(room);
        return new RoomReader(this, viewer, view, view.getAccess(viewer.userId()));
    }

    /** Returns a reader for the room in the request's path. An unknown room and a forbidden one look alike. */
    public RoomReader openReader(Request request) {
        return requireReadable(findReader(request));
    }

    /** Returns a reader whose access is unchecked, or null if the room in the request's path is unknown. */
    public @Nullable RoomReader findReader(Request request) {
        Viewer viewer = userData.authenticateRequest(request);
        Room room = rooms.findRoom(request.parsePathParameter("roomId", RoomId::parse));
        return room == null ? null : openReader(viewer, room);
    }

    static RoomReader requireReadable(@Nullable RoomReader reader) {
        if (reader == null || !reader.access().canReadRoom() || reader.isForgotten()) {
            throw MatrixException.createForbiddenError("the user is not and was not a member of this room");
        }
        return reader;
    }
}
