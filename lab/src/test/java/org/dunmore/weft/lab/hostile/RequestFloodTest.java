package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReport;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;

/** Row 8 of the Matrix bug table: one peer's requests must not monopolize a server. */
class RequestFloodTest {
    @Test
    void throttlesTheFloodAndServesTheOthers() {
        AttackFixture fixture = new AttackFixture(1, 4, List.of(new Attacker(1, Behavior.REQUEST_FLOOD)));
        fixture.simulation.awaitResult(fixture.simulation.getUser(0).sendMessages(fixture.roomId, 2000, 100));
        fixture.startAttacks();

        assertThat(fixture.measureDelivery(20_000)).isLessThan(10_000);
        assertThat(measureServedBytesPerSecond(fixture)).isLessThan(1_000_000);
        assertThat(fixture.getThrottledHonestPeers()).isEmpty();
        fixture.stopAttacksAndConverge();
    }

    @Test
    void limitsRepeatedDownloadsOfLargeEvents() {
        Function<AttackContext, Attack> attackFactory = context -> new Attack() {
            private int streamId = 1_000_000;

            @Override
            public void attackPeer(PeerConnection peer) {
                peer.sendMessage(
                        new Subscribe(context.room.getId(), streamId++, false, "", List.of(), null, Integer.MAX_VALUE));
            }

            @Override
            public boolean permitsInbound(PeerConnection peer, Message message) {
                return !(message instanceof PackChunk);
            }
        };
        AttackFixture fixture = new AttackFixture(1, 2, List.of(new Attacker(1, attackFactory, 1)));
        fixture.simulation.awaitResult(fixture.simulation.getUser(0).sendMessages(fixture.roomId, 20, 60_000));
        fixture.startAttacks();
        fixture.simulation.runFor(20_000);

        assertThat(measureServedBytesPerSecond(fixture)).isBetween(1L, 1_000_000L);
    }

    @Test
    void limitsTheBytesOfOnePeersInvites() {
        Function<AttackContext, Attack> attackFactory = context -> new Attack() {
            @Override
            public void attackPeer(PeerConnection peer) {
                List<EventBody> state = new ArrayList<>(Collections.nCopies(
                        Invite.MAX_STATE_EVENTS - 1,
                        new EventBody(context.userId, "m.room.name", "", new byte[Invite.MAX_CONTENT_BYTES])));
                state.add(AttackContext.createBody(
                        context.userId, EventTypes.MEMBER, "@u0:" + peer.serverName, "{\"membership\":\"invite\"}"));
                Invite invite = new Invite(new RoomId(context.drawEventId()), context.drawEventId(), state);
                peer.sendMessage(new InviteReport(invite, 1, invite.eventId(), 0));
            }
        };
        AttackFixture fixture = new AttackFixture(1, 2, List.of(new Attacker(1, attackFactory, 1)));
        fixture.startAttacks();
        fixture.simulation.runFor(20_000);

        // 200 invites of 45 kB were sent.
        SimulatedUser user = fixture.simulation.getUser(0);
        assertThat(user.server().getNode().getInvites(user.id())).hasSizeBetween(1, 24);
    }

    private static long measureServedBytesPerSecond(AttackFixture fixture) {
        Simulation simulation = fixture.simulation;
        LongSupplier servedBytes =
                () -> simulation.getNetwork().countBytes(simulation.selectServers(0), simulation.selectServers(1));
        long startBytes = servedBytes.getAsLong();
        simulation.runFor(20_000);
        return (servedBytes.getAsLong() - startBytes) / 20;
    }
}
