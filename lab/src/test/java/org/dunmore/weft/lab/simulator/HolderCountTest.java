package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;

class HolderCountTest {
    private static final int SERVER_COUNT = 12;

    /** A repair of the tree adds eager links, so the count is repeated while the links change. */
    @Test
    void neverCountsServerThatLacksTheEvent() {
        Fixture fixture = Fixture.create(SERVER_COUNT);
        fixture.split(SERVER_COUNT - 1);
        EventId eventId = fixture.sendMessage(0);
        fixture.split(1, 3, 5, 7, 9);
        fixture.simulation().runFor(10_000);
        fixture.getNetwork().heal();
        fixture.split(SERVER_COUNT - 1);
        for (int queryIndex = 0; queryIndex < 100; queryIndex++) {
            assertThat(countHolders(fixture, eventId)).isBetween(1, SERVER_COUNT - 1);
            fixture.simulation().runFor(200);
        }
        assertThat(countHolders(fixture, eventId)).isEqualTo(SERVER_COUNT - 1);

        fixture.getNetwork().heal();
        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(countHolders(fixture, eventId)).isEqualTo(SERVER_COUNT);
    }

    private static int countHolders(Fixture fixture, EventId eventId) {
        CompletableFuture<Integer> count = new CompletableFuture<>();
        ServerProcess process = fixture.getServer(0).getProcess();
        process.runTask(() -> {
            var _ = process.getNode().countHolders(fixture.roomId(), eventId).thenAccept(count::complete);
        });
        return fixture.simulation().await(count);
    }
}
