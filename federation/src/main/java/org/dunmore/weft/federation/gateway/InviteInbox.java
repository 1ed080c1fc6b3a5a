package org.dunmore.weft.federation.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReceipt;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.dunmore.weft.federation.wire.MessageCodec;
import tools.jackson.databind.node.ObjectNode;

/**
 * The invites that other servers have delivered for local users. For a user and room it keeps the latest invite of each
 * server, and lists the latest of those, because that one may be withdrawn while an earlier one stays valid.
 */
public final class InviteInbox {
    /** Further invites from that server wait in its outbox. */
    private static final int MAX_BYTES_PER_PEER = 1 << 20;

    /** Invites of users without an account are dropped beyond this, so that they cannot use up the whole limit. */
    private static final int MAX_UNKNOWN_USER_BYTES_PER_PEER = MAX_BYTES_PER_PEER / 2;

    /** {@code number} ends the key. It is 0, and not in the key, for an invite that data format 5 or earlier stored. */
    private record StoredInvite(long number, Invite invite, int byteCount) {}

    private final NodeContext context;
    private final WithdrawnInvites withdrawnInvites;
    private final EndedInvites endedInvites;
    private final Map<String, Integer> bytesByPeer = new HashMap<>();
    /** Lets the frequent request for a user without invites skip the store. It may have users who no longer have any. */
    private final Set<String> invitedUserIds = new HashSet<>();

    private final List<Consumer<String>> listeners = new ArrayList<>();
    private Predicate<String> hasAccount = _ -> true;

    public InviteInbox(NodeContext context) {
        this.context = context;
        withdrawnInvites = new WithdrawnInvites(context);
        endedInvites = new EndedInvites(context.store());
        context.store().scanPrefix(Table.INBOUND_INVITES.createKey(), (key, value) -> {
            invitedUserIds.add(new ByteReader(key, 1, key.length).readTrustedString());
            bytesByPeer.merge(getInvitingServer(decodeInvite(value)), value.length, Integer::sum);
            return true;
        });
    }

    public void addListener(Consumer<String> listener) {
        listeners.add(listener);
    }

    public void setAccountPredicate(Predicate<String> predicate) {
        hasAccount = predicate;
    }

    /** Implements {@link RoomGateway#isInviteWithdrawn}. */
    public boolean isInviteWithdrawn(String userId, RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        StateEvent member = room == null || isFollowed(roomId)
                ? null
                : room.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null && withdrawnInvites.isWithdrawn(roomId, member.getId());
    }

    public List<RoomGateway.RemoteInvite> getInvites(String userId) {
        if (!invitedUserIds.contains(userId)) {
            return List.of();
        }
        List<Invite> invites = readInvites(context.store(), userId);
        if (invites.isEmpty()) {
            invitedUserIds.remove(userId);
        }
        Map<RoomId, RoomGateway.RemoteInvite> latestInvites = new LinkedHashMap<>();
        invites.stream()
                .filter(invite -> !hasOverridingMembership(invite) && !isDecidedByRoom(invite))
                .forEach(invite -> latestInvites.put(
                        invite.roomId(),
                        new RoomGateway.RemoteInvite(invite.roomId(), invite.eventId(), invite.strippedState())));
        return List.copyOf(latestInvites.values());
    }

    private static List<Invite> readInvites(KeyValueStore store, String userId) {
        List<Invite> invites = new ArrayList<>();
        store.scanPrefix(
                Table.INBOUND_INVITES.startKey().writeString(userId).toByteArray(),
                (_, value) -> invites.add(decodeInvite(value)));
        return invites;
    }

    /** Returns the names of the servers that invited {@code userId}, the latest first. */
    public List<String> listInvitingServers(String userId, RoomId roomId) {
        return listStoredInvites(userId, roomId).reversed().stream()
                .map(stored -> getInvitingServer(stored.invite))
                .toList();
    }

    public List<RoomGateway.EndedInvite> listEndedInvites(String userId, int startNumber) {
        return endedInvites.listInvites(userId, startNumber);
    }

    public void deleteInvite(String userId, RoomId roomId) {
        List<StoredInvite> invites = invitedUserIds.contains(userId) ? listStoredInvites(userId, roomId) : List.of();
        invites.forEach(this::removeStoredInvite);
        if (!invites.isEmpty()) {
            endedInvites.addInvite(userId, roomId);
            listeners.forEach(listener -> listener.accept(userId));
        }
    }

    /** Stores or withdraws an invite, and confirms that once it is durable. */
    public void handleInvite(Connection connection, Invite invite) {
        sendReceipt(connection, invite, applyInvite(connection.getPeer().getName(), invite));
    }

    /** Stores or withdraws an invite from the authenticated server {@code peerName}. */
    public InviteStatus applyInvite(String peerName, Invite invite) {
        return isValidInvite(peerName, invite) ? addInvite(invite) : withdrawInvite(peerName, invite);
    }

    public void handleUpdate(Connection connection, Invite invite) {
        sendReceipt(connection, invite, applyUpdate(connection.getPeer().getName(), invite));
    }

    /** Replaces the stored copy of {@code invite}. An invite that the user has answered is not stored again. */
    public InviteStatus applyUpdate(String peerName, Invite invite) {
        if (!isValidInvite(peerName, invite)) {
            throw new MalformedDataException("the membership of an updated invite is not invite");
        }
        String userId = getInvitee(invite);
        InviteStatus status;
        Optional<StoredInvite> stored = findStoredCopy(invite);
        if (stored.isPresent()) {
            removeStoredInvite(stored.get());
            listeners.forEach(listener -> listener.accept(userId));
            status = addInvite(invite);
        } else if (hasAccount.test(userId)) {
            status = InviteStatus.STORED;
        } else {
            status = isFollowed(invite.roomId()) ? InviteStatus.UNKNOWN_USER : addInvite(invite);
        }
        return status == InviteStatus.INBOX_FULL ? InviteStatus.DROPPED : status;
    }

    public void handleRedaction(Connection connection, Invite version) {
        sendReceipt(connection, version, applyRedaction(version));
    }

    /** Redacts what {@code version} lacks of the stored invite. Any server may do that, as it may withdraw the invite. */
    public InviteStatus applyRedaction(Invite version) {
        findStoredCopy(version).ifPresent(stored -> {
            removeStoredInvite(stored);
            storeInvite(stored.number, StrippedState.redactDifferences(stored.invite, version));
        });
        return InviteStatus.STORED;
    }

    /** Returns {@code invite} without the text that its stored copy lacks, for a message that may be older than that copy. */
    public Invite restrictToStoredCopy(Invite invite) {
        return findStoredCopy(invite)
                .map(stored -> StrippedState.redactDifferences(invite, stored.invite))
                .orElse(invite);
    }

    /** Returns true for an invite and false for a withdrawal. Throws {@link MalformedDataException} for anything else. */
    private boolean isValidInvite(String peerName, Invite invite) {
        EventBody member = invite.strippedState().isEmpty()
                ? EventBody.MERGE
                : invite.strippedState().getLast();
        ObjectNode content = Json.parseObject(member.content());
        if (!member.type().equals(EventTypes.MEMBER)
                || content == null
                || !Identifiers.isUserOfServer(getInvitee(invite), context.getServerName())) {
            throw new MalformedDataException("the last stripped event is not a member event of a local user");
        }
        boolean isInvite = content.path("membership").asString("").equals("invite");
        if (isInvite && !Identifiers.isUserOfServer(member.sender(), peerName)) {
            throw new MalformedDataException("the inviting user does not belong to " + peerName);
        }
        return isInvite;
    }

    private InviteStatus addInvite(Invite invite) {
        String userId = getInvitee(invite);
        InviteStatus success = hasAccount.test(userId) ? InviteStatus.STORED : InviteStatus.UNKNOWN_USER;
        if (isDecidedByRoom(invite)) {
            return success;
        }
        String peerName = getInvitingServer(invite);
        int byteCount = bytesByPeer.getOrDefault(peerName, 0);
        if (withdrawnInvites.isWithdrawn(invite.roomId(), invite.eventId())
                || (success == InviteStatus.UNKNOWN_USER && byteCount >= MAX_UNKNOWN_USER_BYTES_PER_PEER)) {
            return InviteStatus.DROPPED;
        }
        if (byteCount >= MAX_BYTES_PER_PEER) {
            return InviteStatus.INBOX_FULL;
        }
        List<StoredInvite> earlierInvites = listStoredInvites(userId, invite.roomId());
        earlierInvites.stream()
                .filter(stored -> getInvitingServer(stored.invite).equals(peerName))
                .forEach(this::removeStoredInvite);
        storeInvite(earlierInvites.isEmpty() ? 1 : earlierInvites.getLast().number + 1, invite);
        return success;
    }

    private void storeInvite(long number, Invite invite) {
        String userId = getInvitee(invite);
        byte[] value = MessageCodec.encode(invite);
        bytesByPeer.merge(getInvitingServer(invite), value.length, Integer::sum);
        context.store().put(createKey(invite, number), value);
        invitedUserIds.add(userId);
        listeners.forEach(listener -> listener.accept(userId));
    }

    /** Any server may withdraw an invite, because only one that could read the room knows the invite's event ID. */
    private InviteStatus withdrawInvite(String peerName, Invite withdrawal) {
        String userId = getInvitee(withdrawal);
        if (hasAccount.test(userId) && !withdrawnInvites.isWithdrawn(withdrawal.roomId(), withdrawal.eventId())) {
            endedInvites.addInvite(userId, withdrawal.roomId());
        }
        withdrawnInvites.addWithdrawal(peerName, withdrawal.roomId(), withdrawal.eventId());
        findStoredCopy(withdrawal).ifPresent(this::removeStoredInvite);
        listeners.forEach(listener -> listener.accept(userId));
        return InviteStatus.WITHDRAWN;
    }

    private void sendReceipt(Connection connection, Invite invite, InviteStatus status) {
        InviteReceipt receipt = new InviteReceipt(invite.roomId(), invite.eventId(), status);
        context.scheduler().runAfterSync(() -> connection.sendMessage(receipt));
    }

    /** Returns the invites in the order of their arrival. */
    private List<StoredInvite> listStoredInvites(String userId, RoomId roomId) {
        List<StoredInvite> invites = new ArrayList<>();
        byte[] prefix = createPrefix(userId, roomId);
        context.store().scanPrefix(prefix, (key, value) -> {
            long number = key.length == prefix.length ? 0 : new ByteReader(key, prefix.length, key.length).readLong();
            return invites.add(new StoredInvite(number, decodeInvite(value), value.length));
        });
        return invites;
    }

    private Optional<StoredInvite> findStoredCopy(Invite invite) {
        return invite.strippedState().isEmpty()
                ? Optional.empty()
                : listStoredInvites(getInvitee(invite), invite.roomId()).stream()
                        .filter(stored -> stored.invite.eventId().equals(invite.eventId()))
                        .findFirst();
    }

    /** Returns whether this server's copy of the room holds {@code invite}, and is current or has replaced the invite. */
    private boolean isDecidedByRoom(Invite invite) {
        Room room = context.rooms().findRoom(invite.roomId());
        int position = room == null ? -1 : room.findPosition(invite.eventId());
        if (room == null || position < 0) {
            return false;
        }
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, getInvitee(invite));
        return isFollowed(invite.roomId())
                || member == null
                || member.getMembership() != Membership.INVITE
                || member.hasReplaced(position);
    }

    /** A followed room can lack an invite, if another local user has joined through a member that lacked it. */
    private boolean hasOverridingMembership(Invite invite) {
        Room room = context.rooms().findRoom(invite.roomId());
        if (room == null || !isFollowed(invite.roomId())) {
            return false;
        }
        Membership membership = room.getCurrentState().getMembership(getInvitee(invite));
        return membership != Membership.NONE && membership != Membership.LEAVE;
    }

    private static String getInvitee(Invite invite) {
        return Objects.requireNonNullElse(invite.strippedState().getLast().stateKey(), "");
    }

    private void removeStoredInvite(StoredInvite stored) {
        bytesByPeer.merge(getInvitingServer(stored.invite), -stored.byteCount, Integer::sum);
        context.store().delete(createKey(stored.invite, stored.number));
    }

    /** While this server follows the room, the room's own state decides about the invites that it holds. */
    private boolean isFollowed(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return room != null && room.getServers().isJoined(context.getServerName());
    }

    private static String getInvitingServer(Invite invite) {
        return Identifiers.getServerName(invite.strippedState().getLast().sender());
    }

    private static Invite decodeInvite(byte[] value) {
        return (Invite) MessageCodec.decode(value);
    }

    private static byte[] createKey(Invite invite, long number) {
        ByteWriter key = new ByteWriter().writeBytes(createPrefix(getInvitee(invite), invite.roomId()));
        return (number == 0 ? key : key.writeLong(number)).toByteArray();
    }

    private static byte[] createPrefix(String userId, RoomId roomId) {
        ByteWriter key = Table.INBOUND_INVITES.startKey().writeString(userId);
        roomId.write(key);
        return key.toByteArray();
    }
}
