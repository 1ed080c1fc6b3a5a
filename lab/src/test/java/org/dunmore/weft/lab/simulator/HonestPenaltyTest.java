package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.admission.Penalty;
import org.dunmore.weft.federation.admission.RequestLimit;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

/** Honest servers neither throttle nor refuse each other, and a join outlasts a refusal. */
class HonestPenaltyTest {
    private final List<Penalty> penalties = new ArrayList<>();

    private Simulation createSimulation(int serverCount) {
        Simulation simulation = new Simulation(1, serverCount);
        simulation.disableEventChecks();
        simulation.addPenaltyListener((_, penalty) -> penalties.add(penalty));
        return simulation;
    }

    /** The peer may have measured a WAN's round trip on this LAN. Each new connection starts with an announcement. */
    @Test
    void announcementsOfManyTipsOnALanStayWithinTheLimitOfAWan() {
        Simulation simulation = createSimulation(48);
        List<SimulatedServer> servers = simulation.getServers();
        simulation.startServers();
        RoomId roomId = simulation.createRoom(servers);
        servers.forEach(server -> {
            var _ = simulation.getUser(server.getIndex()).sendMessage(roomId);
        });
        simulation.runFor(2000);
        servers.subList(2, servers.size()).forEach(SimulatedServer::kill);
        simulation.runFor(20_000);
        RequestLimit limit = new RequestLimit();
        List<Boolean> admissions = new ArrayList<>();
        simulation.addFrameListener((source, _, frame) -> {
            if (source.getIndex() == 0 && MessageCodec.decode(frame) instanceof RoomMessage message) {
                admissions.add(limit.admitMessage(message, true, false, simulation.getNowMillis()));
            }
        });

        for (int count = 0; count < 12; count++) {
            servers.getFirst().getProcess().resetConnections(servers.get(1));
            simulation.runFor(1500);
        }

        assertThat(servers.getFirst().getRoom(roomId).getTipIds()).hasSameSizeAs(servers);
        assertThat(admissions).hasSizeGreaterThan(12).containsOnly(true);
        assertThat(penalties).isEmpty();
    }

    @Test
    void joinTakesAnotherMemberIfTheNamedServerRefusesTheJoiner() {
        Simulation simulation = createSimulation(4);
        List<SimulatedServer> servers = simulation.getServers();
        simulation.getNetwork().addLink(servers.subList(0, 3), servers.subList(3, 4), 10_000_000, 50, 0);
        simulation.startServers();
        RoomId roomId = simulation.createRoom(servers.subList(0, 2));
        SimulatedServer source = servers.getFirst();
        Connection connection = source.getNode().getConnections().stream()
                .filter(other ->
                        other.getPeer().getName().equals(servers.getLast().getName()))
                .findAny()
                .orElseThrow();
        source.getProcess().runTask(() -> {
            for (int count = 0; count < 8; count++) {
                connection.rejectPeer("a fault that the test claims");
            }
        });
        simulation.runFor(1000);

        CompletableFuture<EventId> join = simulation.getUser(3).joinRoom(roomId, source);
        simulation.runFor(12_000);

        assertThat(join).isCompleted();
        assertThat(source.getNode().getConnections())
                .noneMatch(other -> other.getPeer().equals(connection.getPeer()));
    }
}
