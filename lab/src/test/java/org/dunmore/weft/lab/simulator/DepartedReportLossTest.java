package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A departed server's log returns the redactions that members have reported, while no member answers a pull. */
class DepartedReportLossTest {
    private static final int CREATOR = 0;
    private static final int MEMBER = 1;
    private static final int AUTHOR = 2;
    private static final int DEPARTED = 3;

    private final Simulation simulation = Fixture.createCheckedSimulation(4).setErasureQuarantine(Duration.ofDays(7));
    private final Fixture fixture;
    private final List<EventId> targetIds;
    private boolean answersPulls = true;

    DepartedReportLossTest() {
        new FrameFilter(simulation.getServer(DEPARTED))
                .discardMessages(message -> !answersPulls
                        && message instanceof Message.Pull pull
                        && pull.subject() == PullSubject.REDACTIONS);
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
            answersPulls = true;
            fixture.redactEvent(CREATOR, targetIds.get(index));
            simulation.runFor(120_000);

            answersPulls = false;
            fixture.restartServer(
                    DEPARTED, wipesDisk ? SimulatedServer::wipeDisk : server -> server.restoreBackup(snapshot));
            simulation.runFor(120_000);

            assertThat(targetIds.subList(0, index + 1)).noneMatch(this::isShown);
        }
        assertThat(fixture.getRoom(MEMBER).getChains().getOrigins())
                .allMatch(origin -> origin.getBranches().size() == 1);
    }

    @Test
    void reportReturnsAfterMoreConcurrentEventsThanATailHolds() {
        fixture.splitNetwork(CREATOR);
        fixture.awaitEvent(
                DEPARTED, simulation.awaitResult(fixture.getUser(AUTHOR).sendMessages(fixture.roomId(), 1100, 10)));
        removeServer(CREATOR);
        fixture.redactEvent(CREATOR, targetIds.getFirst());
        simulation.runFor(120_000);
        if (isShown(targetIds.getFirst())) {
            throw new IllegalStateException("the departed server shows the redacted message before its wipe");
        }

        answersPulls = false;
        fixture.restartServer(DEPARTED, SimulatedServer::wipeDisk);
        simulation.runFor(120_000);

        assertThat(isShown(targetIds.getFirst()))
                .as("the redacted message is shown")
                .isFalse();
    }

    @Test
    void reportsLeaveTheServerLogWithTheRoom() {
        removeServer(DEPARTED);
        fixture.redactEvent(CREATOR, targetIds.getFirst());
        simulation.runFor(120_000);
        assertThat(listReportKeys()).hasSize(1);

        SimulatedServer server = fixture.getServer(DEPARTED);
        server.getProcess().runTask(() -> server.getNode().getRooms().deleteRoom(fixture.getRoom(DEPARTED)));
        simulation.runFor(120_000);

        assertThat(listReportKeys()).isEmpty();
    }

    private void removeServer(int senderIndex) {
        fixture.setMembership(senderIndex, DEPARTED, senderIndex == DEPARTED ? "leave" : "ban");
        fixture.getNetwork().healNetwork();
        simulation.runFor(60_000);
    }

    private List<byte[]> listReportKeys() {
        return fixture.getServer(DEPARTED).getProcess().disk.listKeys(Table.REPORTED_REDACTIONS.createKey());
    }

    private boolean isShown(EventId eventId) {
        Room room = fixture.getRoom(DEPARTED);
        return fixture.getServer(DEPARTED).getProcess().getView(room).isShownInFull(room.findPosition(eventId));
    }
}
