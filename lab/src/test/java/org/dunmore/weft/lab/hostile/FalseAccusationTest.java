package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** P4 and P7: an honest server is neither refused nor put on probation for what other servers write. */
@Tag("slow")
class FalseAccusationTest {
    @Test
    void forksSignedWithAReplacedKeyDoNotDelayItsServer() {
        // Server 0 does not attack, but the checker must permit events under its name that it never wrote.
        AttackFixture fixture = new AttackFixture(
                1,
                3,
                List.of(
                        new AttackFixture.Attacker(2, Behavior.FORK_FLOOD::createAttack, 0),
                        new AttackFixture.Attacker(0, _ -> new Attack() {}, 0)));
        Simulation simulation = fixture.simulation;
        SimulatedServer owner = simulation.getServer(0);
        owner.kill();
        owner.replaceKey();
        owner.start();
        RoomId roomId = simulation.createRoom(simulation.selectServers(0, 1));
        fixture.startAttacks();
        simulation.runFor(5000);
        assertThat(simulation.getServer(1).getRoom(fixture.roomId).getChains().getBranchCount())
                .isGreaterThan(36);

        simulation.awaitResult(simulation.getUser(1).sendMessages(roomId, 3000, 100));

        assertThat(simulation.awaitConvergence(roomId, simulation.selectServers(0, 1)))
                .isLessThan(3000);
    }

    @Test
    void announcementsOfManyTipsStayWithinTheRequestLimit() {
        int serverCount = 60;
        AttackFixture fixture = new AttackFixture(
                1,
                serverCount,
                List.of(),
                simulation -> simulation
                        .getNetwork()
                        .addLink(
                                simulation.getServers().subList(0, serverCount / 2),
                                simulation.getServers().subList(serverCount / 2, serverCount),
                                100_000_000,
                                40,
                                0));
        fixture.simulation.disableEventChecks();
        for (int round = 0; round < 25; round++) {
            for (int index = 0; index < serverCount; index++) {
                var _ = fixture.simulation.getUser(index).sendMessage(fixture.roomId);
            }
            fixture.simulation.runFor(4000);
        }

        assertThat(fixture.getThrottledHonestPeers()).isEmpty();
    }
}
