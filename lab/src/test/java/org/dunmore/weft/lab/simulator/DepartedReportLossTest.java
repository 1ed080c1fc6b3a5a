package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Members serve a departed server only the past of its removal, so its server log returns its reports of redactions. */
class DepartedReportLossTest {
    private static final int CREATOR = 0;
    private static final int MEMBER = 1;
    private static final int AUTHOR = 2;
    private static final int DEPARTED = 3;

    private final Simulation simulation = Fixture.createCheckedSimulation(4).setErasureQuarantine(Duration.ofDays(7));
    private final Fixture fixture;
    private final List<EventId> targetIds;

    DepartedReportLossTest() {
        simulation.enableServerLogs();
        fixture = Fixture.createFixture(simulation, 4);
        targetIds = Stream.generate(() -> fixture.sendMessage(AUTHOR)).limit(3).toList();
        fixture.awaitConvergence(CREATOR, MEMBER, AUTHOR, DEPARTED);
    }

    @ParameterizedTest
    @CsvSource({"leave, true", "leave, false", "ban, true", "ban, false", "concurrent ban, true"})
    void serverGetsItsReportsBackAfterEachDataLoss(String removal, boolean wipesDisk) {
        if (removal.equals("concurrent ban")) {
            fixture.splitNetwork(CREATOR);
            fixture.awaitEvent(DEPARTED, fixture.sendMessage(AUTHOR));
        }
        removeServer(removal.equals("leave") ? DEPARTED : CREATOR);
        SimulatedServer.Snapshot snapshot = fixture.getServer(DEPARTED).takeSnapshot();

        for (int index = 0; index < targetIds.size(); index++) {
            fixture.getNetwork().healNetwork();
            fixture.redactEvent(CREATOR, targetIds.get(index));
            simulation.runFor(120_000);
            List<EventId> tipIds = fixture.getRoom(DEPARTED).getTipIds();
            assertThat(tipIds).allMatch(id -> fixture.hasEvent(MEMBER, id));

            fixture.splitNetwork(CREATOR);
            fixture.restartServer(
                    DEPARTED, wipesDisk ? SimulatedServer::wipeDisk : server -> server.restoreBackup(snapshot));
            simulation.runFor(120_000);

            assertThat(fixture.getRoom(DEPARTED).getTipIds()).isEqualTo(tipIds);
            assertThat(targetIds.subList(0, index + 1)).noneMatch(this::isShown);
        }
        assertThat(fixture.getRoom(MEMBER).getChains().getOrigins())
                .allMatch(origin -> origin.getBranches().size() == 1);
    }

    @Test
    void reportReturnsAfterManyEventsThatAreConcurrentWithTheBan() {
        assertReportReturns(1000);
    }

    @Test
    @ExpectedToFail(value = "the server log holds no tail of over 1,024 events", withExceptions = AssertionError.class)
    void reportReturnsAfterMoreConcurrentEventsThanATailHolds() {
        assertReportReturns(1100);
    }

    private void assertReportReturns(int concurrentEventCount) {
        fixture.splitNetwork(CREATOR);
        fixture.awaitEvent(
                DEPARTED,
                simulation.awaitResult(
                        fixture.getUser(AUTHOR).sendMessages(fixture.roomId(), concurrentEventCount, 10)));
        removeServer(CREATOR);
        fixture.redactEvent(CREATOR, targetIds.getFirst());
        simulation.runFor(120_000);
        if (isShown(targetIds.getFirst())) {
            throw new IllegalStateException("the departed server shows the redacted message before its wipe");
        }

        fixture.splitNetwork(CREATOR);
        fixture.restartServer(DEPARTED, SimulatedServer::wipeDisk);
        simulation.runFor(120_000);

        assertThat(isShown(targetIds.getFirst()))
                .as("the redacted message is shown")
                .isFalse();
    }

    @Test
    void reportsLeaveTheServerLogAfterAnotherJoin() {
        removeServer(DEPARTED);
        assertThat(listChunkKeys()).isEmpty();
        fixture.redactEvent(CREATOR, targetIds.getFirst());
        simulation.runFor(120_000);
        assertThat(listChunkKeys()).hasSize(1);

        simulation.awaitResult(fixture.getUser(DEPARTED).joinRoom(fixture.roomId()));
        simulation.runFor(120_000);

        assertThat(listChunkKeys()).isEmpty();
    }

    private void removeServer(int senderIndex) {
        fixture.setMembership(senderIndex, DEPARTED, senderIndex == DEPARTED ? "leave" : "ban");
        fixture.getNetwork().healNetwork();
        simulation.runFor(60_000);
    }

    private List<byte[]> listChunkKeys() {
        return fixture.getServer(DEPARTED).getProcess().disk.listKeys(Table.ROOM_CHUNKS.createKey());
    }

    private boolean isShown(EventId eventId) {
        Room room = fixture.getRoom(DEPARTED);
        return fixture.getServer(DEPARTED).getProcess().getView(room).isShownInFull(room.findPosition(eventId));
    }
}
