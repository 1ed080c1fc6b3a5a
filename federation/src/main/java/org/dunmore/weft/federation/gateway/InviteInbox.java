package org.dunmore.weft.federation.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.Receipt;
import org.dunmore.weft.federation.wire.MessageCodec;
import tools.jackson.databind.node.ObjectNode;

/** The invites that other servers have delivered for local users. */
public final class InviteInbox {
    /** Further invites from that server wait in its outbox. */
    private static final int MAX_BYTES_PER_PEER = 1 << 20;

    private final NodeContext context;
    private final Map<String, Integer> bytesByPeer = new HashMap<>();
    /** Lets the frequent request for a user without invites skip the store. It may have users who no longer have any. */
    private final Set<String> invitedUserIds = new HashSet<>();

    private final List<Consumer<String>> listeners = new ArrayList<>();

    public InviteInbox(NodeContext context) {
        this.context = context;
        context.store().scanPrefix(Table.INBOUND_INVITES.createKey(), (key, value) -> {
            invitedUserIds.add(new ByteReader(key, 1, key.length).readTrustedString());
            bytesByPeer.merge(getInvitingServer(decodeInvite(value)), value.length, Integer::sum);
            return true;
        });
    }

    public void addListener(Consumer<String> listener) {
        listeners.add(listener);
    }

    public List<RoomGateway.RemoteInvite> getInvites(String userId) {
        if (!invitedUserIds.contains(userId)) {
            return List.of();
        }
        List<Invite> invites = new ArrayList<>();
        context.store()
                .scanPrefix(
                        Table.INBOUND_INVITES.startKey().writeString(userId).toByteArray(),
                        (_, value) -> invites.add(decodeInvite(value)));
        if (invites.isEmpty()) {
            invitedUserIds.remove(userId);
        }
        return invites.stream()
                .filter(invite -> !isKnownFromRoom(invite))
                .map(invite -> new RoomGateway.RemoteInvite(invite.roomId(), invite.eventId(), invite.strippedState()))
                .toList();
    }

    /** Returns the name of the server that invited {@code userId}, if one did. */
    public Optional<String> findInvitingServer(String userId, RoomId roomId) {
        return Optional.ofNullable(context.store().get(createKey(userId, roomId)))
                .map(value -> getInvitingServer(decodeInvite(value)));
    }

    public void deleteInvite(String userId, RoomId roomId) {
        if (invitedUserIds.contains(userId) && removeStoredInvite(userId, roomId)) {
            listeners.forEach(listener -> listener.accept(userId));
        }
    }

    /** Stores or withdraws an invite, and confirms that once it is durable. */
    public void handleInvite(Connection connection, Invite invite) {
        String peerName = connection.getPeer().getName();
        EventBody member = invite.strippedState().isEmpty()
                ? EventBody.MERGE
                : invite.strippedState().getLast();
        String userId = Objects.requireNonNullElse(member.stateKey(), "");
        ObjectNode content = Json.parseObject(member.content());
        if (!member.type().equals(EventTypes.MEMBER)
                || content == null
                || !Identifiers.isUserOfServer(userId, context.getServerName())) {
            throw new MalformedDataException("the last stripped event is not a member event of a local user");
        }
        boolean settled = true;
        if (!content.path("membership").asString("").equals("invite")) {
            if (findInvitingServer(userId, invite.roomId()).equals(Optional.of(peerName))) {
                deleteInvite(userId, invite.roomId());
            }
        } else if (!Identifiers.isUserOfServer(member.sender(), peerName)) {
            throw new MalformedDataException("the inviting user does not belong to " + peerName);
        } else if (bytesByPeer.getOrDefault(peerName, 0) >= MAX_BYTES_PER_PEER) {
            settled = false;
        } else {
            removeStoredInvite(userId, invite.roomId());
            byte[] value = MessageCodec.encode(invite);
            bytesByPeer.merge(peerName, value.length, Integer::sum);
            context.store().put(createKey(userId, invite.roomId()), value);
            invitedUserIds.add(userId);
            listeners.forEach(listener -> listener.accept(userId));
        }
        Receipt receipt = new Receipt(invite.roomId(), invite.eventId(), settled, List.of());
        context.scheduler().runAfterSync(() -> connection.sendMessage(receipt));
    }

    private boolean removeStoredInvite(String userId, RoomId roomId) {
        byte[] value = context.store().get(createKey(userId, roomId));
        if (value != null) {
            bytesByPeer.merge(getInvitingServer(decodeInvite(value)), -value.length, Integer::sum);
            context.store().delete(createKey(userId, roomId));
        }
        return value != null;
    }

    /** While this server follows the room, the room's own state says who is invited. */
    private boolean isKnownFromRoom(Invite invite) {
        Room room = context.rooms().findRoom(invite.roomId());
        return room != null && room.getServers().isJoined(context.getServerName());
    }

    private static String getInvitingServer(Invite invite) {
        return Identifiers.getServerName(invite.strippedState().getLast().sender());
    }

    private static Invite decodeInvite(byte[] value) {
        return (Invite) MessageCodec.decode(value);
    }

    private static byte[] createKey(String userId, RoomId roomId) {
        ByteWriter key = Table.INBOUND_INVITES.startKey().writeString(userId);
        roomId.write(key);
        return key.toByteArray();
    }
}
