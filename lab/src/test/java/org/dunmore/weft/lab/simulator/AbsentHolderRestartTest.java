package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;

/** The running time for which a room's only other server has been unreachable outlasts a restart. */
class AbsentHolderRestartTest {
    private static final long UPTIME_MILLIS = 13 * 3_600_000L;

    @Test
    void roomOfADeadServerSurvivesAWipeAfterADayWithARestart() {
        Simulation simulation = new Simulation(1, 3);
        simulation.enableServerLogs();
        LogOwner owner = new LogOwner(simulation, simulation.getServer(0));
        Fixture fixture = Fixture.createFixture(simulation, 2);
        owner.putRows(0, 1, "account");
        owner.awaitReplication(60_000);
        fixture.getServer(1).kill();
        EventId messageId = fixture.sendMessage(0);
        simulation.runFor(UPTIME_MILLIS);
        fixture.restartServer(0, _ -> {});
        simulation.runFor(UPTIME_MILLIS);

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(180_000);

        assertThat(fixture.hasEvent(0, messageId))
                .as("the message has returned")
                .isTrue();
    }
}
