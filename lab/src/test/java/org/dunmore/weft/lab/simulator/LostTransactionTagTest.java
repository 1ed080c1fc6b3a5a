package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
