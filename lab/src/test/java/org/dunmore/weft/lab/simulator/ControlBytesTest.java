package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.compression.BatchCodec;
import org.dunmore.weft.federation.compression.IdShortener;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ControlBytesTest {
    private static final int ROOM_COUNT = 40;
    private static final int BATCH_TYPE = 156;

    private final Simulation simulation = new Simulation(1, 2);
    private final SimulatedNetwork network = simulation.getNetwork();
    private final List<SimulatedServer> servers = simulation.getServers();
    private final List<RoomId> roomIds;

    /** The features that server 1 names. */
    private List<String> features = Protocol.FEATURES;

    private boolean sendsEmptyBatches;

    ControlBytesTest() {
        network.addLink(simulation.selectServers(0), simulation.selectServers(1), 256_000, 600, 0);
        Fixture.rewriteMessages(simulation.getServer(1), this::rewriteMessage);
        simulation.startServers();
        roomIds = createRooms();
    }

    @Test
    @ExpectedToFail(value = "the handshake's share takes a room above 300 bytes", withExceptions = AssertionError.class)
    void equalRoomReconnectsWithinThreeHundredBytes() {
        assertThat(measureReconnectionBytes() / ROOM_COUNT).isLessThan(300);
    }

    @Test
    void equalRoomAddsLessThanThreeHundredBytesToAReconnection() {
        long baseBytes = measureReconnectionBytes();
        createRooms();

        assertThat((measureReconnectionBytes() - baseBytes) / ROOM_COUNT).isBetween(1L, 300L);
    }

    @Test
    void peerThatLosesTheFeatureIsServedOnOneFurtherConnection() {
        long batchedBytes = measureReconnectionBytes();
        features = features.stream()
                .filter(name -> !name.equals(BatchCodec.FEATURE) && !name.equals(IdShortener.FEATURE))
                .toList();
        long handshakeCount = network.countHandshakes(servers, servers);

        measureReconnectionBytes();

        assertThat(network.countHandshakes(servers, servers) - handshakeCount).isBetween(2L, 4L);
        assertThat(measureReconnectionBytes()).isGreaterThan(batchedBytes + 100 * ROOM_COUNT);
        simulation.awaitResult(simulation.getUser(0).sendMessage(roomIds.getFirst()));
        simulation.awaitResult(simulation.getUser(1).sendMessage(roomIds.getFirst()));
        simulation.awaitConvergence(roomIds.getFirst(), servers);
    }

    @Test
    void shortHeadsRevealAFork() {
        Fixture fixture = new Fixture(simulation, roomIds.getFirst());

        fixture.forkByRestore();

        assertThat(fixture.getRoom(1).getChains().getOrigins().getFirst().getBranches())
                .hasSize(2);
    }

    @Test
    void senderOfAMalformedBatchIsRefused() {
        sendsEmptyBatches = true;
        simulation.awaitResult(simulation.getUser(1).sendMessage(roomIds.getFirst()));
        simulation.runFor(1000);

        assertThat(simulation.getServer(0).getNode().getPeerStatuses())
                .singleElement()
                .satisfies(status -> assertThat(status.connected()).isFalse());
    }

    private List<RoomId> createRooms() {
        List<RoomId> createdIds = Stream.generate(() -> simulation.createRoom(servers))
                .limit(ROOM_COUNT)
                .toList();
        simulation.runFor(60_000);
        return createdIds;
    }

    private Message rewriteMessage(Message message) {
        if (message instanceof Message.Hello hello) {
            return new Message.Hello(features, hello.siteName(), hello.run(), hello.release());
        }
        return sendsEmptyBatches ? new Message.Unknown(BATCH_TYPE) : message;
    }

    /** Returns the IP bytes of both directions, with the handshake. */
    private long measureReconnectionBytes() {
        long byteCount = network.countBytes(servers, servers);
        simulation.getServer(0).getProcess().resetConnections(simulation.getServer(1));
        simulation.runFor(25_000);
        return network.countBytes(servers, servers) - byteCount;
    }
}
