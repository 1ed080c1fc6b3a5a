package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicReference;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.lab.hostile.Behavior;
import org.dunmore.weft.lab.hostile.HostileProtocol;
import org.junit.jupiter.api.Test;

class ResourceCheckerTest {
    @Test
    void bytesRelayedForAHostileServerAreNotHonestTraffic() {
        Simulation simulation = new Simulation(1, 3);
        simulation.selectServers(1, 2).forEach(server -> server.setBehindNat(true));
        AtomicReference<RoomId> attackedRoomId = new AtomicReference<>();
        simulation
                .getServer(2)
                .setProtocolWrapper(process -> new HostileProtocol(
                        Behavior.FALSE_SUMMARY,
                        process.getNode(),
                        process.getIdentity(),
                        process,
                        process.getRandom(),
                        attackedRoomId::get));
        ResourceChecker checker = new ResourceChecker(simulation);
        simulation.addFrameListener(checker);
        simulation.startServers();
        attackedRoomId.set(simulation.createRoom(simulation.selectServers(1, 2)));
        simulation.runFor(20_000);

        checker.checkBytes(0);
        ResourceChecker checkerWithoutFrames = new ResourceChecker(simulation);
        assertThatThrownBy(() -> checkerWithoutFrames.checkBytes(0)).hasMessageStartingWith("P7");
    }
}
