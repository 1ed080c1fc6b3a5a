package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UrgentMessages;
import org.dunmore.weft.federation.RoomGateway.BatchProgress;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;

/** A {@link HomesFixture} whose first camps share small rooms. Those are created online, and then all camps go offline. */
final class RoomBatchFixture {
    static final int HUB_SIZE = 6;
    static final long CONTACT_MILLIS = 10_000;

    final HomesFixture homes;
    final Simulation simulation;
    final SimulatedNetwork network;
    final SimulatedServer origin;
    final SimulatedServer destination;

    /** Applies to the messages of each server that {@link #rewriteMessages} has configured. */
    BiFunction<SimulatedServer, Message, Message> rewriter = (_, message) -> message;

    private final long[] sentBatchBytes;

    RoomBatchFixture(long seed, int hubSize, int campCount, BiConsumer<RoomBatchFixture, SimulatedServer> configurer) {
        homes = new HomesFixture(seed, hubSize, campCount, server -> configurer.accept(this, server));
        simulation = homes.simulation;
        network = simulation.getNetwork();
        origin = homes.camps.get(0);
        destination = homes.camps.get(1);
        sentBatchBytes = new long[hubSize + campCount];
        simulation.addFrameListener((source, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Mailbox(MailboxMessage.SignedBatch _)) {
                sentBatchBytes[source.getIndex()] += frame.length;
            }
        });
        network.healNetwork();
        simulation.runFor(30_000);
    }

    RoomBatchFixture(int campCount) {
        this(1, HUB_SIZE, campCount, (_, _) -> {});
    }

    void rewriteMessages(SimulatedServer server) {
        Fixture.rewriteMessages(server, message -> rewriter.apply(server, message));
    }

    RoomId createRoom(SimulatedServer... members) {
        return simulation.createRoom(List.of(members));
    }

    /** Lets the members confirm their tips, and then ends all contacts. */
    void disconnectCamps() {
        simulation.runFor(90_000);
        homes.camps.forEach(network::isolateServer);
        simulation.runFor(600_000);
    }

    void runContacts(SimulatedServer... camps) {
        Stream.of(camps).forEach(camp -> homes.runContact(camp, CONTACT_MILLIS));
    }

    SimulatedUser getUser(SimulatedServer server) {
        return simulation.getUser(server.getIndex());
    }

    /** Sends {@code count} messages of about 400 incompressible bytes, and returns the last. */
    EventId sendMessages(SimulatedServer server, RoomId roomId, int count) {
        return sendEvents(
                server,
                roomId,
                Stream.generate(() -> createContent("")).limit(count).toList());
    }

    EventId sendUrgentMessage(SimulatedServer server, RoomId roomId) {
        return sendEvents(server, roomId, List.of(createContent(",\"" + UrgentMessages.PROPERTY + "\":true")));
    }

    EventId redactEvent(SimulatedServer server, RoomId roomId, EventId target) {
        SimulatedUser user = getUser(server);
        return simulation.awaitResult(user.sendEvents(
                roomId, List.of(user.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + target + "\"}"))));
    }

    BatchProgress getProgress(RoomId roomId, EventId eventId) {
        Room room = origin.getRoom(roomId);
        return origin.getNode().getBatchProgress(room, room.findPosition(eventId), destination.getName());
    }

    long awaitEvent(SimulatedServer server, RoomId roomId, EventId eventId) {
        return simulation.runUntil(
                () -> server.hasEvent(roomId, eventId),
                Simulation.CONVERGENCE_MILLIS,
                () -> server + " lacks " + eventId);
    }

    long countSentBytes(SimulatedServer camp) {
        return network.countBytes(List.of(camp), simulation.getServers());
    }

    long getSentBatchBytes(SimulatedServer server) {
        return sentBatchBytes[server.getIndex()];
    }

    long sumHeldBytes() {
        return homes.hub.stream()
                .mapToLong(server -> homes.getStatus(server).sumHeldUsage().byteCount())
                .sum();
    }

    private String createContent(String suffix) {
        String text = new String(Base64.getEncoder().encode(homes.mail.createRandomBytes(400)), UTF_8);
        return "{\"msgtype\":\"m.text\",\"body\":\"" + text + "\"" + suffix + "}";
    }

    private EventId sendEvents(SimulatedServer server, RoomId roomId, List<String> contents) {
        SimulatedUser user = getUser(server);
        return simulation.awaitResult(user.sendEvents(
                roomId,
                contents.stream()
                        .map(content -> user.createBody("m.room.message", null, content))
                        .toList()));
    }
}
