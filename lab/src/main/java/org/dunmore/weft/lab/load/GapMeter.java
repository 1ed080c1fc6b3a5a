package org.dunmore.weft.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.dunmore.weft.lab.network.Flow;
import org.dunmore.weft.lab.network.LinkTable;
import org.dunmore.weft.lab.network.ServerPair;

/** Measures the events that this host's servers confirmed in rooms that a cut divided. Thread-safe. */
public final class GapMeter {
    private static final int ZSTD_LEVEL = 3;

    /** Twice the window of zstd level 3, so that compressing in blocks costs under 1%. */
    private static final int BLOCK_BYTES = 4 << 20;

    /** The servers that could reach some events of {@code room} before the present await. */
    private record Holders(int room, Set<Integer> servers) {}

    private static final class Volume {
        long eventCount;
        long bodyBytes;

        void addEvents(long addedEventCount, long addedBodyBytes) {
            eventCount += addedEventCount;
            bodyBytes += addedBodyBytes;
        }
    }

    private final Population population;
    private final LongSupplier getNowMicros;

    /** The events since {@link #reconnectionMicros}, by room and origin. */
    private final Map<Holders, Volume> liveVolumes = new HashMap<>();

    private final Map<Holders, Volume> volumes = new HashMap<>();

    /** The entry of {@link #volumes} that a new event adds to, by room index and origin. */
    private final List<Map<Integer, Volume>> currentVolumes = new ArrayList<>();

    /** The events since the first reconnection after the previous await, by room index. */
    private final long[] reconnectedEventCounts;

    private final ByteArrayOutputStream block = new ByteArrayOutputStream();
    private final BitSet dividedRooms = new BitSet();
    private final BitSet straddlingRooms = new BitSet();
    private long missingEventCount;
    private long bodyBytes;
    private long compressedBodyBytes;
    private long liveEventCount;
    private Topology topology;
    private boolean hasReconnected;
    private long reconnectionMicros;

    public GapMeter(Population population, LongSupplier getNowMicros) {
        this.getNowMicros = getNowMicros;
        this.population = population;
        reconnectedEventCounts = new long[population.rooms().size()];
        topology = new Topology(population);
        assignVolumes();
    }

    public synchronized void changeTopology(Topology next) {
        if (!hasReconnected && next.hasLinkAbsentFrom(topology)) {
            hasReconnected = true;
            reconnectionMicros = getNowMicros.getAsLong();
        }
        topology = next;
        assignVolumes();
    }

    private void assignVolumes() {
        currentVolumes.clear();
        for (Population.Room room : population.rooms()) {
            List<List<Integer>> groups = topology.findGroups(room.servers());
            dividedRooms.set(room.index(), groups.size() > 1);
            Map<Integer, Volume> volumeByOrigin = new HashMap<>();
            for (List<Integer> group : groups) {
                Volume volume = getVolume(room.index(), group);
                group.forEach(server -> volumeByOrigin.put(server, volume));
            }
            currentVolumes.add(volumeByOrigin);
        }
        straddlingRooms.or(dividedRooms);
    }

    private Volume getVolume(int room, Collection<Integer> holders) {
        return volumes.computeIfAbsent(new Holders(room, Set.copyOf(holders)), _ -> new Volume());
    }

    public synchronized void recordEvent(int room, int server, String body) {
        byte[] line = (body + "\n").getBytes(UTF_8);
        Volume volume = currentVolumes.get(room).get(server);
        // A confirmation can arrive after its server was stopped.
        if (volume != null) {
            volume.addEvents(1, line.length);
        }
        if (hasReconnected) {
            reconnectedEventCounts[room]++;
            liveVolumes
                    .computeIfAbsent(new Holders(room, Set.of(server)), _ -> new Volume())
                    .addEvents(1, line.length);
        }
        if (dividedRooms.get(room)) {
            missingEventCount++;
            block.writeBytes(line);
        } else if (straddlingRooms.get(room)) {
            liveEventCount++;
        }
    }

    /** Compresses the buffered bodies if they fill a block. Separate from recording, to stay off the event loops. */
    void compressFullBlock() {
        compressBlock(BLOCK_BYTES);
    }

    /** Returns the gap since the last reset. Resets the meter unless a room is still divided. */
    public Gap takeGap(LinkTable links) {
        compressBlock(1);
        synchronized (this) {
            SiteDemands demands = takeDemands(links);
            Gap gap = new Gap(
                    missingEventCount,
                    bodyBytes,
                    compressedBodyBytes,
                    liveEventCount,
                    straddlingRooms.cardinality(),
                    takeLinkLoads(links),
                    demands);
            if (dividedRooms.isEmpty()) {
                missingEventCount = bodyBytes = compressedBodyBytes = liveEventCount = 0;
                straddlingRooms.clear();
            }
            return gap;
        }
    }

    private SiteDemands takeDemands(LinkTable links) {
        double liveSeconds = Math.max(1, (getNowMicros.getAsLong() - reconnectionMicros) / 1e6);
        SiteDemands demands = links.getDirections().isEmpty()
                ? new SiteDemands(List.of(), List.of(), Set.of())
                : new SiteDemands(
                        listDemands(volumes, 1, links),
                        listDemands(liveVolumes, liveSeconds, links),
                        listContacts(links));
        liveVolumes.clear();
        return demands;
    }

    private List<SiteDemands.Demand> listDemands(Map<Holders, Volume> sources, double divisor, LinkTable links) {
        List<SiteDemands.Demand> demands = new ArrayList<>();
        sources.forEach((holders, volume) -> {
            if (volume.eventCount > 0) {
                List<Integer> members = population.rooms().get(holders.room).servers();
                demands.add(new SiteDemands.Demand(
                        holders.servers.stream().map(links::getSite).collect(Collectors.toSet()),
                        WidestPathTree.listEdges(members, holders.servers, topology, links).stream()
                                .map(edge -> links.getSite(edge.target()))
                                .collect(Collectors.toSet()),
                        volume.eventCount / divisor,
                        volume.bodyBytes / divisor));
            }
        });
        return demands;
    }

    private Set<List<String>> listContacts(LinkTable links) {
        Set<List<String>> contacts = new HashSet<>();
        for (int source = 0; source < population.serverCount(); source++) {
            for (int target = 0; target < population.serverCount(); target++) {
                if (topology.isLinked(source, target) && links.getMegabitsPerSecond(source, target) > 0) {
                    contacts.add(List.of(links.getSite(source), links.getSite(target)));
                }
            }
        }
        return contacts;
    }

    private List<Gap.LinkLoad> takeLinkLoads(LinkTable links) {
        List<Volume> linkVolumes = routeVolumes(links);
        List<Gap.LinkLoad> loads = new ArrayList<>();
        for (Flow flow : links.listFlows()) {
            long[] eventCounts = population.rooms().stream()
                    .filter(room -> !Collections.disjoint(flow.sources(), room.servers())
                            && !Collections.disjoint(flow.destinations(), room.servers()))
                    .mapToLong(room -> reconnectedEventCounts[room.index()])
                    .toArray();
            Volume volume = linkVolumes.get(loads.size());
            loads.add(new Gap.LinkLoad(
                    volume.eventCount,
                    volume.bodyBytes,
                    eventCounts.length,
                    LongStream.of(eventCounts).sum()));
        }
        Arrays.fill(reconnectedEventCounts, 0);
        hasReconnected = false;
        return loads;
    }

    /** Returns what the widest paths carry in each direction, and makes the servers that they reach holders. */
    private List<Volume> routeVolumes(LinkTable links) {
        List<Volume> linkVolumes =
                links.getDirections().stream().map(_ -> new Volume()).toList();
        Map<Holders, Volume> oldVolumes = new HashMap<>(volumes);
        oldVolumes.values().removeIf(volume -> volume.eventCount == 0 || linkVolumes.isEmpty());
        volumes.clear();
        oldVolumes.forEach((holders, volume) -> {
            Set<Integer> reachedServers = new HashSet<>(holders.servers);
            List<Integer> members = population.rooms().get(holders.room).servers();
            for (ServerPair edge : WidestPathTree.listEdges(members, holders.servers, topology, links)) {
                reachedServers.add(edge.target());
                for (int direction : links.findPath(edge.source(), edge.target())) {
                    linkVolumes.get(direction).addEvents(volume.eventCount, volume.bodyBytes);
                }
            }
            getVolume(holders.room, reachedServers).addEvents(volume.eventCount, volume.bodyBytes);
        });
        assignVolumes();
        return linkVolumes;
    }

    private void compressBlock(int minimumBytes) {
        byte[] bodies;
        synchronized (this) {
            if (block.size() < minimumBytes) {
                return;
            }
            bodies = block.toByteArray();
            block.reset();
        }
        int compressedBytes = Zstd.compress(bodies, ZSTD_LEVEL).length;
        synchronized (this) {
            bodyBytes += bodies.length;
            compressedBodyBytes += compressedBytes;
        }
    }
}
