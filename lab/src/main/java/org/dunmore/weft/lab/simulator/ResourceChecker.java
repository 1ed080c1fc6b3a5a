package org.dunmore.weft.lab.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.RelayMessage;

/** P7 for a random run: bounds on the memory of each honest server, and on the bytes that honest servers exchange. */
final class ResourceChecker implements Simulation.FrameListener {
    /** A run's events have at most 5 MiB, so this allows a server to buffer them about six times. */
    private static final long MAX_PROTOCOL_BYTES = 32 << 20;

    private static final long BYTES_PER_EVENT = 500;

    /** A server may fetch everything again after a lost disk, and once more from a second source. */
    private static final long MAX_COPY_COUNT = 3;

    /** A handshake and the comparison of four rooms, with each of a few peers. */
    private static final long BYTES_PER_RECONNECTION = 20_000;

    /** The first start, and the restart at the end of a run. */
    private static final long START_COUNT = 2;

    /** The limit on idle traffic, 8 kbit/s. */
    private static final long IDLE_BYTES_PER_MILLI = 1;

    /** The headers, acknowledgements and credit that forwarded bytes cause. */
    private static final long TRANSPORT_OVERHEAD_PERCENT = 8;

    private final Simulation simulation;

    /** The circuit bytes that each honest server has received from hostile ones and not yet passed on. */
    private final Map<SimulatedServer, Long> hostileBytesByRelay = new HashMap<>();

    private long forwardedHostileBytes;

    ResourceChecker(Simulation simulation) {
        this.simulation = simulation;
    }

    @Override
    public void onFrame(SimulatedServer source, SimulatedServer target, byte[] frame) {
        try {
            recordMessage(source, target, MessageCodec.decode(frame));
        } catch (MalformedDataException _) {
            // PeerChecker reports a malformed frame of an honest server.
        }
    }

    /** A relay cannot read a circuit, so what it forwards for a hostile server counts as sent by that server. */
    private void recordMessage(SimulatedServer source, SimulatedServer target, Message message) {
        if (!(message instanceof Message.Relay(RelayMessage.Data data)) || !target.isHonest()) {
            return;
        }
        if (source.isHonest()) {
            long byteCount = Math.min(data.bytes().length, hostileBytesByRelay.getOrDefault(source, 0L));
            hostileBytesByRelay.merge(source, -byteCount, Long::sum);
            forwardedHostileBytes += byteCount * (100 + TRANSPORT_OVERHEAD_PERCENT) / 100;
        } else {
            hostileBytesByRelay.merge(target, (long) data.bytes().length, Long::sum);
        }
    }

    void checkMemory(SimulatedServer server) {
        long byteCount = server.isHonest() ? RetainedSize.measureProtocolBytes(server) : 0;
        if (byteCount > MAX_PROTOCOL_BYTES) {
            throw new AssertionError("P7: %s retains %d bytes outside its rooms, expected at most %d"
                    .formatted(server, byteCount, MAX_PROTOCOL_BYTES));
        }
    }

    void checkBytes(long faultCount) {
        List<SimulatedServer> servers = simulation.getServers().stream()
                .filter(SimulatedServer::isHonest)
                .toList();
        long copyBytes = simulation.checker.getContentBytes() + BYTES_PER_EVENT * simulation.checker.getEventCount();
        long maxBytes = MAX_COPY_COUNT * copyBytes
                + BYTES_PER_RECONNECTION * (START_COUNT + faultCount)
                + IDLE_BYTES_PER_MILLI * simulation.getNowMillis();
        long meanBytes =
                (simulation.getNetwork().countBytes(servers, servers) - forwardedHostileBytes) / servers.size();
        if (meanBytes > maxBytes) {
            throw new AssertionError("P7: honest servers sent each other %d bytes a server, expected at most %d"
                    .formatted(meanBytes, maxBytes));
        }
    }
}
