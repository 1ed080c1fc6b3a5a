package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients are shown stored events only, so these tests examine the logs. */
class ForgeTest {
    @ParameterizedTest
    @CsvSource({
        "WRONG_SIGNATURE, invalid signature",
        "ALTERED_CONTENT, invalid signature",
        "CROSS_ROOM, invalid signature",
        "FOREIGN_SENDER, is not a user of",
        "UNCOVERED, no signature of its origin covers",
        // The decoder refuses this one, before any event exists whose signature could be checked.
        "TOO_MANY_PARENTS, external ID count is 5001",
        "COMPRESSION_BOMB, exceeds the limit",
        "UNDERSTATED_COMPRESSION_BOMB, Destination buffer is too small"
    })
    void refusesAnInvalidPackAndSuspendsItsSender(Forge.Kind kind, String evidence) {
        Function<AttackContext, Attack> attackFactory = context -> new Attack() {
            @Override
            public void attackPeer(PeerConnection peer) {
                peer.provokeSubscription(context);
                peer.sendPack(context.room, new Forge(context).createPack(kind), 0);
            }
        };
        AttackFixture fixture = new AttackFixture(1, 3, List.of(new Attacker(1, attackFactory, 1)));
        List<EventId> tips = fixture.getHonestRooms().getFirst().getTipIds();
        fixture.startAttacks();

        for (SimulatedServer server : fixture.getHonestServers()) {
            fixture.simulation.runUntil(() -> !server.getNode().getSuspensions().isEmpty(), 10_000, () -> "suspension");
            assertThat(server.getNode().getSuspensions()).singleElement().satisfies(suspension -> {
                assertThat(suspension.serverName())
                        .isEqualTo(fixture.simulation.getServer(1).getName());
                assertThat(suspension.evidence()).contains(evidence);
            });
            assertThat(server.getRoom(fixture.roomId).getTipIds()).isEqualTo(tips);
        }
    }

    @Test
    void storesNothingForgedOrReplayedWhileUsersChat() {
        AttackFixture fixture =
                new AttackFixture(2, 6, List.of(new Attacker(1, Behavior.FORGE), new Attacker(4, Behavior.REPLAY)));
        RoomId otherRoomId = fixture.simulation.createRoom(fixture.simulation.getServers());
        SimulatedUser user = fixture.simulation.getUser(0);
        fixture.simulation.awaitResult(
                user.sendEvents(otherRoomId, List.of(AttackContext.createMessage(user.id(), "other room"))));
        fixture.startAttacks();

        assertThat(fixture.measureDelivery(40_000)).isLessThan(10_000);
        fixture.stopAttacksAndConverge();
        for (Room room : fixture.getHonestRooms()) {
            assertThat(AttackFixture.findPositions(room, Forge.MARKER)).isEmpty();
            assertThat(AttackFixture.findPositions(room, "other room")).isEmpty();
            assertThat(IntStream.range(0, room.getLength())
                            .mapToObj(position -> room.getEvent(position).getId()))
                    .doesNotHaveDuplicates();
        }
        assertThat(fixture.getThrottledHonestPeers()).isEmpty();
    }
}
