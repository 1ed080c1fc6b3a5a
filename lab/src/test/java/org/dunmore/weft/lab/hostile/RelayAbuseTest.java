package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 misuses the relay protocol. An exception in any node fails the simulation. */
class RelayAbuseTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void honestServersSurviveRandomRelayMessages(long seed) {
        Function<AttackContext, Attack> attackFactory = context -> new Attack() {
            private int lastCircuitId = 100;

            @Override
            public void attackPeer(PeerConnection peer) {
                for (int count = 0; count < 8; count++) {
                    peer.sendMessage(new Message.Relay(drawMessage(context.random)));
                }
            }

            private RelayMessage drawMessage(RandomGenerator random) {
                String serverName = "s" + random.nextInt(5) + ".weft.test";
                int circuitId = lastCircuitId - random.nextInt(20);
                return switch (random.nextInt(12)) {
                    case 0 -> new RelayMessage.Register();
                    case 1 -> new RelayMessage.Watch(serverName);
                    case 2 -> new RelayMessage.Route(serverName, random.nextInt(Integer.MAX_VALUE));
                    case 3 -> {
                        lastCircuitId += 2;
                        yield new RelayMessage.Open(lastCircuitId, random.nextBoolean(), serverName);
                    }
                    case 4 -> new RelayMessage.Credit(circuitId, random.nextInt(Integer.MAX_VALUE));
                    case 5 -> new RelayMessage.Close(circuitId);
                    default -> new RelayMessage.Data(circuitId, new byte[random.nextInt(2000)]);
                };
            }
        };
        AttackFixture fixture = new AttackFixture(seed, 4, List.of(new Attacker(1, attackFactory, 1)));
        fixture.startAttacks();

        assertThat(fixture.measureDelivery(30_000)).isLessThan(2000);
        assertThat(fixture.getThrottledHonestPeers()).isEmpty();
    }

    /** Server 2 colludes: it grants no credit, so whatever server 0 accepts beyond the initial credit stays queued. */
    @Test
    void relayClosesCircuitsWhenItsQueuesAreFull() {
        Map<Integer, Integer> creditByCircuit = new LinkedHashMap<>();
        Function<AttackContext, Attack> sender = _ -> new Attack() {
            private int lastCircuitId;

            @Override
            public void attackPeer(PeerConnection peer) {
                if (peer.serverName.equals("s0.weft.test")) {
                    lastCircuitId += 2;
                    peer.sendMessage(new Message.Relay(new RelayMessage.Open(lastCircuitId, true, "s2.weft.test")));
                    creditByCircuit.put(lastCircuitId, 32 << 10);
                    creditByCircuit.replaceAll((id, credit) -> {
                        for (int count = 0; count < credit / 8000; count++) {
                            peer.sendMessage(new Message.Relay(new RelayMessage.Data(id, new byte[8000])));
                        }
                        return credit % 8000;
                    });
                }
            }

            @Override
            public boolean permitsInbound(PeerConnection peer, Message message) {
                switch (message) {
                    case Message.Relay(RelayMessage.Credit(int id, int byteCount)) ->
                        creditByCircuit.computeIfPresent(id - 1, (_, credit) -> credit + byteCount);
                    case Message.Relay(RelayMessage.Close(int id)) -> creditByCircuit.remove(id - 1);
                    default -> {}
                }
                return true;
            }
        };
        Function<AttackContext, Attack> receiver = _ -> new Attack() {
            // The node does not acknowledge the dropped frames, so without pings server 0 would close the connection.
            @Override
            public void attackPeer(PeerConnection peer) {
                peer.sendMessage(new Message.Ping());
            }

            @Override
            public boolean permitsInbound(PeerConnection peer, Message message) {
                return !(message instanceof Message.Relay);
            }
        };
        AttackFixture fixture =
                new AttackFixture(1, 4, List.of(new Attacker(1, sender, 1), new Attacker(2, receiver, 2)));
        fixture.startAttacks();

        fixture.simulation.runFor(150_000);

        // Over 600 circuits were accepted. Each queues at least 32 KiB, so 8 MiB hold at most 256.
        assertThat(creditByCircuit).hasSizeBetween(8, 256);
    }
}
