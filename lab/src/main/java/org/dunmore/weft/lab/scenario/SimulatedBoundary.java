package org.dunmore.weft.lab.scenario;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.PackCodec;
import org.dunmore.weft.lab.simulator.SimulatedNetwork;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import tools.jackson.databind.node.ObjectNode;

/** Counts the traffic between groups of simulated servers: the sites that links join, or else the sides of a cut. */
final class SimulatedBoundary implements Simulation.FrameListener {
    /** A direction of a connection across the boundary. */
    record Transfer(SimulatedServer source, SimulatedServer fetcher) {}

    private final SimulatedNetwork network;
    private final List<List<SimulatedServer>> groups;
    private final Map<SimulatedServer, Integer> groupIndexes = new HashMap<>();
    private final Map<Transfer, Long> packBytes = new LinkedHashMap<>();
    private final Map<String, Long> frameBytesByType = new TreeMap<>();
    private final long startByteCount;
    private final long startDialCount;
    private final long startHandshakeCount;
    private long eventCount;

    SimulatedBoundary(SimulatedNetwork network, List<List<SimulatedServer>> groups) {
        this.network = network;
        this.groups = groups;
        for (int index = 0; index < groups.size(); index++) {
            for (SimulatedServer server : groups.get(index)) {
                groupIndexes.put(server, index);
            }
        }
        startByteCount = sumPairs(network::countBytes);
        startDialCount = sumPairs(network::countDials);
        startHandshakeCount = sumPairs(network::countHandshakes);
    }

    @Override
    public void onFrame(SimulatedServer source, SimulatedServer target, byte[] frame) {
        if (source.isHonest() && !Objects.equals(groupIndexes.get(source), groupIndexes.get(target))) {
            Message message = MessageCodec.decode(frame);
            frameBytesByType.merge(message.getClass().getSimpleName(), (long) frame.length, Long::sum);
            if (message instanceof PackChunk chunk) {
                packBytes.merge(new Transfer(source, target), (long) chunk.bytes().length, Long::sum);
                eventCount += chunk.offset() == 0 ? PackCodec.readEventCount(chunk.bytes()) : 0;
            }
        }
    }

    long countBytes() {
        return sumPairs(network::countBytes) - startByteCount;
    }

    /** Reports the IP bytes, and the frame bytes by message type, over the events that crossed. */
    void putBytesPerEvent(ObjectNode report) {
        if (eventCount > 0) {
            ObjectNode frameBytes = report.put("bytes_between_sites", countBytes() / eventCount)
                    .put("crossings", eventCount)
                    .put("handshakes", countHandshakes())
                    .putObject("frame_bytes");
            frameBytesByType.forEach(
                    (type, bytes) -> frameBytes.put(type, RunReport.roundValue((double) bytes / eventCount)));
        }
    }

    long countDials() {
        return sumPairs(network::countDials) - startDialCount;
    }

    long countHandshakes() {
        return sumPairs(network::countHandshakes) - startHandshakeCount;
    }

    /** Returns the bytes that honest servers sent, by message type. */
    Map<String, Long> getFrameBytesByType() {
        return frameBytesByType;
    }

    /** Returns the transfers that have carried at least {@code minBytes} of packs. */
    List<Transfer> findTransfers(long minBytes) {
        return packBytes.entrySet().stream()
                .filter(entry -> entry.getValue() >= minBytes)
                .map(Map.Entry::getKey)
                .toList();
    }

    private long sumPairs(ToLongBiFunction<List<SimulatedServer>, List<SimulatedServer>> getCount) {
        long sum = 0;
        for (List<SimulatedServer> sources : groups) {
            for (List<SimulatedServer> targets : groups) {
                sum += sources.equals(targets) ? 0 : getCount.applyAsLong(sources, targets);
            }
        }
        return sum;
    }
}
