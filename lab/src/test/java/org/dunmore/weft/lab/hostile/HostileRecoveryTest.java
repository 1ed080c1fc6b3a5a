package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.ListedRoom;
import org.dunmore.weft.federation.wire.Message.RoomList;
import org.dunmore.weft.federation.wire.Message.RoomListRequest;
import org.dunmore.weft.federation.wire.Message.RoomProofRequest;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Server 2 tries to keep the wiped server 1 from answering. It alone holds one of that server's rooms. */
class HostileRecoveryTest {
    static Stream<Attack> listAttacks() {
        return Stream.of(
                new Withhold(),
                dropRequests(RoomListRequest.class),
                dropRequests(RoomProofRequest.class),
                new EndlessList());
    }

    @ParameterizedTest
    @MethodSource("listAttacks")
    void hostilePeerDelaysAnswersOnlyOnce(Attack attack) {
        AttackFixture fixture = new AttackFixture(1, 3, List.of(new AttackFixture.Attacker(2, _ -> attack, 2)));
        Simulation simulation = fixture.simulation;
        simulation.createRoom(simulation.selectServers(1, 2));
        EventId eventId = simulation.awaitResult(simulation.getUser(1).sendMessage(fixture.roomId));
        simulation.runFor(5000);
        fixture.startAttacks();
        SimulatedServer server = simulation.getServer(1);
        server.kill();
        server.wipeDisk();
        server.start();
        RoomRecovery recovery = server.getNode().getRecovery();

        simulation.runUntil(() -> recovery.isReady(null), 15_000, () -> "server 1 still waits");

        assertThat(server.hasEvent(fixture.roomId, eventId)).isTrue();
        for (int step = 0; step < 600; step++) {
            if (step % 200 == 0) {
                simulation.getServer(2).kill();
                simulation.getServer(2).start();
            }
            simulation.runFor(100);
            assertThat(recovery.isReady(null)).isTrue();
        }
    }

    @Test
    void nonMemberThatWithholdsItsListDelaysNoSendAfterARestart() {
        Attack attack = new Attack() {
            @Override
            public boolean permitsInbound(PeerConnection peer, Message message) {
                return !(message instanceof RoomListRequest);
            }

            @Override
            public void attackPeer(PeerConnection peer) {
                peer.sendMessage(new Message.Pong());
            }
        };
        AttackFixture fixture = new AttackFixture(1, 3, List.of(new AttackFixture.Attacker(2, _ -> attack, 2)));
        Simulation simulation = fixture.simulation;
        RoomId roomId = simulation.createRoom(simulation.selectServers(0, 1));
        simulation.runFor(5000);
        fixture.startAttacks();
        simulation.selectServers(0, 1).forEach(SimulatedServer::kill);
        simulation.getServer(1).start();

        simulation.runUntil(simulation.getUser(1).sendMessage(roomId)::isDone, 2000, () -> "the send still waits");
    }

    @Test
    void memberThatWithholdsItsOwnEventsDelaysNoSendInARecoveredRoom() {
        AttackFixture fixture = new AttackFixture(1, 3, List.of(new AttackFixture.Attacker(2, _ -> new Withhold(), 2)));
        Simulation simulation = fixture.simulation;
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 1_000_000, 200, 0);
        SimulatedServer server = simulation.getServer(1);
        server.kill();
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        server.start();
        EventId eventId = simulation.awaitResult(simulation.getUser(1).sendMessage(fixture.roomId));
        simulation.runFor(5000);
        fixture.startAttacks();
        simulation.runFor(1000);
        simulation.awaitResult(simulation.getUser(2).sendMessage(fixture.roomId));
        server.kill();
        server.restoreDisk(snapshot);
        server.start();
        RoomRecovery recovery = server.getNode().getRecovery();

        simulation.runUntil(() -> server.hasEvent(fixture.roomId, eventId), 10_000, () -> "the event is missing");
        simulation.runUntil(() -> recovery.isReady(fixture.roomId), 3000, () -> "the room still waits");
    }

    @Test
    void roomWithoutAReachableMemberDoesNotWaitForAnotherRoom() {
        AttackFixture fixture = new AttackFixture(1, 3, List.of(new AttackFixture.Attacker(2, _ -> new Withhold(), 2)));
        Simulation simulation = fixture.simulation;
        RoomId roomId = simulation.createRoom(simulation.selectServers(0, 1));
        simulation.runFor(5000);
        SimulatedServer server = simulation.getServer(1);
        server.kill();
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        server.start();
        simulation.awaitResult(simulation.getUser(1).sendMessage(fixture.roomId));
        fixture.startAttacks();
        simulation.runFor(5000);
        simulation.selectServers(0, 1).forEach(SimulatedServer::kill);
        server.restoreDisk(snapshot);
        server.start();

        simulation.runUntil(simulation.getUser(1).sendMessage(roomId)::isDone, 3000, () -> "the send still waits");
    }

    private static Attack dropRequests(Class<? extends Message> type) {
        return new Attack() {
            @Override
            public boolean permitsInbound(PeerConnection peer, Message message) {
                return !type.isInstance(message);
            }
        };
    }

    /** Answers each request with a full page of invented rooms. */
    private static final class EndlessList implements Attack {
        private final SplittableRandom random = new SplittableRandom(1);

        @Override
        public boolean permitsInbound(PeerConnection peer, Message message) {
            if (message instanceof RoomListRequest request) {
                assertThat(request.cursor())
                        .as("pages requested without a proof")
                        .isLessThan(3);
                List<ListedRoom> rooms = Stream.generate(
                                () -> new ListedRoom(new RoomId(drawId()), drawId(), List.of()))
                        .limit(RoomList.MAX_ROOMS)
                        .toList();
                peer.sendMessage(new RoomList(rooms, request.cursor() + 1, Long.MAX_VALUE, List.of()));
            }
            return !(message instanceof RoomListRequest);
        }

        private EventId drawId() {
            byte[] bytes = new byte[Sha256.BYTES];
            random.nextBytes(bytes);
            return EventId.read(new ByteReader(bytes));
        }
    }
}
