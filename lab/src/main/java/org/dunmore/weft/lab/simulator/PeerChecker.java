package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.PackCodec;

/** Checks how honest servers treat their peers: what they let them read, and whom they throttle. */
final class PeerChecker implements Simulation.FrameListener {

    private record StreamKey(SimulatedServer source, SimulatedServer subscriber, int streamId) {}

    private record EventKey(ServerKey origin, int sequence, long timestamp) {}

    private record ReceiptKey(SimulatedServer offerer, EventId eventId) {}

    private static final class PartialPack {
        final ByteWriter bytes = new ByteWriter();
        boolean restricted;
    }

    private final Simulation simulation;
    private final Map<StreamKey, PartialPack> partialPacks = new HashMap<>();
    private final Set<ReceiptKey> settledReceipts = new HashSet<>();
    private final Map<StreamKey, Message.Subscribe> subscriptions = new HashMap<>();

    PeerChecker(Simulation simulation) {
        this.simulation = simulation;
    }

    @Override
    public void onFrame(SimulatedServer source, SimulatedServer target, byte[] frame) {
        Message message;
        try {
            message = MessageCodec.decode(frame);
        } catch (MalformedDataException e) {
            if (source.isHonest()) {
                throw new AssertionError(source + " sent a malformed frame", e);
            }
            return;
        }
        if (message instanceof Message.Subscribe subscribe) {
            subscriptions.put(new StreamKey(target, source, subscribe.streamId()), subscribe);
            partialPacks.remove(new StreamKey(target, source, subscribe.streamId()));
        } else if (message instanceof Message.Receipt receipt && receipt.settled()) {
            settledReceipts.add(new ReceiptKey(target, receipt.eventId()));
        } else if (source.isHonest() && message instanceof Message.PackChunk chunk) {
            checkChunk(new StreamKey(source, target, chunk.streamId()), chunk);
        }
    }

    /** Checks a pack when it is complete, if its subscriber lacked the full read right at any of its chunks. */
    private void checkChunk(StreamKey key, Message.PackChunk chunk) {
        Message.Subscribe subscribe = requireNonNull(subscriptions.get(key));
        Room room = key.source.getRoom(subscribe.roomId());
        PartialPack pack = chunk.offset() == 0 ? new PartialPack() : partialPacks.get(key);
        if (pack == null) {
            // The stream resumes a pack whose start another stream carried.
            return;
        }
        pack.bytes.writeBytes(chunk.bytes());
        pack.restricted |= !room.getServers().isJoined(key.subscriber.getName())
                && !mayJoin(room.getCurrentState(), subscribe.joiningUser());
        partialPacks.put(key, pack);
        if (pack.bytes.size() == chunk.packLength()) {
            partialPacks.remove(key);
            if (pack.restricted) {
                checkRestrictedPack(key.source, key.subscriber, room, pack.bytes.toByteArray());
            }
        }
    }

    /** Returns whether any server has ever told {@code offerer} that it holds the event. */
    boolean hasReceipt(SimulatedServer offerer, EventId eventId) {
        return settledReceipts.contains(new ReceiptKey(offerer, eventId));
    }

    /** P7: no honest server is accused of invalid data, or of withholding from a member. Forks may be throttled. */
    void checkSuspensions() {
        List<SimulatedServer> servers = simulation.getServers().stream()
                .filter(server -> server.isHonest() && server.isRunning())
                .toList();
        for (SimulatedServer server : servers) {
            for (Node.Suspension suspension : server.getNode().getSuspensions()) {
                if (servers.stream()
                        .anyMatch(peer -> peer.getName().equals(suspension.serverName())
                                && isFalseAccusation(server, peer, suspension))) {
                    throw new AssertionError("P7: " + server + " accuses an honest server: " + suspension);
                }
            }
        }
    }

    private static boolean isFalseAccusation(
            SimulatedServer accuser, SimulatedServer accused, Node.Suspension suspension) {
        if (suspension.evidence().contains("did not deliver")) {
            Room room = accused.findRoom(suspension.roomId());
            return room != null && room.getServers().isJoined(accuser.getName());
        }
        return !suspension.evidence().startsWith("delivered");
    }

    /** A server without a right is sent only the past of state events, any of which can end a join, and only if it ever joined. */
    private static void checkRestrictedPack(SimulatedServer source, SimulatedServer target, Room room, byte[] pack) {
        List<StoredEvent> events =
                IntStream.range(0, room.getLength()).mapToObj(room::getEvent).toList();
        List<StoredEvent> stateEvents = events.stream()
                .filter(event -> event.isState() && event.isAccepted())
                .toList();
        boolean hasJoined = stateEvents.stream()
                .anyMatch(event -> event.getBody().type().equals(EventTypes.MEMBER)
                        && Identifiers.isUserOfServer(event.getSender(), target.getName()));
        EventSet permitted = EventSet.computeCausalPast(
                room,
                stateEvents.stream()
                        .filter(_ -> hasJoined)
                        .mapToInt(StoredEvent::getPosition)
                        .toArray());
        Set<EventKey> permittedKeys = events.stream()
                .filter(permitted::contains)
                .map(event -> new EventKey(
                        room.getOrigin(event).getCertificate().key(), event.getSequence(), event.getTimestamp()))
                .collect(Collectors.toSet());
        for (Pack.Entry entry : PackCodec.decode(pack).entries()) {
            EventKey key = new EventKey(entry.origin(), entry.sequence(), entry.timestamp());
            if (!permittedKeys.contains(key)) {
                throw new AssertionError(source + " sent " + key + " to " + target + ", which may not read it");
            }
        }
    }

    private static boolean mayJoin(RoomState state, String userId) {
        Membership membership = state.getMembership(userId);
        return !userId.isEmpty()
                && membership != Membership.BAN
                && (membership == Membership.INVITE || state.getJoinRule().equals("public"));
    }
}
