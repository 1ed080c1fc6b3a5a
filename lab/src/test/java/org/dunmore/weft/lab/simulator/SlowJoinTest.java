package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Server 2 joins over a slow link through server 1, which cannot divide the packs of the stopped server 0. */
class SlowJoinTest {
    @ParameterizedTest
    @CsvSource({"64000, 2300", "32000, 2000", "32000, 6000", "16000, 1200", "12000, 900"})
    void joinWaitsForAPackThatIsArriving(int bitsPerSecond, int messageCount) {
        Simulation simulation = new Simulation(1, 3);
        simulation.disableEventChecks();
        simulation.getServer(2).setSite("camp");
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0, 1), simulation.selectServers(2), bitsPerSecond, 200, 0);
        Fixture fixture = Fixture.createFixture(simulation, 1);
        simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), messageCount, 400));
        simulation.awaitResult(fixture.getUser(1).joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitConvergence(0, 1);
        fixture.getServer(0).kill();

        CompletableFuture<EventId> join = fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(1));

        // Twice the time of the texts on the link, at 5 bits for each letter.
        long timeoutMillis = 2L * messageCount * 400 * 5 * 1000 / bitsPerSecond;
        simulation.runUntil(join::isDone, timeoutMillis, () -> "the join has no response");
        assertThat(join).isCompleted();
    }
}
