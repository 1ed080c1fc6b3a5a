package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.dunmore.weft.core.auth.JoinRule;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/**
 * Refuses a client's request that would make an encrypted room public or too large, or give it a member whom keys cannot
 * reach. Each check completes normally, or throws or fails with {@link MatrixException}.
 */
public final class EncryptionPolicy {
    private static final CompletableFuture<Void> PERMITTED = CompletableFuture.completedFuture(null);
    private static final String PUBLIC = JoinRule.PUBLIC.getJsonValue();

    private final ServerContext context;
    private final RemoteKeys remoteKeys;
    private final int maxMemberCount;

    EncryptionPolicy(ServerContext context, RemoteKeys remoteKeys) {
        this.remoteKeys = remoteKeys;
        this.context = context;
        maxMemberCount = context.config().client().maxEncryptedMembers();
    }

    /** Checks the initial events of an encrypted room. */
    public CompletableFuture<Void> checkNewRoom(List<EventBody> events) {
        Set<String> members = new LinkedHashSet<>();
        for (EventBody event : events) {
            switch (event.type()) {
                case EventTypes.ENCRYPTION -> requireAlgorithm(Contents.parseContent(event));
                case EventTypes.JOIN_RULES -> requireJoinRule(getJoinRule(Contents.parseContent(event)));
                case EventTypes.MEMBER -> members.add(requireNonNull(event.stateKey()));
                default -> {}
            }
        }
        return checkMembers(events.getFirst().sender(), members.size(), members);
    }

    public CompletableFuture<Void> checkStateEvent(
            RoomId roomId, String senderId, String type, String stateKey, Supplier<ObjectNode> content) {
        Room room = context.rooms().findRoom(roomId);
        RoomState state = room == null ? RoomState.EMPTY : room.getCurrentState();
        // A refusal would describe the room to a user who is not in it.
        if (state.getMembership(senderId) != Membership.JOIN) {
            return PERMITTED;
        }
        if (type.equals(EventTypes.ENCRYPTION)) {
            requireAlgorithm(content.get());
            requireJoinRule(state.getJoinRule());
            List<String> members = EncryptedRooms.streamMembers(state).toList();
            return checkMembers(senderId, members.size(), members);
        }
        if (!EncryptedRooms.isEncrypted(state)) {
            return PERMITTED;
        }
        if (type.equals(EventTypes.JOIN_RULES)) {
            requireJoinRule(getJoinRule(content.get()));
        } else if (type.equals(EventTypes.MEMBER)
                && Identifiers.isUserId(stateKey)
                && Membership.parse(content.get().path("membership").stringValue("")) == Membership.INVITE) {
            return checkMembers(
                    senderId,
                    1
                            + EncryptedRooms.streamMembers(state)
                                    .filter(userId -> !userId.equals(stateKey))
                                    .count(),
                    List.of(stateKey));
        }
        return PERMITTED;
    }

    /** Another server can encrypt a room, whatever the setting of this one. */
    public void checkMessage(String type) {
        if (type.equals(KeyCitations.ENCRYPTED_TYPE)) {
            requireEnabled();
        }
    }

    /** Only an invitee is told that {@code room} is encrypted. The authorization rules refuse everybody else. */
    public void checkJoin(Room room, String userId) {
        RoomState state = room.getCurrentState();
        if (EncryptedRooms.isEncrypted(state) && state.getMembership(userId) == Membership.INVITE) {
            requireEnabled();
        }
    }

    private void requireEnabled() {
        if (maxMemberCount == 0) {
            throw MatrixException.createForbiddenError(
                    "client.max_encrypted_members is 0, so this server's users cannot use encrypted rooms");
        }
    }

    private CompletableFuture<Void> checkMembers(String senderId, long memberCount, Collection<String> newMembers) {
        if (memberCount > maxMemberCount) {
            throw MatrixException.createForbiddenError("the encrypted room would have " + memberCount
                    + " joined and invited users, and client.max_encrypted_members is " + maxMemberCount
                    + ": each room key costs 1.4 kB for each device");
        }
        Set<String> fallbackUserIds = new HashSet<>();
        return SlicedLoop.runActions(context, newMembers, userId -> {
                    if (remoteKeys.hasFallbackKey(userId)) {
                        fallbackUserIds.add(userId);
                    }
                })
                .thenCompose(_ -> remoteKeys.refreshRecords(senderId, newMembers, fallbackUserIds::contains))
                .thenCompose(availabilities -> SlicedLoop.runActions(context, newMembers, userId -> {
                    String serverName = Identifiers.getServerName(userId);
                    Availability availability = availabilities.getOrDefault(serverName, Availability.REACHABLE);
                    requireMailbox(serverName, availability);
                    if (availability == Availability.UNREACHABLE) {
                        requireFallbackKey(userId);
                    } else {
                        remoteKeys.confirmIfKeyless(userId);
                    }
                }));
    }

    /** Throws {@link MatrixException} if {@code serverName} cannot take to-device messages, even after a heal. */
    static void requireMailbox(String serverName, Availability availability) {
        if (availability == Availability.UNKNOWN) {
            throw MatrixException.createNotFoundError("no server named " + serverName + " is known");
        }
        if (availability == Availability.UNSUPPORTED) {
            throw MatrixException.createForbiddenError(
                    "server " + serverName
                            + " runs a release without end-to-end encryption, so keys cannot reach its users until its upgrade");
        }
    }

    private void requireFallbackKey(String userId) {
        if (!remoteKeys.hasFallbackKey(userId)) {
            throw new MatrixException(
                    502,
                    "M_UNKNOWN",
                    "the server of " + userId
                            + " is unreachable, and this server has no fallback key of that user, who could not read the room; retry later");
        }
    }

    private void requireJoinRule(String joinRule) {
        if (joinRule.equals(PUBLIC)) {
            throw MatrixException.createForbiddenError(
                    "a public room cannot be encrypted: anyone could join and read it, and each room key costs 1.4 kB for each device");
        }
    }

    /** The event cannot be undone, and clients cannot send in a room whose algorithm is missing. */
    private static void requireAlgorithm(ObjectNode content) {
        var _ = new JsonFields(content).getString("algorithm");
    }

    private static String getJoinRule(ObjectNode content) {
        return content.path("join_rule").stringValue("");
    }
}
