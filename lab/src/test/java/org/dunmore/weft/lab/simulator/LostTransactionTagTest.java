package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A retry creates a second event if its server has recovered the first event without its tag. */
class LostTransactionTagTest {
    private final Fixture fixture = Fixture.createFixture(2);
    private final SimulatedServer server = fixture.getServer(1);

    /** Without a delay, the tags go into a connection that has not yet timed out. */
    @ParameterizedTest
    @CsvSource({"60000, false", "0, false", "60000, true"})
    void tagsOfALongSplitSurviveALaterRestore(long sendDelayMillis, boolean restartsInSplit) {
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        fixture.splitNetwork(1);
        fixture.simulation().runFor(sendDelayMillis);
        List<EventId> eventIds =
                IntStream.range(0, 1000).mapToObj(this::sendTransaction).toList();
        fixture.simulation().runFor(60_000 - sendDelayMillis);
        if (restartsInSplit) {
            fixture.simulation().runFor(5000);
            fixture.restartServer(1, _ -> {});
        }
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1);
        fixture.simulation().runFor(60_000);

        fixture.restartServer(1, stopped -> stopped.restoreBackup(snapshot));
        fixture.simulation().runFor(60_000);

        RoomRecovery recovery = server.getNode().getRecovery();
        assertThat(fixture.listEventIds(1)).containsAll(eventIds);
        assertThat(IntStream.range(0, eventIds.size())
                        .filter(index ->
                                recovery.findRecoveredEvent(fixture.getRoom(1), createTransaction(index)) == null)
                        .count())
                .as("transactions whose retry creates a second event")
                .isZero();
    }

    @Test
    void tagOfTheLastSendBeforeACrashInASplitSurvives() {
        assertLastTagSurvivesACrash(60_000);
    }

    @Test
    void tagOfASendBetweenACutAndACrashSurvives() {
        assertLastTagSurvivesACrash(0);
    }

    @Test
    void tagOfAnUnsharedRoomSurvivesARestart() {
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        fixture.awaitEvent(
                1, fixture.simulation().awaitResult(fixture.getUser(0).leaveRoom(fixture.roomId())));
        sendTransaction(0);
        fixture.simulation().runFor(5000);
        fixture.restartServer(1, _ -> {});
        fixture.simulation().runFor(30_000);
        fixture.simulation().awaitResult(fixture.getUser(0).joinRoom(fixture.roomId(), server));

        assertTagReturnsAfterRestore(snapshot);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void tagOfAnUnsharedRoomReturnsFromAReplica(boolean isSentInSplit, boolean isWiped) {
        fixture.simulation().enableServerLogs();
        IntStream.range(0, 2).forEach(index -> fixture.restartServer(index, _ -> {}));
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        fixture.awaitEvent(
                1, fixture.simulation().awaitResult(fixture.getUser(0).leaveRoom(fixture.roomId())));
        if (isSentInSplit) {
            fixture.splitNetwork(1);
        }
        fixture.simulation().runFor(60_000);
        EventId eventId = sendTransaction(0);
        fixture.getNetwork().healNetwork();
        fixture.simulation().runFor(60_000);

        fixture.restartServer(1, isWiped ? SimulatedServer::wipeDisk : stopped -> stopped.restoreBackup(snapshot));
        fixture.simulation().runFor(60_000);

        assertThat(server.getNode().getRecovery().findRecoveredEvent(fixture.getRoom(1), createTransaction(0)))
                .extracting(StoredEvent::getId)
                .isEqualTo(eventId);
    }

    @Test
    @ExpectedToFail(value = "no tag is sent again to a holder that has lost it", withExceptions = AssertionError.class)
    void tagSurvivesAWipeOfItsHolderAndALaterRestore() {
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        sendTransaction(0);
        fixture.simulation().runFor(120_000);
        fixture.restartServer(0, SimulatedServer::wipeDisk);

        assertTagReturnsAfterRestore(snapshot);
    }

    /** The other tags use up the burst of the rate limit. */
    @Test
    void tagThatWaitsForTheRateLimitSurvivesARestart() {
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        Room room = fixture.getRoom(1);
        StoredEvent event = room.getEvent(room.findPosition(fixture.sendMessage(1)));
        for (int count = 0; count < 2; count++) {
            int startIndex = 1 + 3000 * count;
            server.getProcess()
                    .runTask(() -> IntStream.range(startIndex, startIndex + 3000)
                            .forEach(index -> server.getNode()
                                    .getRecovery()
                                    .recordTransaction(room, createTransaction(index), event)));
            fixture.simulation().runFor(100);
        }
        sendTransaction(0);
        fixture.simulation().runFor(500);
        fixture.restartServer(1, _ -> {});

        assertTagReturnsAfterRestore(snapshot);
    }

    @Test
    void deliveredTagsLeaveTheStore() {
        IntStream.range(0, 200).forEach(this::sendTransaction);
        fixture.simulation().runFor(180_000);

        assertThat(server.getProcess()
                        .disk
                        .listKeys(Table.UNSENT_TAGS.createKey(), Table.UNSENT_TAGS.createKey(-1), Integer.MAX_VALUE))
                .isEmpty();
    }

    /** The crash follows the sync of the event's batch, and loses all later writes. */
    private void assertLastTagSurvivesACrash(long sendDelayMillis) {
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        server.setSyncMillis(100);
        fixture.splitNetwork(1);
        fixture.simulation().runFor(sendDelayMillis);
        Room room = fixture.getRoom(1);
        server.getProcess().runTask(() -> {
            server.getNode()
                    .getRooms()
                    .authorEvent(room, fixture.getUser(1).createBody(EventTypes.MESSAGE, null, "{}"));
            server.getNode()
                    .getRecovery()
                    .recordTransaction(room, createTransaction(0), room.getEvent(room.getLength() - 1));
        });
        fixture.simulation().runFor(150);
        EventId eventId = fixture.listEventIds(1).getLast();
        server.cutPower();
        server.start();
        assertThat(fixture.hasEvent(1, eventId)).isTrue();
        fixture.getNetwork().healNetwork();

        assertTagReturnsAfterRestore(snapshot);
    }

    private void assertTagReturnsAfterRestore(SimulatedServer.Snapshot snapshot) {
        fixture.awaitConvergence(0, 1);
        fixture.simulation().runFor(60_000);
        fixture.restartServer(1, stopped -> stopped.restoreBackup(snapshot));
        fixture.simulation().runFor(60_000);

        assertThat(server.getNode().getRecovery().findRecoveredEvent(fixture.getRoom(1), createTransaction(0)))
                .as("the event of the transaction")
                .isNotNull();
    }

    private EventId sendTransaction(int index) {
        EventId eventId = fixture.sendMessage(1);
        Room room = fixture.getRoom(1);
        server.getProcess()
                .runTask(() -> server.getNode()
                        .getRecovery()
                        .recordTransaction(room, createTransaction(index), room.getEvent(room.findPosition(eventId))));
        return eventId;
    }

    private static byte[] createTransaction(int index) {
        return Sha256.hash(("transaction " + index).getBytes(UTF_8));
    }
}
