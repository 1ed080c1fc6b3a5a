package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

class DirectoryGossipTest {
    private static final int SERVER_COUNT = 20;
    private static final int WIPED_INDEX = 10;

    @Test
    void wipedServerDoesNotSendTheDirectoryBack() {
        Simulation simulation = new Simulation(1, SERVER_COUNT);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        AtomicInteger recordCount = new AtomicInteger();
        simulation.addFrameListener((source, _, frame) -> {
            if (source.getIndex() == WIPED_INDEX && MessageCodec.decode(frame) instanceof DirectoryRecords message) {
                recordCount.accumulateAndGet(message.records().size(), Math::max);
            }
        });

        fixture.restartServer(WIPED_INDEX, SimulatedServer::wipeDisk);
        simulation.runFor(10_000);

        assertThat(fixture.getServer(WIPED_INDEX).getNode().getPeerStatuses()).hasSize(SERVER_COUNT - 1);
        assertThat(recordCount)
                .as("the most records in a message, expected only its own")
                .hasValue(1);
    }
}
