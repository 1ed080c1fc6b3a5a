package org.dunmore.weft.lab.scenario;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.network.ServerPair;
import org.jspecify.annotations.Nullable;

/** Finds the server that an {@code interrupt} step stops: one end of the largest transfer between reconnected servers. */
final class TransferSearch {
    static final int POLL_INTERVAL_MILLIS = 100;

    private final Step.Interrupt step;
    private final Topology dividedTopology;
    private final Topology topology;
    private final Map<ServerPair, Long> initialBytes;

    /** {@code dividedTopology} is the one before the reconnection. {@code initialBytes} are the counts at the step's start. */
    TransferSearch(
            Step.Interrupt step, Topology dividedTopology, Topology topology, Map<ServerPair, Long> initialBytes) {
        this.step = step;
        this.dividedTopology = dividedTopology;
        this.topology = topology;
        this.initialBytes = initialBytes;
    }

    /** Returns null until a transfer is large enough or the step times out. The set is empty if no servers reconnected. */
    @Nullable
    Set<Integer> findServers(Map<ServerPair, Long> bytes, double elapsedSeconds) {
        Optional<Map.Entry<ServerPair, Long>> largest =
                ByteCounts.subtractCounts(bytes, initialBytes).entrySet().stream()
                        .filter(entry -> entry.getValue() > 0 && isReconnected(entry.getKey()))
                        .max(Map.Entry.<ServerPair, Long>comparingByValue()
                                .thenComparingInt(entry -> selectEnd(entry.getKey())));
        if (largest.isEmpty()) {
            return elapsedSeconds < step.timeoutSeconds() ? null : Set.of();
        }
        return largest.get().getValue() < step.afterBytes() && elapsedSeconds < step.timeoutSeconds()
                ? null
                : Set.of(selectEnd(largest.get().getKey()));
    }

    private boolean isReconnected(ServerPair pair) {
        return topology.isLinked(pair.source(), pair.target())
                && !dividedTopology.isLinked(pair.source(), pair.target());
    }

    private int selectEnd(ServerPair pair) {
        return step.stopsSource() ? pair.source() : pair.target();
    }
}
