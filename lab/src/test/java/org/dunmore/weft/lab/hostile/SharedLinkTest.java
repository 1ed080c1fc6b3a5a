package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the requests and reports of one server can cost two sites that share a link. */
class SharedLinkTest {
    @Test
    void offersOfEventsThatNeverArriveCauseARefusal() {
        AttackFixture fixture = createFixture(2, 0, context -> new Attack() {
            @Override
            public void attackPeer(PeerConnection peer) {
                peer.sendMessage(new Message.Offer(context.room.getId(), context.drawEventId()));
            }
        });
        fixture.startAttacks();

        fixture.simulation.runUntil(
                () -> hasRefusedFor(fixture, "offered too many events"), 20_000, () -> "the offers go on");
    }

    /** The members of a room refuse such a flood at once, but most servers behind a link are no members. */
    @Test
    void requestsAboutOneUnknownRoomCauseARefusal() {
        AttackFixture fixture = createFixture(2, 0, context -> new Attack() {
            private final RoomId unknownRoomId = new RoomId(context.drawEventId());

            @Override
            public void attackPeer(PeerConnection peer) {
                peer.sendMessage(new Message.HeadsRequest(unknownRoomId));
                peer.sendMessage(new Message.HeadsRequest(new RoomId(context.drawEventId())));
            }
        });
        fixture.startAttacks();

        fixture.simulation.runUntil(
                () -> hasRefusedFor(fixture, "sent too many requests"), 10_000, () -> "the requests go on");
    }

    /** A server that has lost its disk gets such requests from an honest peer. */
    @Test
    void requestsAboutManyUnknownRoomsAreAnswered() {
        int roomCount = 500;
        AttackFixture fixture = createFixture(2, 0, context -> new Attack() {
            private boolean hasSent;

            @Override
            public void attackPeer(PeerConnection peer) {
                context.drawEventIds(hasSent ? 0 : roomCount)
                        .forEach(eventId -> peer.sendMessage(new Message.HeadsRequest(new RoomId(eventId))));
                hasSent = true;
            }
        });
        List<Message> answers = collectMessages(fixture, Message.UnknownRoom.class);
        fixture.startAttacks();

        fixture.simulation.runFor(20_000);

        assertThat(answers).hasSize(roomCount);
    }

    /** An honest server sends such a burst after many removals, and repeats it. */
    @Test
    void burstsOfHundredsOfOffersAreAnswered() {
        int offerCount = 300;
        AttackFixture fixture = createFixture(2, 0, context -> new Attack() {
            private final List<EventId> eventIds = context.drawEventIds(offerCount);
            private int tickCount;

            @Override
            public void attackPeer(PeerConnection peer) {
                if (tickCount++ % 300 == 0) {
                    eventIds.forEach(eventId -> peer.sendMessage(new Message.Offer(context.room.getId(), eventId)));
                }
            }
        });
        List<Message> receipts = collectMessages(fixture, Message.Receipt.class);
        fixture.startAttacks();

        fixture.simulation.runFor(80_000);

        assertThat(receipts).hasSize(3 * offerCount);
        assertThat(hasRefusedFor(fixture, "offered too many events")).isFalse();
    }

    @Test
    void requestsForHeadsWithinAPeriodShareOneLaterAnswer() {
        AttackFixture fixture = createFixture(2, 0, context -> new Attack() {
            private int requestCount;

            @Override
            public void attackPeer(PeerConnection peer) {
                if (requestCount++ < 10) {
                    peer.sendMessage(new Message.HeadsRequest(context.room.getId()));
                }
            }
        });
        List<Message> answers = collectMessages(fixture, Message.Heads.class);
        fixture.startAttacks();

        fixture.simulation.runFor(10_000);

        assertThat(answers).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void falseReportOfASlowLinkDelaysAHealByTwoTurnsAtMost(int attackerIndex) {
        AttackFixture fixture = createFixture(6, attackerIndex, context -> new Attack() {
            @Override
            public void attackPeer(PeerConnection peer) {
                peer.sendMessage(new Message.Backlog(context.room.getId(), 1_000_000, true));
            }

            @Override
            public boolean permitsOutbound(PeerConnection peer, Message message) {
                return !(message instanceof Message.Backlog || message instanceof Message.PackChunk);
            }
        });
        fixture.startAttacks();

        assertThat(fixture.measureHeal(1000)).isLessThan(40_000);
    }

    private static AttackFixture createFixture(
            int serverCount, int attackerIndex, Function<AttackContext, Attack> attackFactory) {
        return new AttackFixture(
                1, serverCount, List.of(new Attacker(attackerIndex, attackFactory, attackerIndex)), simulation -> {
                    List<SimulatedServer> servers = simulation.getServers();
                    simulation
                            .getNetwork()
                            .addLink(
                                    servers.subList(0, serverCount / 2),
                                    servers.subList(serverCount / 2, serverCount),
                                    4_000_000,
                                    300,
                                    0);
                });
    }

    private static List<Message> collectMessages(AttackFixture fixture, Class<? extends Message> type) {
        List<Message> messages = new ArrayList<>();
        fixture.addHonestMessageListener((_, message) -> {
            if (type.isInstance(message)) {
                messages.add(message);
            }
        });
        return messages;
    }

    private static boolean hasRefusedFor(AttackFixture fixture, String cause) {
        return fixture.simulation.getServer(1).getNode().getPeerStatuses().stream()
                .anyMatch(status -> status.throttleEvidence().startsWith(cause));
    }
}
