package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Test;

/** Server 0 sets a topic during a split. A rebuild then destroys an ancestor of that original, and a backup returns both. */
class ReturnedStateErasureTest {
    private static final int SEGMENT_LENGTH = 256;
    private static final String TOPIC = "m.room.topic";

    private final Simulation simulation = new Simulation(1, 2).setErasureQuarantine(Duration.ofMinutes(2));
    private final SimulatedServer server = simulation.getServer(0);
    private final Fixture fixture;
    private final EventId originalId;
    private final EventId plainJoinId;
    private final SimulatedServer.Snapshot backup;

    ReturnedStateErasureTest() {
        simulation.enableServerLogs();
        simulation.disableEventChecks();
        fixture = Fixture.createFixture(simulation, 2);
        new LogOwner(simulation, server).putRows(0, 1, "account");
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 90)));
        fixture.sendMessages(0, SEGMENT_LENGTH - fixture.getRoom(0).getLength());
        fixture.awaitConvergence(0, 1);
        fixture.splitNetwork(0);
        fixture.sendMessages(0, SEGMENT_LENGTH);
        originalId = setTopic(0);
        plainJoinId = fixture.setMembership(0, 0, "join");
        simulation.runFor(1000);
        backup = server.takeSnapshot();
    }

    @Test
    void originalWhoseCopyIsItsRemnantIsErasedAgain() {
        eraseOriginal();
        rebuildServer();
        assertThat(fixture.getRoom(1).getCurrentState().get(TOPIC, "")).isNotNull();

        restoreBackup();

        assertThat(List.of(0, 1)).allMatch(index -> fixture.isErased(index, originalId));
        assertThat(fixture.isErased(0, plainJoinId)).isFalse();
    }

    @Test
    void erasedOriginalWithoutACopyIsErasedAgain() {
        EventId concurrentId = setTopic(1);
        eraseOriginal();
        rebuildServer();
        assertThat(getTopicId()).isEqualTo(concurrentId);

        restoreBackup();

        assertThat(List.of(0, 1)).allMatch(index -> fixture.isErased(index, originalId));
    }

    @Test
    void originThatHasDeletedTheRoomConfirmsTheErasureOfBoth() {
        rebuildServer();
        EventId copyId = getTopicId();
        restoreBackup();
        fixture.setMembership(0, 0, "leave");
        Room room = fixture.getRoom(0);
        server.getNode().startDeletingRooms(room::equals);
        simulation.runUntil(room::isDeleted, 600_000, () -> "server 0 keeps the room");

        fixture.redactEvent(1, originalId);
        simulation.runFor(simulation.getErasureQuarantine().toMillis() - 10_000);
        assertThat(List.of(copyId, originalId)).noneMatch(id -> fixture.isErased(1, id));
        simulation.runFor(60_000);

        assertThat(List.of(copyId, originalId)).allMatch(id -> fixture.isErased(1, id));
    }

    @Test
    void recoveringOriginErasesBothAfterTheirAuthorsRedaction() {
        rebuildServer();
        EventId copyId = getTopicId();
        restoreBackup();
        SimulatedServer.Snapshot laterBackup = server.takeSnapshot();
        fixture.splitNetwork(0);
        fixture.restartServer(0, stopped -> stopped.restoreBackup(laterBackup));
        simulation.runFor(120_000);

        fixture.redactEvent(0, originalId);
        simulation.runFor(30_000);

        assertThat(server.getNode().getRecovery().isRecovering(fixture.roomId()))
                .isTrue();
        assertThat(List.of(copyId, originalId)).allMatch(id -> fixture.isErased(0, id));
    }

    /** Stores the proof of a redaction that no rebuild can send again, such as that of a moderator whose server is destroyed. */
    private void eraseOriginal() {
        Room room = fixture.getRoom(0);
        ErasureProof proof = ErasureProof.signErasure(
                server.getIdentity(), server.getIdentity().certificate().key(), originalId);
        exemptEvents();
        server.getProcess().runTask(() -> room.eraseContent(room.findPosition(originalId), proof));
    }

    private void rebuildServer() {
        exemptEvents();
        ReissuedStateTest.rebuildWithoutSecondSegment(fixture);
        fixture.awaitConvergence(0, 1);
    }

    private void restoreBackup() {
        simulation.runFor(5000);
        exemptEvents();
        fixture.restartServer(0, stopped -> stopped.restoreBackup(backup));
        simulation.runFor(60_000);
        fixture.awaitConvergence(0, 1);
    }

    /** The checker accepts only the erasure of an event that a stored redaction names. */
    private void exemptEvents() {
        fixture.listEventIds(0).forEach(simulation.checker.erasures::exemptEvent);
    }

    private EventId setTopic(int index) {
        SimulatedUser sender = fixture.getUser(index);
        return simulation.awaitResult(
                sender.sendEvents(fixture.roomId(), List.of(sender.createBody(TOPIC, "", "{\"topic\":\"text\"}"))));
    }

    private EventId getTopicId() {
        return requireNonNull(fixture.getRoom(1).getCurrentState().get(TOPIC, ""))
                .getId();
    }
}
