package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.junit.jupiter.api.Test;

/** Server 0 sets a topic while server 1 is cut off. A rebuild destroys an ancestor of it, and server 2 returns both later. */
class LateMemberErasureTest {
    private static final int SEGMENT_LENGTH = 256;

    private final Simulation simulation = new Simulation(1, 3).setErasureQuarantine(Duration.ofMinutes(2));
    private final SimulatedServer server = simulation.getServer(0);
    private final Fixture fixture;
    private final EventId originalId;

    LateMemberErasureTest() {
        simulation.enableServerLogs();
        simulation.disableEventChecks();
        fixture = Fixture.createFixture(simulation, 3);
        new LogOwner(simulation, server).putRows(0, 1, "account");
        setModeratorLevel(50);
        fixture.sendMessages(0, SEGMENT_LENGTH - fixture.getRoom(0).getLength());
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(1);
        fixture.sendMessages(0, SEGMENT_LENGTH);
        originalId = setTopic(0);
        fixture.awaitConvergence(0, 2);
        simulation.runFor(5000);
    }

    @Test
    void erasedOriginalWithoutACopyIsErasedAgain() {
        fixture.getServer(2).kill();
        setTopic(1);
        Room room = fixture.getRoom(0);
        ErasureProof proof = ErasureProof.signErasure(
                server.getIdentity(), server.getIdentity().certificate().key(), originalId);
        exemptEvents();
        server.getProcess().runTask(() -> room.eraseContent(room.findPosition(originalId), proof));

        rebuildServer();
        startLateMember();

        assertThat(List.of(0, 1, 2)).allMatch(index -> fixture.isErased(index, originalId));
    }

    @Test
    void originalWithoutARedactionKeepsItsText() {
        fixture.splitNetwork(2);
        setModeratorLevel(0);

        assertTextSurvivesRebuild();
    }

    @Test
    void originalWhoseRedactionADemotionCanceledKeepsItsText() {
        fixture.splitNetwork(2);
        setModeratorLevel(0);
        fixture.redactEvent(2, originalId);

        assertTextSurvivesRebuild();
    }

    @Test
    void originalWhoseRedactionHoldsIsErasedAfterTheQuarantine() {
        fixture.awaitEvent(0, fixture.redactEvent(2, originalId));
        fixture.getServer(2).kill();
        exemptEvents();

        rebuildServer();
        startLateMember();
        fixture.listEventIds(0).forEach(simulation.checker.erasures::exemptEvent);
        simulation.runFor(Duration.ofMinutes(4).toMillis());

        assertThat(List.of(0, 1, 2)).allMatch(index -> fixture.isErased(index, originalId));
    }

    private void assertTextSurvivesRebuild() {
        fixture.getNetwork().healNetwork(simulation.selectServers(0), simulation.selectServers(2));
        fixture.awaitConvergence(0, 2);
        simulation.runFor(5000);
        fixture.getServer(2).kill();
        exemptEvents();

        rebuildServer();
        startLateMember();

        assertThat(List.of(0, 1, 2)).noneMatch(index -> fixture.isErased(index, originalId));
        Room room = fixture.getRoom(0);
        assertThat(server.getProcess().getView(room).isShownInFull(room.findPosition(originalId)))
                .isTrue();
    }

    private void rebuildServer() {
        server.getProcess()
                .disk
                .delete(Table.SEGMENTS.createKey(fixture.getRoom(0).getNumber(), SEGMENT_LENGTH));
        simulation.awaitResult(fixture.getUser(0).createRoom("invite"));
        fixture.restartServer(0, SalvageTest::rebuildStore);
        fixture.getNetwork().healNetwork();
        simulation.runFor(30_000);
        server.getProcess().runTask(server.getNode().getRecovery()::acceptLoss);
        simulation.runUntil(
                () -> DamageReport.countReports(server.getProcess().disk, DamageReport.Outcome.LOST) > 0,
                300_000,
                () -> "the gap is not final");
        fixture.awaitConvergence(0, 1);
    }

    private void startLateMember() {
        fixture.getServer(2).start();
        simulation.runFor(60_000);
        fixture.awaitConvergence(0, 1, 2);
    }

    /** The checker accepts only the erasure of an event that a stored redaction names. */
    private void exemptEvents() {
        fixture.listEventIds(0).forEach(simulation.checker.erasures::exemptEvent);
    }

    private void setModeratorLevel(int level) {
        simulation.awaitResult(fixture.getUser(0)
                .setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 90, fixture.getUser(2), level)));
    }

    private EventId setTopic(int index) {
        SimulatedUser sender = fixture.getUser(index);
        return simulation.awaitResult(sender.sendEvents(
                fixture.roomId(), List.of(sender.createBody("m.room.topic", "", "{\"topic\":\"text\"}"))));
    }
}
