package org.dunmore.weft.server.client.timeline;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import tools.jackson.databind.JsonNode;

/** User data under a test's control. An access token is the user's ID. */
final class TestUserData implements UserDataSource {
    final Map<Integer, String> transactionIdsByPosition = new HashMap<>();
    final Set<String> revokedTokens = new HashSet<>();

    /** Global account data. An event's stream position is its index + 1. */
    final List<byte[]> accountData = new ArrayList<>();

    private int readPosition = -1;

    /** A receipt advances the stream, here through an account data event. */
    void setReadPosition(int position) {
        readPosition = position;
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
    public int getReadPosition(String userId, Room room) {
        return readPosition;
    }

    @Override
    public boolean isForgotten(String userId, Room room) {
        return false;
    }

    @Override
    public boolean isInviteDeclined(String userId, Room room) {
        return false;
    }
}
