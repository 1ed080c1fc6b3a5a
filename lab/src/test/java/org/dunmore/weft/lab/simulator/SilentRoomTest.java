package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Test;

class SilentRoomTest {
    /** Row 1 of the Matrix bug table: missed events must arrive although nobody posts again. */
    @Test
    void convergesAfterFiveMinutesOfDroppedPackets() {
        Simulation simulation = new Simulation(1, 4);
        simulation.startServers();
        RoomId roomId = simulation.createRoom(simulation.getServers());
        simulation.getNetwork().cut(simulation.selectServers(0, 1), simulation.selectServers(2, 3));
        EventId first = simulation.await(simulation.getUser(0).sendMessages(roomId, 500, 100));
        EventId second = simulation.await(simulation.getUser(3).sendMessage(roomId));
        simulation.runFor(300_000);
        assertThat(simulation.getServer(2).hasEvent(roomId, first)).isFalse();

        simulation.getNetwork().heal();
        simulation.awaitConvergence(roomId, simulation.getServers());

        assertThat(simulation.getServers())
                .allMatch(server -> server.hasEvent(roomId, first) && server.hasEvent(roomId, second));
    }
}
