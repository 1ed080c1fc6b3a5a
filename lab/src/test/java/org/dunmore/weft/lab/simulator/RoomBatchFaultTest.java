package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.lab.simulator.RoomBatchFixture.HUB_SIZE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.RoomGateway.BatchProgress;
import org.dunmore.weft.federation.mailbox.Envelope;
import org.dunmore.weft.federation.mailbox.RoomLane;
import org.dunmore.weft.federation.mailbox.RoomQueue;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.RoomSection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults of homes and of both ends cost room batches only time. */
class RoomBatchFaultTest {
    private RoomBatchFixture camps;
    private RoomId roomId;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void homeThatDropsBatchesAndReceiptsCostsOneContact(int hubIndex) {
        startChat(2);
        camps.rewriter = (server, message) ->
                server.getIndex() == hubIndex && isBatchOrReceipt(message) ? new Message.Pong() : message;
        EventId eventId = camps.sendMessages(camps.origin, roomId, 5);

        camps.runContacts(camps.origin, camps.origin, camps.destination, camps.destination);

        assertThat(camps.destination.hasEvent(roomId, eventId)).isTrue();
    }

    @Test
    void campsDialEachOtherIfAllHomesDropBatches() {
        startChat(2);
        camps.rewriter = (server, message) ->
                camps.homes.hub.contains(server) && isBatchOrReceipt(message) ? new Message.Pong() : message;
        camps.sendMessages(camps.origin, roomId, 5);

        camps.network.healNetwork();

        assertThat(awaitConvergence()).isGreaterThan(30_000);
    }

    @Test
    void campsDialEachOtherAtOnceWithoutTheHub() {
        startChat(2);
        camps.sendMessages(camps.origin, roomId, 5);
        camps.simulation.runFor(60_000);

        camps.network.healNetwork(List.of(camps.origin), List.of(camps.destination));

        assertThat(awaitConvergence()).isLessThan(15_000);
    }

    @Test
    void memberPassesOnWhatADeadOriginSentOnlyToIt() {
        startChat(3);
        SimulatedServer third = camps.homes.camps.getLast();
        camps.rewriter = (_, message) -> message instanceof Message.Mailbox(MailboxMessage.SignedBatch batch)
                        && MailboxMessage.QueueId.read(new ByteReader(batch.bytes()))
                                .equals(new MailboxMessage.QueueId(camps.origin.getName(), third.getName(), true))
                ? new Message.Pong()
                : message;
        camps.homes.camps.forEach(camps.homes::startContact);
        camps.simulation.runFor(60_000);
        EventId eventId = camps.sendMessages(camps.origin, roomId, 5);
        camps.awaitEvent(camps.destination, roomId, eventId);
        camps.origin.kill();

        assertThat(camps.awaitEvent(third, roomId, eventId)).isGreaterThan(5000);
    }

    @Test
    void wipedHomesGetTheBatchAgain() {
        startChat(2);
        EventId eventId = camps.sendMessages(camps.origin, roomId, 5);
        camps.runContacts(camps.origin);
        for (SimulatedServer home : camps.homes.hub) {
            restartServer(home, SimulatedServer::wipeDisk);
            camps.simulation.runFor(30_000);
        }
        camps.simulation.runFor(300_000);

        camps.homes.runContact(camps.origin, 30_000);
        camps.homes.runContact(camps.destination, 30_000);

        assertThat(camps.destination.hasEvent(roomId, eventId)).isTrue();
    }

    @Test
    void restoredHomesReplayWithoutEffect() {
        startChat(2);
        camps.sendMessages(camps.origin, roomId, 5);
        camps.runContacts(camps.origin);
        List<SimulatedServer.Snapshot> snapshots =
                camps.homes.hub.stream().map(SimulatedServer::takeSnapshot).toList();
        camps.runContacts(camps.destination, camps.origin);
        camps.homes.hub.forEach(home -> restartServer(home, _ -> home.restoreDisk(snapshots.get(home.getIndex()))));
        camps.simulation.runFor(60_000);
        camps.sendMessages(camps.origin, roomId, 1);

        camps.runContacts(camps.origin, camps.destination);

        assertThat(camps.simulation.hasConverged(roomId, camps.homes.camps)).isTrue();
        assertThat(camps.sumHeldBytes()).isZero();
    }

    @Test
    void campsThatRestartBeforeEachContactUploadEachEventOnce() {
        startChat(2);
        EventId eventId = camps.sendMessages(camps.origin, roomId, 30);

        for (SimulatedServer camp : List.of(camps.origin, camps.origin, camps.destination, camps.origin)) {
            restartServer(camp, _ -> {});
            camps.simulation.runFor(60_000);
            camps.homes.runContact(camp, 20_000);
        }

        assertThat(camps.getProgress(roomId, eventId)).isEqualTo(BatchProgress.DELIVERED);
        assertThat(camps.destination.hasEvent(roomId, eventId)).isTrue();
        assertThat(camps.getSentBatchBytes(camps.origin)).isBetween(12_000L, 16_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredCampGetsBothEndsEventsBack(boolean writesAfterRestore) {
        startChat(2);
        SimulatedServer.Snapshot snapshot = camps.destination.takeSnapshot();
        EventId ownId = camps.sendMessages(camps.destination, roomId, 2);
        EventId otherId = camps.sendMessages(camps.origin, roomId, 2);
        camps.runContacts(camps.origin, camps.destination, camps.origin, camps.destination);
        restartServer(camps.destination, server -> server.restoreDisk(snapshot));
        camps.simulation.runFor(60_000);
        if (writesAfterRestore) {
            camps.sendMessages(camps.destination, roomId, 5);
        }

        for (int round = 0; round < 5; round++) {
            camps.homes.runContact(camps.destination, 20_000);
            camps.homes.runContact(camps.origin, 20_000);
        }

        assertThat(List.of(ownId, otherId)).allMatch(eventId -> camps.destination.hasEvent(roomId, eventId));
        assertThat(camps.simulation.hasConverged(roomId, camps.homes.camps)).isTrue();
    }

    @Test
    void eventThatAWipedCampSkipsIsNotDeliveredUntilBothAreOnline() {
        EventId eventId = sendToWipedCamp();

        assertThat(camps.getProgress(roomId, eventId)).isEqualTo(BatchProgress.WAITING);
        camps.network.healNetwork();
        camps.awaitEvent(camps.destination, roomId, eventId);
        camps.simulation.runFor(60_000);

        assertThat(camps.getProgress(roomId, eventId)).isEqualTo(BatchProgress.DELIVERED);
    }

    @Test
    @ExpectedToFail(
            value = "a room that a server has lost returns only over a connection or in a bundle",
            withExceptions = AssertionError.class)
    void wipedCampGetsItsRoomBackThroughHomes() {
        EventId eventId = sendToWipedCamp();

        camps.runContacts(camps.destination, camps.origin, camps.destination);

        assertThat(camps.destination.hasEvent(roomId, eventId)).isTrue();
    }

    @Test
    void invalidPackSuspendsItsOriginAndNotTheHome() {
        startChat(2);
        byte[] payload = RoomSection.encodeSections(List.of(
                new RoomSection(roomId, new byte[] {1, 2, 3}, false, List.of(), false, List.of(), List.of(), false)));
        List<String> suspendedNames = new ArrayList<>();
        camps.simulation.repeatAction(
                100,
                () -> camps.destination
                        .getNode()
                        .getSuspensions()
                        .forEach(suspension -> suspendedNames.add(suspension.serverName())));
        sendPayloads(payload, new byte[] {5, 1});

        camps.runContacts(camps.origin, camps.destination, camps.origin);

        assertThat(suspendedNames).containsOnly(camps.origin.getName());
        assertThat(camps.homes.getStatus(camps.origin).pendingDestinations()).isEmpty();
    }

    @Test
    void batchIsSealedAgainForAReplacedKey() {
        startChat(2);
        EventId eventId = camps.sendMessages(camps.origin, roomId, 5);
        camps.runContacts(camps.origin);
        restartServer(camps.destination, SimulatedServer::replaceKey);

        for (SimulatedServer camp : List.of(camps.destination, camps.origin, camps.destination)) {
            camps.homes.runContact(camp, 30_000);
        }

        assertThat(camps.destination.hasEvent(roomId, eventId)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serverWithoutTheFeatureGetsNoBatchAndIsDialed(boolean isHub) {
        camps = new RoomBatchFixture(1, HUB_SIZE, 2, (fixture, server) -> {
            if (isHub ? server.getIndex() < HUB_SIZE : server.getIndex() == HUB_SIZE + 1) {
                Fixture.rewriteMessages(server, RoomBatchFaultTest::removeFeature);
            }
        });
        roomId = camps.simulation.createRoom(camps.homes.camps);
        camps.disconnectCamps();
        camps.sendMessages(camps.origin, roomId, 5);

        camps.network.healNetwork();

        assertThat(awaitConvergence()).isLessThan(15_000);
        assertThat(camps.homes.sentBatchCounts[camps.origin.getIndex()]).isZero();
    }

    private void startChat(int campCount) {
        camps = new RoomBatchFixture(1, HUB_SIZE, campCount, (fixture, server) -> {
            if (server.getIndex() < HUB_SIZE) {
                fixture.rewriteMessages(server);
            }
        });
        roomId = camps.simulation.createRoom(camps.homes.camps);
        camps.disconnectCamps();
    }

    private EventId sendToWipedCamp() {
        startChat(2);
        restartServer(camps.destination, SimulatedServer::wipeDisk);
        camps.homes.runContact(camps.destination, 60_000);
        EventId eventId = camps.sendMessages(camps.origin, roomId, 1);
        List.of(camps.origin, camps.destination, camps.origin).forEach(camp -> camps.homes.runContact(camp, 30_000));
        return eventId;
    }

    /** Replaces the origin's queue for the destination by one with {@code payloads}. */
    private void sendPayloads(byte[]... payloads) {
        ArrayDeque<byte[]> remaining = new ArrayDeque<>(List.of(payloads));
        RoomQueue.Source source = new RoomQueue.Source() {
            @Override
            public void prepareContent() {}

            @Override
            public RoomQueue.Backlog findBacklog() {
                return remaining.isEmpty() ? null : new RoomQueue.Backlog(0, false);
            }

            @Override
            public RoomQueue.Entry createEntry() {
                return new RoomQueue.Entry(new byte[0], new RoomLane.Content(Envelope.NONE, remaining.remove()));
            }

            @Override
            public void handleDelivered(byte[] summary) {}
        };
        Node node = camps.origin.getNode();
        camps.origin
                .getProcess()
                .runTask(() -> node.getMailbox()
                        .getRoomLane()
                        .openQueue(node.getDirectory().getPeer(camps.destination.getName()), source)
                        .requestSend());
    }

    private long awaitConvergence() {
        return camps.simulation.awaitConvergence(roomId, camps.homes.camps);
    }

    private static void restartServer(SimulatedServer server, Consumer<SimulatedServer> change) {
        server.kill();
        change.accept(server);
        server.start();
    }

    private static boolean isBatchOrReceipt(Message message) {
        return message instanceof Message.Mailbox(MailboxMessage body)
                && (body instanceof MailboxMessage.SignedBatch || body instanceof MailboxMessage.SignedReceipt);
    }

    private static Message removeFeature(Message message) {
        return message instanceof Message.Hello hello
                ? new Message.Hello(
                        hello.features().stream()
                                .filter(name -> !name.equals(MailboxMessage.HomeRequest.FEATURE))
                                .toList(),
                        hello.siteName(),
                        hello.run(),
                        hello.release())
                : message;
    }
}
