package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.receipt.ReceiptGate;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.dunmore.weft.federation.wire.ReceiptMessage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class ReadReceiptTest {
    private final Simulation simulation = new Simulation(1, 4);
    private long receiptByteCount;

    @Test
    void receiptsOfBothSidesMergeAndAnIdleRoomSendsNothing() {
        Fixture fixture = Fixture.createFixture(simulation, 4);
        countReceiptBytes(simulation.getServers());
        fixture.sendMessage(0);
        simulation.runFor(120_000);
        assertThat(receiptByteCount).isZero();

        fixture.getNetwork().cutGroups(simulation.selectServers(0, 1), simulation.selectServers(2, 3));
        EventId west = readNewMessage(fixture, 0);
        EventId east = readNewMessage(fixture, 3);
        awaitReceipt(fixture, 3, east, 2);
        fixture.getServer(3).kill();
        simulation.runFor(120_000);
        fixture.getNetwork().healNetwork();
        awaitReceipt(fixture, 0, west, 1, 2);
        awaitReceipt(fixture, 3, east, 0, 1);

        simulation.runFor(300_000);
        receiptByteCount = 0;
        simulation.runFor(3_600_000);
        assertThat(receiptByteCount).isZero();
    }

    @Test
    void restoredServerGetsItsOwnReceiptBackAndReplacesItDespiteItsClock() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        SimulatedServer server = fixture.getServer(1);
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        EventId eventId = readNewMessage(fixture, 1);
        awaitReceipt(fixture, 1, eventId, 0);
        server.kill();
        server.restoreDisk(snapshot);
        server.setClockSkewMillis(-86_400_000);
        server.start();

        awaitReceipt(fixture, 1, eventId, 1);
        awaitReceipt(fixture, 1, readNewMessage(fixture, 1), 0);
    }

    /** The round trips of the recovery make the peer's digest arrive before the room. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void wipedServerGetsTheReceiptsOfARoomThatReturnsAfterTheirDigest(int wipedIndex) {
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 1_000_000, 1200, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        EventId eventId = readNewMessage(fixture, 1 - wipedIndex);
        awaitReceipt(fixture, 1 - wipedIndex, eventId, wipedIndex);

        fixture.restartServer(wipedIndex, SimulatedServer::wipeDisk);
        fixture.awaitConvergence(0, 1);

        awaitReceipt(fixture, 1 - wipedIndex, eventId, wipedIndex);
    }

    @Test
    void seenRecordCrossesASplitAndGoesOnlyToServersWithItsFeature() {
        Fixture.rewriteMessages(
                simulation.getServer(2),
                message -> message instanceof Message.Hello hello
                        ? new Message.Hello(
                                hello.features().stream()
                                        .filter(name -> !name.equals(ReceiptMessage.SEEN_FEATURE))
                                        .toList(),
                                hello.siteName(),
                                hello.run(),
                                hello.release())
                        : message);
        Fixture fixture = Fixture.createFixture(simulation, 3);
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(1, 2));
        EventId eventId = readNewMessage(fixture, 0);
        String subject = ReadReceipt.getSeenSubject(fixture.getUser(0).id());
        ReceiptGate gate = fixture.getServer(0).getNode().getReceipts();
        fixture.getServer(0)
                .getProcess()
                .runTask(() -> gate.publishReceipt(fixture.getRoom(0), subject, createRanges(eventId)));

        fixture.getNetwork().healNetwork();
        awaitReceipt(fixture, 0, eventId, 1, 2);
        simulation.runFor(300_000);

        assertThat(IntStream.range(0, 3)
                        .map(index -> fixture.getServer(index)
                                .getNode()
                                .getReceipts()
                                .listSeenRecords(fixture.getRoom(index))
                                .size()))
                .containsExactly(1, 1, 0);
        countReceiptBytes(simulation.getServers());
        simulation.runFor(3_600_000);
        assertThat(receiptByteCount).isZero();
    }

    @Test
    void receiptThatAnEarlierReleaseSignedEntersTheServerLog() {
        // After a lost key, no peer returns the receipt either.
        new FrameFilter(simulation.getServer(0)).discardMessages(Message.ReadReceipts.class::isInstance);
        simulation.enableServerLogs();
        Fixture fixture = Fixture.createFixture(simulation, 2);
        EventId eventId = readNewMessage(fixture, 1);
        KeyValueStore store = fixture.getServer(1).getNode().getReplicatedStore();
        fixture.getServer(1)
                .getProcess()
                .runTask(() -> store.listKeys(Table.OWN_RECEIPTS.createKey()).forEach(store::delete));
        simulation.runFor(60_000);
        fixture.restartServer(1, _ -> {});
        simulation.runFor(60_000);

        fixture.restartServer(1, SimulatedServer::wipeDisk);
        fixture.awaitConvergence(0, 1);

        awaitReceipt(fixture, 1, eventId, 1);
    }

    @Test
    void laterMemberGetsAReceiptFromBeforeAKeyReplacement() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        EventId eventId = readNewMessage(fixture, 1);
        simulation.runFor(5000);
        fixture.sendMessage(1);
        fixture.getServer(1).kill();
        fixture.getServer(1).replaceKey();
        fixture.getServer(1).start();
        simulation.runFor(10_000);
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));

        awaitReceipt(fixture, 1, eventId, 0, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"signer", "ranges", "version", "room"})
    void memberCannotForgeAReceipt(String forgedField) {
        List<ReadReceipt> forgeries = new ArrayList<>();
        Fixture.rewriteMessages(
                simulation.getServer(1),
                message -> message instanceof Message.ReadReceipts receipts
                        ? new Message.ReadReceipts(receipts.roomId(), 0, new ReceiptMessage.Batch(forgeries))
                        : message);
        Fixture fixture = Fixture.createFixture(simulation, 3);
        countReceiptBytes(simulation.selectServers(1));
        String victim = fixture.getUser(2).id();
        EventId eventId = fixture.sendMessage(0);
        ReadReceipt signed = ReadReceipt.signReceipt(
                fixture.getServer(forgedField.equals("signer") ? 1 : 2).getIdentity(),
                forgedField.equals("room") ? new RoomId(eventId) : fixture.roomId(),
                victim,
                forgedField.equals("version") ? 1 : 2,
                forgedField.equals("ranges") ? List.of() : createRanges(eventId));
        forgeries.add(new ReadReceipt(victim, signed.generation(), 2, createRanges(eventId), signed.signature()));
        readNewMessage(fixture, 1);
        simulation.runFor(60_000);

        assertThat(receiptByteCount).isPositive();
        assertThat(findRanges(fixture, 0, 2)).isEmpty();
        assertThat(findRanges(fixture, 2, 2)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void receiptsBypassAMemberThatWithholdsThem(int hostileIndex) {
        new FrameFilter(simulation.getServer(hostileIndex)).discardMessages(Message.ReadReceipts.class::isInstance);
        Fixture fixture = Fixture.createFixture(simulation, 4);
        int[] honestIndexes =
                IntStream.range(0, 4).filter(index -> index != hostileIndex).toArray();
        for (int index : honestIndexes) {
            awaitReceipt(fixture, index, readNewMessage(fixture, index), honestIndexes);
        }
    }

    @Test
    void bannedServerGetsNoReceiptOnRequest() {
        List<RoomId> requestedIds = new ArrayList<>();
        Fixture.rewriteMessages(
                simulation.getServer(1),
                message -> message instanceof Message.ReadReceipts
                        ? new Message.ReadReceipts(
                                requestedIds.getFirst(), 0, new ReceiptMessage.Inventory(0, List.of()))
                        : message);
        Fixture fixture = Fixture.createFixture(simulation, 3);
        Fixture otherRoom = new Fixture(simulation, simulation.createRoom(simulation.selectServers(0, 1)));
        requestedIds.add(fixture.roomId());
        countReceiptBytes(simulation.selectServers(1));
        fixture.setMembership(0, 1, "ban");
        awaitReceipt(fixture, 0, readNewMessage(fixture, 0), 2);
        List<Message> disclosed = new ArrayList<>();
        simulation.addFrameListener((_, receiver, frame) -> {
            if (receiver.getIndex() == 1
                    && MessageCodec.decode(frame) instanceof Message.ReadReceipts message
                    && message.roomId().equals(fixture.roomId())) {
                disclosed.add(message);
            }
        });
        readNewMessage(otherRoom, 1);
        simulation.runFor(60_000);

        assertThat(receiptByteCount).isPositive();
        assertThat(disclosed).isEmpty();
    }

    @Test
    void bundleCarriesReceipts() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.getNetwork().isolateServer(fixture.getServer(1));
        EventId eventId = readNewMessage(fixture, 1);
        BundleTransport.exchangeBundles(fixture, 1, 0);

        assertThat(findRanges(fixture, 0, 1)).isEqualTo(createRanges(eventId));
    }

    /** The receipts have about 30 kB. The least times are those at 2.5% of the link, or at 500 bytes/s. */
    @ParameterizedTest
    @CsvSource({"2000000, 50, 120", "64000, 140, 300", "16000, 560, 900"})
    void budgetFollowsTheCapacityOfAQuietLink(int bitsPerSecond, int minSeconds, int maxSeconds) {
        assertThat(measureReceiptSeconds(bitsPerSecond, maxSeconds)).isBetween(minSeconds, maxSeconds);
    }

    /** The receipts have about 30 kB, and the link has 100 Mbit/s. */
    @Test
    @ExpectedToFail(
            value = "the budget of receipts does not grow with the capacity of a fast link",
            withExceptions = AssertionError.class)
    void receiptsOfAFullRoomCrossAFastLinkWithinAMinute() {
        assertThat(measureReceiptSeconds(100_000_000, 120)).isLessThanOrEqualTo(60);
    }

    /** Returns the time until the receipts of 248 readers have crossed the link, at most {@code maxSeconds + 1}. */
    private int measureReceiptSeconds(int bitsPerSecond, int maxSeconds) {
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0), simulation.selectServers(1, 2, 3), bitsPerSecond, 600, 0);
        simulation.startServers();
        simulation.runFor(60_000);
        Fixture chat = Fixture.createFixture(simulation, 2);
        RoomId roomId = simulation.createRoom(simulation.selectServers(0, 1));
        List<SimulatedUser> readers = IntStream.range(0, 248)
                .mapToObj(index -> chat.getServer(0).getUser("reader" + index))
                .toList();
        readers.forEach(reader -> simulation.awaitResult(reader.joinRoom(roomId)));
        simulation.runFor(300_000);
        readers.forEach(reader -> publishReceipt(chat.getServer(0), roomId, reader, roomId.createEventId()));
        int seconds = 0;
        SimulatedServer recipient = chat.getServer(1);
        while (seconds <= maxSeconds
                && !readers.stream()
                        .allMatch(reader ->
                                recipient.getNode().getReceipts().findReceipt(recipient.getRoom(roomId), reader.id())
                                        != null)) {
            simulation.runFor(1000);
            seconds++;
        }
        return seconds;
    }

    @Test
    void busyRoomsKeepTheirBudgetOnAThinLinkAndDelayNoDirectChat() {
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1, 2, 3), 16_000, 600, 0);
        simulation.startServers();
        simulation.runFor(60_000);
        Fixture chat = Fixture.createFixture(simulation, 2);
        List<SimulatedUser> readers = IntStream.range(0, 40)
                .mapToObj(index -> chat.getServer(0).getUser("reader" + index))
                .toList();
        List<RoomId> busyIds = new ArrayList<>();
        for (int peerIndex = 1; peerIndex <= 3; peerIndex++) {
            busyIds.add(simulation.createRoom(simulation.selectServers(0, peerIndex)));
            readers.forEach(reader -> simulation.awaitResult(reader.joinRoom(busyIds.getLast())));
        }
        simulation.repeatAction(
                5000,
                () -> busyIds.forEach(roomId -> readers.forEach(
                        reader -> publishReceipt(chat.getServer(0), roomId, reader, roomId.createEventId()))));
        simulation.runFor(60_000);
        countReceiptBytes(simulation.selectServers(0));
        simulation.runFor(300_000);

        assertThat(receiptByteCount / 300).isBetween(25L, 55L);
        EventId eventId = readNewMessage(chat, 0);
        simulation.runFor(5000);
        assertThat(findRanges(chat, 1, 0)).isEqualTo(createRanges(eventId));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void serversAgreeAfterRandomCutsCrashesAndRestores(long seed) {
        Simulation run = new Simulation(seed, 8);
        run.getNetwork().addLink(run.selectServers(0, 1, 2, 3), run.selectServers(4, 5, 6, 7), 1_000_000, 600, 0);
        Fixture fixture = Fixture.createFixture(run, 8);
        List<SimulatedServer.Snapshot> snapshots =
                run.getServers().stream().map(SimulatedServer::takeSnapshot).toList();
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 60; step++) {
            int index = random.nextInt(8);
            SimulatedServer server = run.getServer(index);
            switch (random.nextInt(6)) {
                case 0 -> run.getNetwork().isolateServer(server);
                case 1 -> run.getNetwork().healNetwork();
                case 2 -> {
                    server.kill();
                    if (random.nextBoolean()) {
                        server.restoreDisk(snapshots.get(index));
                    }
                    server.setClockSkewMillis(random.nextInt(-600_000, 600_000));
                    server.start();
                }
                default -> publishReceipt(server, fixture.roomId(), fixture.getUser(index), new EventId(step, 0, 0, 0));
            }
            run.runFor(random.nextInt(10_000));
        }
        run.getNetwork().healNetwork();
        run.runFor(Simulation.CONVERGENCE_MILLIS);

        for (int readerIndex = 0; readerIndex < 8; readerIndex++) {
            for (int index = 0; index < 8; index++) {
                assertThat(findRanges(fixture, index, readerIndex))
                        .isEqualTo(findRanges(fixture, readerIndex, readerIndex));
            }
        }
    }

    private void countReceiptBytes(List<SimulatedServer> senders) {
        simulation.addFrameListener((sender, _, frame) -> {
            if (senders.contains(sender) && MessageCodec.decode(frame) instanceof Message.ReadReceipts) {
                receiptByteCount += frame.length;
            }
        });
    }

    private static EventId readNewMessage(Fixture fixture, int index) {
        EventId eventId = fixture.sendMessage(index);
        publishReceipt(fixture.getServer(index), fixture.roomId(), fixture.getUser(index), eventId);
        return eventId;
    }

    private static void publishReceipt(SimulatedServer server, RoomId roomId, SimulatedUser reader, EventId eventId) {
        server.getProcess()
                .runTask(() -> server.getNode()
                        .getReceipts()
                        .publishReceipt(server.getRoom(roomId), reader.id(), createRanges(eventId)));
    }

    private static void awaitReceipt(Fixture fixture, int readerIndex, EventId eventId, int... serverIndexes) {
        fixture.simulation()
                .runUntil(
                        () -> IntStream.of(serverIndexes)
                                .allMatch(index ->
                                        findRanges(fixture, index, readerIndex).equals(createRanges(eventId))),
                        Simulation.CONVERGENCE_MILLIS,
                        () -> "the receipt of user " + readerIndex + " on servers " + Arrays.toString(serverIndexes));
    }

    private static List<ReadRange> findRanges(Fixture fixture, int serverIndex, int readerIndex) {
        ReadReceipt receipt = fixture.getServer(serverIndex)
                .getNode()
                .getReceipts()
                .findReceipt(
                        fixture.getRoom(serverIndex),
                        fixture.getUser(readerIndex).id());
        return receipt == null ? List.of() : receipt.ranges();
    }

    private static List<ReadRange> createRanges(EventId eventId) {
        return List.of(new ReadRange(1, true, List.of(eventId)));
    }
}
