package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingParentsTest {
    private static final int SERVER_COUNT = 4;
    private static final int EVENT_COUNT = 10_000;

    /** If the attacker is a parent in the tree, its suspension makes its children subscribe to another parent. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void inventedParentsCauseNoFetchFromAThirdServerAndFewRequestsToTheSender(int attackerIndex) {
        AttackFixture fixture =
                new AttackFixture(1, SERVER_COUNT, List.of(new Attacker(attackerIndex, Behavior.MISSING_PARENTS)));
        SimulatedServer victim = fixture.getHonestServers().getFirst();
        int length = victim.getRoom(fixture.roomId).getLength();
        int[] packCount = {0};
        fixture.simulation.addFrameListener((source, target, frame) -> {
            if (!source.isHonest() && target.equals(victim) && MessageCodec.decode(frame) instanceof PackChunk) {
                packCount[0]++;
            }
        });
        List<Message> senderRequests = new ArrayList<>();
        List<Message> thirdServerRequests = new ArrayList<>();
        List<Message> thirdServerPacks = new ArrayList<>();
        fixture.addHonestMessageListener((target, message) -> {
            if (message instanceof Subscribe || message instanceof HeadsRequest) {
                (target.isHonest() ? thirdServerRequests : senderRequests).add(message);
            } else if (message instanceof PackChunk && target.isHonest()) {
                thirdServerPacks.add(message);
            }
        });
        fixture.startAttacks();
        fixture.simulation.runUntil(() -> packCount[0] >= EVENT_COUNT, 200_000, () -> packCount[0] + " packs");

        int honestCount = SERVER_COUNT - 1;
        assertThat(senderRequests).hasSizeBetween(honestCount, honestCount * 64);
        assertThat(thirdServerRequests)
                .hasSizeLessThanOrEqualTo(2 * honestCount)
                .allMatch(request -> request instanceof Subscribe subscribe
                        && subscribe.heads().stream().allMatch(head -> victim.hasEvent(fixture.roomId, head.id())));
        assertThat(thirdServerPacks).isEmpty();
        assertThat(fixture.getHonestRooms()).allMatch(room -> room.getLength() == length);
        assertThat(fixture.getThrottledHonestPeers()).isEmpty();
    }
}
