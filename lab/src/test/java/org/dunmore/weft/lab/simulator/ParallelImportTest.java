package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.junit.jupiter.api.Test;

/** Imports whose packs are hashed by workers. */
class ParallelImportTest {
    private int jobCount;

    /** Each reset discards running jobs. If their count leaked, no later pack would get one. */
    @Test
    void importsGapWhoseJobsAreDiscardedByResets() {
        Simulation simulation = new Simulation(1, 2);
        SimulatedServer receiver = simulation.getServer(1);
        receiver.setWorkerCount(2);
        receiver.setProtocolWrapper(process -> new ForwardingProtocol(process.getNode()) {
            @Override
            public long poll() {
                return process.getNode().poll();
            }

            @Override
            public List<Effect> drainEffects() {
                List<Effect> effects = process.getNode().drainEffects();
                jobCount += (int) effects.stream()
                        .filter(Effect.Compute.class::isInstance)
                        .count();
                return effects;
            }
        });
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.splitNetwork(0);
        EventId gapEnd = fixture.sendMessages(0, 20_000);
        simulation.runFor(20_000);
        fixture.getNetwork().healNetwork();

        for (int resetCount = 0; resetCount < 5; resetCount++) {
            int formerCount = jobCount;
            simulation.runUntil(() -> jobCount > formerCount, 60_000, () -> "no job started");
            receiver.getProcess().resetConnections(simulation.getServer(0));
        }

        assertThat(fixture.hasEvent(1, gapEnd)).isFalse();
        fixture.awaitConvergence(0, 1);
    }
}
