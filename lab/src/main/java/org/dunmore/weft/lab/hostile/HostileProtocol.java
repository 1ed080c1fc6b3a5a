package org.dunmore.weft.lab.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.Ping;
import org.dunmore.weft.federation.wire.Message.Pong;
import org.dunmore.weft.federation.wire.Message.Presence;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/**
 * An honest {@link Node} behind a filter that attacks. It has no I/O, so that a real server and the simulator run the same
 * code. During any attack it connects to every member, asks each for an eager link so that they subscribe to it, and
 * claims to reach all members so that none looks for another path.
 */
public final class HostileProtocol extends ForwardingProtocol {
    static final long TICK_MILLIS = 100;
    private static final int TICKS_PER_CONNECT = 10;
    private static final byte[] PONG_FRAME = MessageCodec.encode(new Pong());

    private record ActiveAttack(Attack attack, Room room) {}

    private final Function<AttackContext, Attack> attackFactory;
    private final Node node;
    private final ServerIdentity signer;
    private final TimeSource time;
    private final RandomGenerator random;
    private final Supplier<@Nullable RoomId> attackedRoomId;
    private final Map<Long, PeerConnection> peers = new LinkedHashMap<>();
    private final Set<String> dialedNames = new HashSet<>();
    private List<Effect> effects = new ArrayList<>();
    private @Nullable ActiveAttack active;
    private long nextTickMillis;
    private long tickCount;

    /**
     * Wraps {@code node}.
     *
     * @param signer the node's own identity; or that of another member, whose events it then relays in collusion
     * @param attackedRoomId asked once a tick; returns null while the server is to behave honestly
     */
    public HostileProtocol(
            Behavior behavior,
            Node node,
            ServerIdentity signer,
            TimeSource time,
            RandomGenerator random,
            Supplier<@Nullable RoomId> attackedRoomId) {
        this(behavior::createAttack, node, signer, time, random, attackedRoomId);
    }

    HostileProtocol(
            Function<AttackContext, Attack> attackFactory,
            Node node,
            ServerIdentity signer,
            TimeSource time,
            RandomGenerator random,
            Supplier<@Nullable RoomId> attackedRoomId) {
        super(node);
        this.attackFactory = attackFactory;
        this.node = node;
        this.signer = signer;
        this.time = time;
        this.random = random;
        this.attackedRoomId = attackedRoomId;
    }

    @Override
    public void onSecured(long connectionId, ServerCertificate certificate) {
        addPeer(connectionId, certificate);
        node.onSecured(connectionId, certificate);
    }

    @Override
    public long onAccepted(ServerCertificate certificate, int roundTripMillis, int handshakeMillis) {
        long connectionId = node.onAccepted(certificate, roundTripMillis, handshakeMillis);
        addPeer(connectionId, certificate);
        return connectionId;
    }

    @Override
    public void onFrame(long connectionId, byte[] frame) {
        PeerConnection peer = peers.get(connectionId);
        if (peer != null) {
            Message message = MessageCodec.decode(frame);
            peer.recordReceived(message);
            boolean permitted = active == null || active.attack.permitsInbound(peer, message);
            node.onFrame(connectionId, permitted ? frame : PONG_FRAME);
        }
    }

    @Override
    public void onWritten(long connectionId, int frameBytes) {
        PeerConnection peer = peers.get(connectionId);
        if (peer != null && peer.recordWritten(frameBytes)) {
            node.onWritten(connectionId, frameBytes);
        }
    }

    @Override
    public void onClosed(long connectionId) {
        peers.remove(connectionId);
        node.onClosed(connectionId);
    }

    @Override
    public long poll() {
        long now = time.getMonotonicMillis();
        if (now >= nextTickMillis) {
            nextTickMillis = now + TICK_MILLIS;
            runTick();
        }
        long delayMillis = Math.min(node.poll(), nextTickMillis - now);
        for (Effect effect : node.drainEffects()) {
            if (effect instanceof Effect.Send(long connectionId, byte[] frame)) {
                if (!forwardFrame(connectionId, frame)) {
                    node.onWritten(connectionId, frame.length);
                    delayMillis = 0;
                }
            } else {
                if (effect instanceof Effect.Close(long connectionId)) {
                    peers.remove(connectionId);
                }
                effects.add(effect);
            }
        }
        return delayMillis;
    }

    @Override
    public List<Effect> drainEffects() {
        List<Effect> drained = effects;
        effects = new ArrayList<>();
        return drained;
    }

    private void addPeer(long connectionId, ServerCertificate certificate) {
        peers.put(connectionId, new PeerConnection(connectionId, certificate.name(), effect -> effects.add(effect)));
    }

    /** Sends a frame of the node unless the attack drops it, and returns whether it did. */
    private boolean forwardFrame(long connectionId, byte[] frame) {
        PeerConnection peer = peers.get(connectionId);
        if (peer == null) {
            return true;
        }
        Message message = MessageCodec.decode(frame);
        if (active != null && !permitsOutbound(active, peer, message)) {
            peer.needsPing = true;
            return false;
        }
        peer.sendFrame(message, frame, true);
        return true;
    }

    private static boolean permitsOutbound(ActiveAttack active, PeerConnection peer, Message message) {
        return switch (message) {
            case Link link when link.roomId().equals(active.room.getId()) -> false;
            case Presence presence when presence.roomId().equals(active.room.getId()) -> false;
            default -> active.attack.permitsOutbound(peer, message);
        };
    }

    private void runTick() {
        RoomId roomId = attackedRoomId.get();
        Room room = roomId == null ? null : node.getRooms().findRoom(roomId);
        if (room == null || room.getChains().findOrigin(signer.certificate().key()) == null) {
            stopAttack();
            return;
        }
        if (active == null) {
            active = new ActiveAttack(
                    attackFactory.apply(new AttackContext(node.getRooms(), room, signer, random)), room);
        }
        if (tickCount++ % TICKS_PER_CONNECT == 0) {
            connectToMembers(room);
        }
        active.attack.startTick();
        for (PeerConnection peer : peers.values()) {
            if (!peer.linked) {
                peer.linked = true;
                peer.sendMessage(new Link(room.getId(), LinkMode.EAGER));
                peer.sendMessage(new Presence(room.getId(), hashMemberNames(room)));
            }
            if (peer.needsPing) {
                peer.needsPing = false;
                peer.sendMessage(new Ping());
            }
            if (peer.isWritable()) {
                active.attack.attackPeer(peer);
            }
        }
    }

    /** Closes every connection, which resets all that the attack has told the peers. */
    private void stopAttack() {
        if (active != null) {
            active = null;
            for (long connectionId : List.copyOf(peers.keySet())) {
                effects.add(new Effect.Close(connectionId));
                onClosed(connectionId);
            }
        }
    }

    /** A pending query makes the node dial its target. */
    private void connectToMembers(Room room) {
        Set<String> names = new LinkedHashSet<>(room.getServers().getJoinedServers());
        names.remove(node.getRooms().getServerName());
        peers.values().forEach(peer -> names.remove(peer.serverName));
        for (String name : names) {
            if (dialedNames.add(name)) {
                var _ = node.sendQuery(name, new byte[0]).whenComplete((_, _) -> dialedNames.remove(name));
            }
        }
    }

    static List<Integer> hashMemberNames(Room room) {
        return room.getServers().getJoinedServers().stream()
                .map(name -> new ByteReader(Sha256.hash(name.getBytes(UTF_8))).readInt())
                .toList();
    }
}
