package org.dunmore.weft.lab.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.live.MemberRanking;
import org.dunmore.weft.lab.simulator.SimulatedNetwork;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The common parent of two honest members at two sites withholds, so their only path is a lazy link. Both receive the gap of
 * another room over a slow link from a third site, which lowers the budget of their optional dials.
 */
class WithheldPathTest {
    private static final int SITE_SIZE = 12;
    private static final int GAP_LINK_BITS_PER_SECOND = 300_000;

    /** About 90 s of the gap's link. */
    private static final int GAP_BATCH_COUNT = 140;

    private static final long DELIVERY_TIMEOUT_MILLIS = 40_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lostLazyLinkReturnsWhileASlowGapArrives(long seed) {
        Simulation simulation = new Simulation(seed, 2 * SITE_SIZE + 1);
        simulation.disableEventChecks();
        List<SimulatedServer> east = simulation.getServers().subList(0, SITE_SIZE);
        List<SimulatedServer> west = simulation.getServers().subList(SITE_SIZE, 2 * SITE_SIZE);
        SimulatedServer gapSource = simulation.getServers().getLast();
        east.forEach(server -> server.setSite("east"));
        west.forEach(server -> server.setSite("west"));
        gapSource.setSite("ridge");
        SimulatedNetwork network = simulation.getNetwork();
        network.addLink(east, west, 3_000_000, 660, 0.005);
        network.addLink(east, List.of(gapSource), GAP_LINK_BITS_PER_SECOND, 110, 0.005);
        network.addLink(west, List.of(gapSource), GAP_LINK_BITS_PER_SECOND, 1250, 0.005);
        SimulatedServer parent = east.get(5);
        SimulatedServer receiver = east.get(7);
        SimulatedServer sender = west.get(6);
        List<RoomId> attackedRoomIds = new ArrayList<>();
        parent.setProtocolWrapper(process -> new HostileProtocol(
                Behavior.WITHHOLD,
                process.getNode(),
                process.getIdentity(),
                process,
                process.getRandom(),
                () -> attackedRoomIds.isEmpty() ? null : attackedRoomIds.getFirst()));
        simulation.getServers().forEach(server -> server.setSeeds(east.subList(0, 2)));
        simulation.startServers();
        simulation.runFor(30_000);
        RoomId roomId = createRankedRoom(simulation, parent, sender, receiver);
        RoomId receiverGapRoomId = simulation.createRoom(List.of(gapSource, receiver));
        RoomId senderGapRoomId = simulation.createRoom(List.of(gapSource, sender));
        simulation.runFor(150_000);
        network.isolateServer(gapSource);
        for (int batch = 0; batch < GAP_BATCH_COUNT; batch++) {
            for (RoomId gapRoomId : List.of(receiverGapRoomId, senderGapRoomId)) {
                simulation.awaitResult(simulation.getUser(gapSource.getIndex()).sendMessages(gapRoomId, 100, 400));
            }
        }
        simulation.awaitResult(simulation.getUser(receiver.getIndex()).sendMessage(receiverGapRoomId));
        simulation.awaitResult(simulation.getUser(sender.getIndex()).sendMessage(senderGapRoomId));
        simulation.runFor(60_000);
        attackedRoomIds.add(roomId);
        network.healNetwork();
        simulation.runFor(5000);

        receiver.getProcess().resetConnections(sender);
        sender.getProcess().resetConnections(receiver);
        EventId eventId =
                simulation.awaitResult(simulation.getUser(sender.getIndex()).sendMessage(roomId));
        simulation.runUntil(
                () -> receiver.hasEvent(roomId, eventId), DELIVERY_TIMEOUT_MILLIS, () -> "the message is missing");

        assertThat(simulation.hasConverged(receiverGapRoomId, List.of(gapSource, receiver)))
                .as("the other room's gap has ended")
                .isFalse();
    }

    /** Creates a room whose members rank in the order of the parameters. The last one dials the lazy link. */
    private static RoomId createRankedRoom(
            Simulation simulation, SimulatedServer first, SimulatedServer second, SimulatedServer third) {
        RoomId roomId;
        do {
            roomId =
                    simulation.awaitResult(simulation.getUser(second.getIndex()).createRoom("public"));
        } while (getRankKey(roomId, first) > getRankKey(roomId, second)
                || getRankKey(roomId, second) > getRankKey(roomId, third));
        for (SimulatedServer member : List.of(first, third)) {
            simulation.awaitResult(simulation.getUser(member.getIndex()).joinRoom(roomId, second));
        }
        return roomId;
    }

    private static long getRankKey(RoomId roomId, SimulatedServer member) {
        return MemberRanking.computeRankKey(
                roomId, new ByteReader(Sha256.hash(member.getName().getBytes(UTF_8))).readLong());
    }
}
