package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.PackCodec;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(RoomVersion.class)
@Tag("slow")
class ForkFloodTest {
    private static final int SERVER_COUNT = 6;
    private static final long ATTACK_MILLIS = 60_000;
    private static final long MIB = 1 << 20;

    /** Each import is merged before anything else runs, so only concurrent honest events are tips. */
    private static final int MAX_TIP_COUNT = SERVER_COUNT + 2;

    @Parameter
    RoomVersion version;

    @ParameterizedTest
    @EnumSource(names = {"FORK_FLOOD", "STATE_FORK_FLOOD"})
    void aLoneAttackerGetsAFewDozenForksIntoEachServer(Behavior behavior) {
        AttackFixture fixture = createFixture(new Attacker(1, behavior));
        int[] sentCount = {0};
        fixture.simulation.addFrameListener((source, _, frame) -> {
            if (!source.isHonest() && MessageCodec.decode(frame) instanceof PackChunk chunk && chunk.offset() == 0) {
                sentCount[0] += PackCodec.readEventCount(chunk.bytes());
            }
        });
        assertThat(runAttack(fixture)).isLessThan(4 * MIB);

        int forksPerServer = RoomBudget.FREE_OWN_FORKS + RoomBudget.MAX_OWN_FORKS_PER_PACK;
        assertThat(sentCount[0]).isGreaterThan(ForkFlood.FORK_COUNT);
        assertThat(fixture.getHonestRooms())
                .allSatisfy(room -> assertThat(room.getChains().getBranchCount())
                        .isBetween(forksPerServer, SERVER_COUNT * (1 + forksPerServer)));
    }

    @ParameterizedTest
    @EnumSource(names = {"FORK_FLOOD", "STATE_FORK_FLOOD"})
    void aColludingRelayDeliversItsForksButNoLastingTips(Behavior behavior) {
        AttackFixture fixture =
                createFixture(new Attacker(1, behavior::createAttack, 2), new Attacker(2, Behavior.WITHHOLD));
        // The lower bound shows that the measurement reaches the branches.
        assertThat(runAttack(fixture)).isBetween(MIB, 24 * MIB);

        assertThat(fixture.getHonestRooms())
                .allSatisfy(
                        room -> assertThat(room.getChains().getBranchCount()).isGreaterThan(ForkFlood.FORK_COUNT));
    }

    @Test
    void restartGivesAnAttackerNoNewBudget() {
        AttackFixture fixture = createFixture(new Attacker(1, Behavior.STATE_FORK_FLOOD));
        fixture.startAttacks();
        fixture.measureDelivery(ATTACK_MILLIS / 2);
        int stateEventCount =
                fixture.getHonestRooms().getFirst().getStateGraph().getCommittedEventCount();

        for (SimulatedServer server : fixture.getHonestServers()) {
            server.kill();
            server.start();
        }
        fixture.measureDelivery(ATTACK_MILLIS / 4);

        assertThat(stateEventCount).isGreaterThan(RoomBudget.MAX_OWN_FORKS_PER_PACK);
        assertThat(fixture.getHonestRooms())
                .allSatisfy(room -> assertThat(room.getStateGraph().getCommittedEventCount())
                        .isEqualTo(stateEventCount));
    }

    private AttackFixture createFixture(Attacker... attackers) {
        return new AttackFixture(1, SERVER_COUNT, List.of(attackers), simulation -> simulation.setRoomVersion(version));
    }

    /** Returns by how much an honest server's retained heap grew at most, sampled while the attack runs. */
    private static long runAttack(AttackFixture fixture) {
        long startBytes = fixture.measureRetainedBytes();
        fixture.startAttacks();
        assertThat(fixture.measureDelivery(ATTACK_MILLIS / 2)).isLessThan(10_000);
        long peakBytes = fixture.measureRetainedBytes();
        assertThat(fixture.measureHeal(200)).isLessThan(15_000);
        peakBytes = Math.max(peakBytes, fixture.measureRetainedBytes());
        fixture.stopAttacksAndConverge();
        assertThat(fixture.getMaxTipCount()).isLessThanOrEqualTo(MAX_TIP_COUNT);
        assertThat(fixture.getThrottledHonestPeers()).isEmpty();
        // The count is in microseconds: resolution takes under a twentieth of the time.
        assertThat(fixture.getHonestRooms())
                .allSatisfy(room -> assertThat(room.getWorkCount()).isLessThan(ATTACK_MILLIS * 1000 / 20));
        return peakBytes - startBytes;
    }
}
