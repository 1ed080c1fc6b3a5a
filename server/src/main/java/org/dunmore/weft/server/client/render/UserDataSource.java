package org.dunmore.weft.server.client.render;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The data of local users that the reading endpoints need from the rest of the client API. */
public interface UserDataSource {
    /** Returns the device that sent {@code request}, or throws {@link MatrixException}. */
    Viewer authenticateRequest(Request request);

    /** Returns a joined user of {@code room} as whom {@code request} may act, because it has the token of that user's service. */
    default @Nullable Viewer findServiceMember(Request request, Room room) {
        return null;
    }

    /** Throws {@link MatrixException} if the access token of {@code viewer} has been revoked. */
    void requireValidToken(Viewer viewer);

    /** Returns the transaction ID if this device sent the event at {@code position}, whose sender is the viewer. */
    @Nullable
    String findTransactionId(Viewer viewer, Room room, int position);

    @Nullable
    JsonNode findFilter(String userId, String filterId);

    /** Returns whether this disk lacks the filter, and the server log can still return it. */
    boolean mayLackFilter(String userId, String filterId);

    /** Returns the counter that stamps account data and receipts. It is 0 before the first change. */
    long getStreamPosition();

    /** Returns the rendered account data events stamped after {@code sincePosition}; global ones if room is null. */
    List<byte[]> getAccountData(String userId, @Nullable Room room, long sincePosition);

    /** Returns an {@code m.receipt} event with the receipts stamped after {@code sincePosition}, if there are any. */
    byte @Nullable [] getReceiptEvent(String userId, Room room, long sincePosition);

    /** Returns an {@code m.typing} event if the room's typing users changed after {@code sincePosition}. */
    byte @Nullable [] getTypingEvent(Room room, long sincePosition);

    /** Returns what the user's receipts that were stamped after {@code sincePosition} cover. */
    List<ReadMarker> getReadMarkers(String userId, Room room, long sincePosition);

    /** Returns what receipts that {@link #getReadMarkers} no longer lists cover of the threads with {@code threadRoots}. */
    List<ReadMarker> getArchivedMarkers(String userId, Room room, IntStream threadRoots);

    PushRules getPushRules(String userId);

    /** Returns the user's pending knocks on rooms that this server is not in. The last stripped event of each is the knock. */
    default List<RoomGateway.RemoteInvite> listOwnKnocks(String userId) {
        return List.of();
    }

    /** Returns, as member events, the pending knocks that members have published for users of other servers. */
    default List<ObjectNode> listPublishedKnocks(Room room) {
        return List.of();
    }

    /** Like {@link #listPublishedKnocks}, for one user. */
    default @Nullable ObjectNode findPublishedKnock(Room room, String userId) {
        return null;
    }

    boolean isForgotten(String userId, Room room);

    /** Returns whether the user has declined the invite that the local state of {@code room} still has. */
    boolean isInviteDeclined(String userId, Room room);

    /** Returns whether the user has a pending or withdrawn invite to {@code roomId} that may be for a lost account, and so must not be shown yet. */
    boolean isInviteWithheld(String userId, RoomId roomId);
}
