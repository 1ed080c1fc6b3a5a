package org.dunmore.weft.server.client;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.client.room.Admissions;
import org.dunmore.weft.server.client.room.Memberships;
import org.dunmore.weft.server.client.room.Transactions;
import org.dunmore.weft.server.client.userdata.AccountData;
import org.dunmore.weft.server.client.userdata.Filters;
import org.dunmore.weft.server.client.userdata.Receipts;
import org.dunmore.weft.server.client.userdata.TypingUsers;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Supplies the reading endpoints with the data that the other endpoints store. */
record UserData(
        SessionRouter routes,
        Transactions transactions,
        Memberships memberships,
        Admissions admissions,
        Filters filters,
        Counter stream,
        AccountData accountData,
        Receipts receipts,
        TypingUsers typing)
        implements UserDataSource {
    @Override
    public Viewer authenticateRequest(Request request) {
        Session session = routes.authenticateRequest(request);
        return new Viewer(session.userId(), session.deviceId(), session.tokenHash());
    }

    @Override
    public @Nullable Viewer findServiceMember(Request request, Room room) {
        Session session = routes.authenticateRequest(request);
        ApplicationService service = session.service();
        String serverName = Identifiers.getServerName(session.userId());
        return service == null
                ? null
                : room.getCurrentState().selectEvents(StateCategory.JOIN).stream()
                        .map(StateEvent::getStateKey)
                        .filter(userId -> service.ownsUser(userId, serverName) && !room.isMemberHidden(userId))
                        .findFirst()
                        .map(userId -> new Viewer(userId, session.deviceId(), session.tokenHash()))
                        .orElse(null);
    }

    @Override
    public void requireValidToken(Viewer viewer) {
        routes.requireValidToken(viewer.tokenHash());
    }

    @Override
    public @Nullable String findTransactionId(Viewer viewer, Room room, int position) {
        return transactions.findTransactionId(viewer.deviceId(), room, position);
    }

    @Override
    public @Nullable JsonNode findFilter(String userId, String filterId) {
        return filters.findFilter(userId, filterId);
    }

    @Override
    public boolean mayLackFilter(String userId, String filterId) {
        return filters.mayLackFilter(userId, filterId);
    }

    @Override
    public long getStreamPosition() {
        return stream.getValue();
    }

    @Override
    public List<byte[]> getAccountData(String userId, @Nullable Room room, long sincePosition) {
        return accountData.renderEvents(userId, room, sincePosition);
    }

    @Override
    public byte @Nullable [] getReceiptEvent(String userId, Room room, long sincePosition) {
        return receipts.renderEvent(userId, room, sincePosition);
    }

    @Override
    public byte @Nullable [] getTypingEvent(Room room, long sincePosition) {
        return typing.renderEvent(room, sincePosition);
    }

    @Override
    public List<ReadMarker> getReadMarkers(String userId, Room room, long sincePosition) {
        return receipts.getReadMarkers(userId, room, sincePosition);
    }

    @Override
    public List<ReadMarker> getArchivedMarkers(String userId, Room room, IntStream threadRoots) {
        return receipts.getArchivedMarkers(userId, room, threadRoots);
    }

    @Override
    public boolean isForgotten(String userId, Room room) {
        return memberships.isForgotten(userId, room);
    }

    @Override
    public boolean isInviteDeclined(String userId, Room room) {
        return memberships.isInviteDeclined(userId, room);
    }

    @Override
    public boolean isInviteWithheld(String userId, RoomId roomId) {
        return memberships.isInviteWithheld(userId, roomId);
    }

    @Override
    public List<RoomGateway.RemoteInvite> listOwnKnocks(String userId) {
        return admissions.getOutgoingKnocks().listKnocks(userId);
    }

    @Override
    public List<ObjectNode> listPublishedKnocks(Room room) {
        return admissions.getPublishedKnocks().listMemberEvents(room);
    }

    @Override
    public @Nullable ObjectNode findPublishedKnock(Room room, String userId) {
        return admissions.getPublishedKnocks().findMemberEvent(room, userId);
    }

    @Override
    public PushRules getPushRules(String userId) {
        return accountData.getPushRules(userId);
    }
}
