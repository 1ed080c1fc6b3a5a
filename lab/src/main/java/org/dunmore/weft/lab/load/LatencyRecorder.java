package org.dunmore.weft.lab.load;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.dunmore.weft.lab.network.LinkTable;
import org.jspecify.annotations.Nullable;

/**
 * Histograms of latency in microseconds from a message's scheduled time, by the phase in which it was scheduled. A
 * sample counts only if its two servers were linked from then until now: delay across a cut is heal time.
 */
public final class LatencyRecorder {
    private static final long FIRST_SECONDS_MICROS = 5_000_000;

    public enum Phase {
        NORMAL,
        SPLIT,
        /** From a fault's end until the next await's end, between servers that the fault had not separated. */
        HEAL,
        /** The part of {@link #SPLIT} within five seconds of its start. */
        SPLIT_FIRST_SECONDS,
        /** As {@link #HEAL}, between servers that the fault had separated. */
        HEAL_ACROSS_CUT
    }

    public enum Metric {
        CONFIRM,
        DELIVERY
    }

    /** {@code phaseStartMicros} and {@code beforePhase} describe the first epoch of a run of equal phases. */
    private record Epoch(
            long startMicros,
            Topology topology,
            Phase phase,
            long phaseStartMicros,
            Topology beforePhase,
            Map<Integer, SideDeliveries> sidesByServer,
            @Nullable Epoch previous) {}

    private final LongSupplier getNowMicros;
    private final Histogram[][] histograms = new Histogram[Metric.values().length][Phase.values().length];
    private final Map<SideDeliveries.Side, SideDeliveries> sides = new LinkedHashMap<>();
    private LinkTable links = new LinkTable(0, Map.of(), List.of(), Set.of());
    private volatile Epoch current;

    public LatencyRecorder(LongSupplier getNowMicros, Topology topology) {
        this.getNowMicros = getNowMicros;
        current = new Epoch(Long.MIN_VALUE, topology, Phase.NORMAL, 0, topology, Map.of(), null);
        for (Histogram[] row : histograms) {
            Arrays.setAll(row, _ -> new ConcurrentHistogram(3));
        }
    }

    /** Starts an epoch. {@code addsDrops} is true for a cut or a block. */
    public void changeTopology(Topology topology, boolean addsDrops) {
        Epoch epoch = current;
        Phase phase = addsDrops ? Phase.SPLIT : epoch.phase;
        startEpoch(topology, topology.hasLinkAbsentFrom(epoch.topology) ? Phase.HEAL : phase);
    }

    /** Sets the links whose round trips bound the delivery within a side. */
    public void setLinks(LinkTable value) {
        links = value;
        startEpoch(current.topology, current.phase);
    }

    public void finishHeal() {
        Topology topology = current.topology;
        startEpoch(topology, topology.hasDrops() ? Phase.SPLIT : Phase.NORMAL);
    }

    private void startEpoch(Topology topology, Phase phase) {
        long now = getNowMicros.getAsLong();
        Epoch epoch = current;
        Map<Integer, SideDeliveries> sidesByServer = new HashMap<>();
        for (List<Integer> group : phase == Phase.SPLIT
                ? topology.findGroups(topology.listAvailableServers())
                : List.<List<Integer>>of()) {
            SideDeliveries side =
                    sides.computeIfAbsent(SideDeliveries.Side.createSide(group, links), SideDeliveries::new);
            group.forEach(server -> sidesByServer.put(server, side));
        }
        current = phase == epoch.phase
                ? new Epoch(now, topology, phase, epoch.phaseStartMicros, epoch.beforePhase, sidesByServer, epoch)
                : new Epoch(now, topology, phase, now, epoch.topology, sidesByServer, epoch);
    }

    public Phase getPhase() {
        return current.phase;
    }

    public void recordLatency(Metric metric, int origin, int receiver, long scheduledMicros, long nowMicros) {
        Epoch epoch = current;
        while (epoch.topology.isLinked(origin, receiver) && epoch.startMicros > scheduledMicros) {
            epoch = requireNonNull(epoch.previous);
        }
        if (!epoch.topology.isLinked(origin, receiver)) {
            return;
        }
        long latencyMicros = Math.max(0, nowMicros - scheduledMicros);
        boolean isAcrossCut = epoch.phase == Phase.HEAL && !epoch.beforePhase.isLinked(origin, receiver);
        getHistogram(metric, isAcrossCut ? Phase.HEAL_ACROSS_CUT : epoch.phase).recordValue(latencyMicros);
        boolean isInFirstSeconds = scheduledMicros - epoch.phaseStartMicros < FIRST_SECONDS_MICROS;
        if (epoch.phase == Phase.SPLIT && isInFirstSeconds) {
            getHistogram(metric, Phase.SPLIT_FIRST_SECONDS).recordValue(latencyMicros);
        }
        if (epoch.phase == Phase.SPLIT && metric == Metric.DELIVERY) {
            requireNonNull(epoch.sidesByServer.get(origin)).recordDelivery(latencyMicros, isInFirstSeconds);
        }
    }

    public List<SideDeliveries.Counts> listSideCounts() {
        return sides.values().stream()
                .flatMap(side -> side.listCounts().stream())
                .toList();
    }

    @SuppressWarnings("EnumOrdinal") // The ordinals never leave this class.
    public Histogram getHistogram(Metric metric, Phase phase) {
        return histograms[metric.ordinal()][phase.ordinal()];
    }
}
