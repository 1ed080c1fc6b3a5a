package org.dunmore.weft.server.client.timeline;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import tools.jackson.databind.JsonNode;

/** User data under a test's control. An access token is the user's ID. */
final class TestUserData implements UserDataSource {
    final Set<RoomId> forgottenRoomIds = new HashSet<>();
    final Map<Integer, String> transactionIdsByPosition = new HashMap<>();
    final Set<String> revokedTokens = new HashSet<>();

    /** Global account data. An event's stream position is its index + 1. */
    final List<byte[]> accountData = new ArrayList<>();

    /** Runs before each slice of a sync request. */
    Runnable beforeTokenCheck = () -> {};

    private ReadMarker marker = ReadMarker.createEmpty(ReadMarker.UNTHREADED);
    private long markerStreamPosition;

    /** A receipt advances the stream, here through an account data event. */
    void addReceipt(RoomView view, int position) {
        marker = marker.advanceTo(view, position);
        markerStreamPosition = accountData.size() + 1L;
        accountData.add(TestServer.toJson("{'type':'m.fully_read','content':{}}"));
    }

    @Override
    public Viewer authenticateRequest(Request request) {
        Viewer viewer = new Viewer(request.getAccessToken(), "DEVICE", request.getAccessToken());
        requireValidToken(viewer);
        return viewer;
    }

    @Override
    public void requireValidToken(Viewer viewer) {
        beforeTokenCheck.run();
        if (revokedTokens.contains(viewer.tokenHash())) {
            throw new MatrixException(401, "M_UNKNOWN_TOKEN", "the access token is revoked");
        }
    }

    @Override
    public String findTransactionId(Viewer viewer, Room room, int position) {
        return transactionIdsByPosition.get(position);
    }

    @Override
    public JsonNode findFilter(String userId, String filterId) {
        return null;
    }

    @Override
    public long getStreamPosition() {
        return accountData.size();
    }

    @Override
    public List<byte[]> getAccountData(String userId, Room room, long sincePosition) {
        return room == null ? List.copyOf(accountData.subList((int) sincePosition, accountData.size())) : List.of();
    }

    @Override
    public byte[] getReceiptEvent(String userId, Room room, long sincePosition) {
        return null;
    }

    @Override
    public List<ReadMarker> getReadMarkers(String userId, Room room, long sincePosition) {
        return markerStreamPosition > sincePosition ? List.of(marker) : List.of();
    }

    @Override
    public List<ReadMarker> getArchivedMarkers(String userId, Room room, IntStream threadRoots) {
        return List.of();
    }

    @Override
    public boolean isForgotten(String userId, Room room) {
        return forgottenRoomIds.contains(room.getId());
    }

    @Override
    public boolean isInviteDeclined(String userId, Room room) {
        return false;
    }
}
