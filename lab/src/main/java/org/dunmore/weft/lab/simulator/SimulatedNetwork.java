package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.dunmore.weft.lab.network.ServerPair;
import org.jspecify.annotations.Nullable;

/** The routes between all servers. Cuts drop packets silently. Byte counts include IP, TCP and TLS overhead. */
public final class SimulatedNetwork {
    private static final long LOCAL_BITS_PER_SECOND = 1_000_000_000;
    private static final long LOCAL_DELAY_MICROS = 250;
    private static final long LOCAL_QUEUE_MICROS = 1_000_000;

    private final EventQueue queue;
    private final RandomGenerator random;
    private final List<List<Route>> routes = new ArrayList<>();
    private final List<SimulatedLink> interfaces = new ArrayList<>();
    private final Map<String, SimulatedServer> serversByAddress = new LinkedHashMap<>();

    /** The keys are the arrays of the batches in transit, by identity. */
    private final Map<Object, List<byte[]>> framesByBatch = new WeakHashMap<>();

    private @Nullable LinkAccounting accounting;
    private int maxMeasurementErrorMillis;

    SimulatedNetwork(EventQueue queue, RandomGenerator random) {
        this.queue = queue;
        this.random = random;
    }

    /** Adds up to {@code millis} to the round trip that each end of a handshake measures, as a busy host does. */
    public void setMaxMeasurementErrorMillis(int millis) {
        maxMeasurementErrorMillis = millis;
    }

    int drawMeasurementErrorMillis() {
        return maxMeasurementErrorMillis == 0 ? 0 : random.nextInt(maxMeasurementErrorMillis + 1);
    }

    /** Routes all traffic between two groups over one shared link. */
    public void addLink(
            List<SimulatedServer> first,
            List<SimulatedServer> second,
            long bitsPerSecond,
            int roundTripMillis,
            double lossProbability) {
        addOneWayLink(first, second, bitsPerSecond, roundTripMillis, lossProbability);
        addOneWayLink(second, first, bitsPerSecond, roundTripMillis, lossProbability);
    }

    /** Routes the packets from {@code sources} to {@code targets} over one direction of a shared link. */
    public void addOneWayLink(
            List<SimulatedServer> sources,
            List<SimulatedServer> targets,
            long bitsPerSecond,
            int roundTripMillis,
            double lossProbability) {
        List<SimulatedLink> path = List.of(SimulatedLink.createLink(bitsPerSecond, roundTripMillis, lossProbability));
        selectRoutes(sources, targets).forEach(route -> route.links = path);
    }

    /** Routes the packets from {@code source} to {@code target} over each of {@code links} in turn. */
    public void setPath(SimulatedServer source, SimulatedServer target, List<SimulatedLink> links) {
        getRoute(source, target).links = links;
    }

    /** Drops all packets between two groups, in addition to earlier cuts. */
    public void cutGroups(List<SimulatedServer> first, List<SimulatedServer> second) {
        blockPair(first, second);
        blockPair(second, first);
    }

    /** Drops all packets between {@code server} and every other server. */
    public void isolateServer(SimulatedServer server) {
        cutGroups(List.of(server), List.copyOf(serversByAddress.values()));
    }

    /** Drops the packets from {@code sources} to {@code targets}, but not those in the other direction. */
    public void blockPair(List<SimulatedServer> sources, List<SimulatedServer> targets) {
        selectRoutes(sources, targets).forEach(route -> route.blocked = true);
    }

    /** Ends the cuts between two groups. */
    public void healNetwork(List<SimulatedServer> first, List<SimulatedServer> second) {
        Stream.concat(selectRoutes(first, second), selectRoutes(second, first)).forEach(route -> route.blocked = false);
    }

    /** Ends all cuts. */
    public void healNetwork() {
        routes.forEach(row -> row.forEach(route -> route.blocked = false));
    }

    /** Returns whether {@code second} accepts connections and packets pass in both directions. */
    boolean canDial(SimulatedServer first, SimulatedServer second) {
        return second.isRunning()
                && !second.isBehindNat()
                && !getRoute(first, second).blocked
                && !getRoute(second, first).blocked;
    }

    /** Returns the bytes that have crossed from {@code sources} to {@code targets}. */
    public long countBytes(List<SimulatedServer> sources, List<SimulatedServer> targets) {
        return selectRoutes(sources, targets)
                .mapToLong(route -> route.byteCount)
                .sum();
    }

    /** Returns the bytes that have crossed each route. */
    public Map<ServerPair, Long> countBytesByPair() {
        Map<ServerPair, Long> bytes = new HashMap<>();
        for (int source = 0; source < routes.size(); source++) {
            for (Route route : routes.get(source)) {
                bytes.put(new ServerPair(source, route.target.getIndex()), route.byteCount);
            }
        }
        return bytes;
    }

    /** Returns the bytes from {@code sources} to {@code targets} that a cut or a full queue has dropped. */
    public long countDroppedBytes(List<SimulatedServer> sources, List<SimulatedServer> targets) {
        return selectRoutes(sources, targets)
                .mapToLong(route -> route.droppedByteCount)
                .sum();
    }

    /** Returns the TCP connections that {@code sources} have tried to open to {@code targets}. */
    public long countDials(List<SimulatedServer> sources, List<SimulatedServer> targets) {
        return selectRoutes(sources, targets)
                .mapToLong(route -> route.dialCount)
                .sum();
    }

    /** Returns the TLS handshakes that {@code sources} have started with {@code targets}. */
    public long countHandshakes(List<SimulatedServer> sources, List<SimulatedServer> targets) {
        return selectRoutes(sources, targets)
                .mapToLong(route -> route.handshakeCount)
                .sum();
    }

    /** Passes each further frame that arrives to {@code value}, unless it is null. */
    public void setAccounting(@Nullable LinkAccounting value) {
        accounting = value;
    }

    void recordBatch(byte[] batch, List<byte[]> frames) {
        framesByBatch.put(batch, frames);
    }

    /** Returns the frames in a batch of {@link #recordBatch}, or else {@code frame} alone. */
    List<byte[]> splitBatch(byte[] frame) {
        return framesByBatch.getOrDefault(frame, List.of(frame));
    }

    void recordDelivery(SimulatedServer source, SimulatedServer target, byte[] frame) {
        if (accounting != null) {
            accounting.recordFrames(getRoute(source, target), source, splitBatch(frame), frame.length);
        }
    }

    /** Moves a frame that enters a circuit over a trunk from the cause {@code relayed} to its own. */
    void recordCircuitFrame(SimulatedServer source, SimulatedServer target, byte[] frame) {
        if (accounting != null) {
            getRoute(source, target).attributePayload("relayed", -frame.length);
            recordDelivery(source, target, frame);
        }
    }

    void addServer(SimulatedServer server) {
        serversByAddress.put(server.getAddress(), server);
        interfaces.add(new SimulatedLink(LOCAL_BITS_PER_SECOND, LOCAL_DELAY_MICROS, 0, LOCAL_QUEUE_MICROS));
        routes.add(new ArrayList<>());
        for (SimulatedServer other : serversByAddress.values()) {
            addRoute(server, other);
            if (!other.equals(server)) {
                addRoute(other, server);
            }
        }
    }

    @Nullable
    SimulatedServer findServer(String address) {
        return serversByAddress.get(address);
    }

    Route getRoute(SimulatedServer source, SimulatedServer target) {
        return routes.get(source.getIndex()).get(target.getIndex());
    }

    private void addRoute(SimulatedServer source, SimulatedServer target) {
        routes.get(source.getIndex()).add(new Route(target, interfaces.get(source.getIndex()), queue, random));
    }

    private Stream<Route> selectRoutes(List<SimulatedServer> sources, List<SimulatedServer> targets) {
        return sources.stream().flatMap(source -> targets.stream().map(target -> getRoute(source, target)));
    }
}
