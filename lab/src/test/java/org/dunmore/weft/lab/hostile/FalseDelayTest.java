package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source announces events, sends none, and claims the longest delay that {@code Busy} can state. */
class FalseDelayTest {
    private boolean isDelaying = true;

    private final class FalseDelay implements Attack {
        @Override
        public void attackPeer(PeerConnection peer) {
            peer.sendMessage(new Message.Busy(Message.Busy.ALL_STREAMS, Integer.MAX_VALUE));
        }

        @Override
        public boolean permitsOutbound(PeerConnection peer, Message message) {
            return !isDelaying || !(message instanceof Message.PackChunk || message instanceof Message.StreamStatus);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void claimedDelayCostsSecondsAtAnyRank(int attackerIndex) {
        AttackFixture fixture = createFixture(6, attackerIndex);
        fixture.startAttacks();

        assertThat(fixture.measureDelivery(4000)).isLessThan(15_000);
        assertThat(fixture.measureHeal(2000)).isLessThan(15_000);
        fixture.stopAttacksAndConverge();
        assertThat(fixture.getThrottledHonestPeers()).isEmpty();
    }

    @Test
    void joinContinuesWithTheNextSource() {
        AttackFixture fixture = createFixture(3, 1);
        Simulation simulation = fixture.simulation;
        RoomId roomId = simulation.createRoom(simulation.selectServers(0, 1));
        fixture.startAttacks();
        simulation.runFor(1000);

        CompletableFuture<EventId> join = simulation.getUser(2).joinRoom(roomId, simulation.getServer(1));
        simulation.runFor(15_000);

        assertThat(join).isCompleted();
    }

    @Test
    void joinOutlastsADelayOfItsOnlySource() {
        AttackFixture fixture = createFixture(3, 1);
        Simulation simulation = fixture.simulation;
        RoomId roomId = simulation.createRoom(simulation.selectServers(1));
        fixture.startAttacks();
        simulation.runFor(1000);
        CompletableFuture<EventId> join = simulation.getUser(2).joinRoom(roomId, simulation.getServer(1));
        simulation.runFor(45_000);
        assertThat(join).isNotDone();

        isDelaying = false;

        simulation.runUntil(join::isDone, Simulation.CONVERGENCE_MILLIS, () -> "the join has no response");
        assertThat(join).isCompleted();
    }

    private AttackFixture createFixture(int serverCount, int attackerIndex) {
        return new AttackFixture(
                1, serverCount, List.of(new Attacker(attackerIndex, _ -> new FalseDelay(), attackerIndex)));
    }
}
