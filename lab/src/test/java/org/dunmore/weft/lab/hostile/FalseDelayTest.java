package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.PackCodec;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.SimulatedUser;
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

    @Test
    void joinFailsWithinTwoMinutesIfItsSourceSendsAnEndlessPack() {
        AttackFixture fixture = createEndlessPackFixture();
        Simulation simulation = fixture.simulation;
        RoomId roomId = simulation.createRoom(simulation.selectServers(1));
        fixture.startAttacks();
        simulation.runFor(1000);

        CompletableFuture<EventId> join = simulation.getUser(2).requestJoin(roomId, simulation.getServer(1));

        simulation.runUntil(join::isDone, 120_000, () -> "the join has no response");
        assertThat(join.exceptionNow()).hasMessageContaining("is still being fetched");
        CompletableFuture<EventId> repeatedJoin = simulation.getUser(2).joinRoom(roomId, simulation.getServer(1));
        simulation.runUntil(repeatedJoin::isDone, 150_000, () -> "the repeated join has started another fetch");
        assertThat(repeatedJoin.exceptionNow()).hasMessageContaining("is reachable");
    }

    /** Server 0 refuses the user until it has sent the invite. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinAsksARefusingServerAgainAfterAnEndlessPack(boolean isInvited) {
        AttackFixture fixture = createEndlessPackFixture();
        Simulation simulation = fixture.simulation;
        RoomId roomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        fixture.startAttacks();
        simulation.runFor(1000);
        CompletableFuture<EventId> join =
                simulation.getUser(2).joinRoom(roomId, simulation.getServer(0), simulation.getServer(1));
        simulation.runFor(200_000);
        assertThat(join).isNotDone();

        if (isInvited) {
            simulation.awaitResult(simulation.getUser(0).setMembership(roomId, simulation.getUser(2), "invite"));
        }

        simulation.runUntil(join::isDone, 200_000, () -> "the join has no response");
        assertThat(join.isCompletedExceptionally()).isEqualTo(!isInvited);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 130_000})
    void endlessPackForARefusedUserDoesNotHoldTheJoinOfAnother(int delayMillis) {
        AttackFixture fixture = createEndlessPackFixture();
        Simulation simulation = fixture.simulation;
        RoomId roomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        SimulatedUser invitee = simulation.getServer(2).getUser("invitee");
        simulation.awaitResult(simulation.getUser(0).setMembership(roomId, invitee, "invite"));
        fixture.startAttacks();
        simulation.runFor(1000);
        var _ = simulation.getUser(2).joinRoom(roomId, simulation.getServer(1));
        simulation.runFor(delayMillis);

        CompletableFuture<EventId> join = invitee.joinRoom(roomId, simulation.getServer(0));
        simulation.runFor(30_000);

        assertThat(join).isCompleted();
    }

    private static AttackFixture createEndlessPackFixture() {
        AtomicLong nowMillis = new AtomicLong();
        AttackFixture fixture =
                new AttackFixture(1, 3, List.of(new Attacker(1, _ -> new EndlessPack(nowMillis::get), 1)));
        fixture.simulation.repeatAction(100, () -> nowMillis.addAndGet(100));
        return fixture;
    }

    /** Answers a subscription for a join with a pack of the largest size, at 256 kbit/s. */
    private static final class EndlessPack implements Attack {
        private static final int BYTES_PER_MILLISECOND = 32;

        private final LongSupplier clock;
        private long startMillis;
        private long connectionId = -1;
        private int streamId;
        private int offset;

        EndlessPack(LongSupplier clock) {
            this.clock = clock;
        }

        @Override
        public boolean permitsInbound(PeerConnection peer, Message message) {
            if (!(message instanceof Message.Subscribe subscribe)
                    || subscribe.joiningUser().isEmpty()) {
                return true;
            }
            connectionId = peer.id;
            streamId = subscribe.streamId();
            startMillis = clock.getAsLong();
            offset = 0;
            return false;
        }

        @Override
        public void attackPeer(PeerConnection peer) {
            if (peer.id == connectionId && offset < (clock.getAsLong() - startMillis) * BYTES_PER_MILLISECOND) {
                byte[] bytes = new byte[Message.PackChunk.MAX_BYTES];
                Arrays.fill(bytes, (byte) 50);
                peer.sendMessage(new Message.PackChunk(streamId, 0, PackCodec.MAX_BYTES, offset, bytes));
                offset += bytes.length;
            }
        }
    }

    private AttackFixture createFixture(int serverCount, int attackerIndex) {
        return new AttackFixture(
                1, serverCount, List.of(new Attacker(attackerIndex, _ -> new FalseDelay(), attackerIndex)));
    }
}
