package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.lab.load.GapMeter;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.TextGenerator;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.load.Traffic;
import org.dunmore.weft.lab.load.WeightedSampler;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;

/** A scenario's rooms and messages in the simulator. Each server has one user, and no state changes follow set-up. */
final class SimulatedTraffic {
    /** A fill sends runs of this many messages from one server, because every receiver verifies a signature a run. */
    private static final int FILL_RUN_LENGTH = 100;

    private static final long SETUP_TIMEOUT_MILLIS = 600_000;
    private static final long FIRST_SPLIT_MILLIS = 5000;

    enum Phase {
        NORMAL,
        SPLIT_FIRST_SECONDS,
        SPLIT,
        HEAL
    }

    /** {@code topologyIndex} is the oldest topology in which a receiver must be linked to {@code origin}. */
    private record LiveEvent(int origin, long sentMillis, Phase phase, int topologyIndex) {}

    final GapMeter gapMeter;
    final Map<Phase, Histogram> deliveryMillis = new EnumMap<>(Phase.class);

    private final Simulation simulation;
    private final Population population;
    private final TextGenerator text;
    private final WeightedSampler roomSampler;
    private final List<WeightedSampler> senderSamplers;
    private final List<RoomId> roomIds = new ArrayList<>();
    private final List<Topology> topologies = new ArrayList<>();
    private final Map<EventId, LiveEvent> liveEvents = new HashMap<>();
    private int healedTopologyIndex = -1;
    private long splitMillis;
    private int loadGeneration;
    private long liveEventCount;

    SimulatedTraffic(Simulation simulation, Population population, Traffic traffic) {
        this.simulation = simulation;
        this.population = population;
        gapMeter = new GapMeter(population);
        text = new TextGenerator(traffic);
        List<Population.Room> rooms = population.rooms();
        roomSampler =
                new WeightedSampler(rooms.size(), index -> rooms.get(index).weight());
        senderSamplers = rooms.stream()
                .map(room ->
                        new WeightedSampler(room.users().size(), rank -> Math.pow(rank + 1, -traffic.senderZipf())))
                .toList();
        topologies.add(new Topology(population));
        for (Phase phase : Phase.values()) {
            deliveryMillis.put(phase, new Histogram(3));
        }
    }

    RoomId getRoomId(Population.Room room) {
        return roomIds.get(room.index());
    }

    Topology getTopology() {
        return topologies.getLast();
    }

    long getLiveEventCount() {
        return liveEventCount;
    }

    Phase getPhase() {
        if (healedTopologyIndex >= 0) {
            return Phase.HEAL;
        }
        if (!getTopology().hasDrops()) {
            return Phase.NORMAL;
        }
        return simulation.getNowMillis() - splitMillis < FIRST_SPLIT_MILLIS ? Phase.SPLIT_FIRST_SECONDS : Phase.SPLIT;
    }

    void changeTopology(Topology topology) {
        if (topology.hasLinkAbsentFrom(getTopology()) && healedTopologyIndex < 0) {
            healedTopologyIndex = topologies.size() - 1;
        }
        if (!getTopology().hasDrops()) {
            splitMillis = simulation.getNowMillis();
        }
        topologies.add(topology);
        gapMeter.changeTopology(topology);
    }

    void endHealPhase() {
        healedTopologyIndex = -1;
    }

    void createRooms() {
        for (Population.Room room : population.rooms()) {
            roomIds.add(
                    simulation.awaitResult(simulation.getUser(room.creator()).createRoom("public")));
        }
        List<CompletableFuture<EventId>> joins = new ArrayList<>();
        for (Population.Room room : population.rooms()) {
            for (int server : room.servers()) {
                Supplier<CompletableFuture<EventId>> join = () ->
                        simulation.getUser(server).joinRoom(getRoomId(room), simulation.getServer(room.creator()));
                // A client repeats a join that a replaced connection has interrupted.
                joins.add(join.get().exceptionallyCompose(_ -> join.get()));
            }
        }
        joins.forEach(simulation::awaitResult);
        awaitEqualTips(SETUP_TIMEOUT_MILLIS);
    }

    /** Runs until the honest servers in contact have equal tips in every room. */
    void awaitEqualTips(long timeoutMillis) {
        for (Population.Room room : population.rooms()) {
            for (List<Integer> group : getTopology().findGroups(room.servers())) {
                List<SimulatedServer> members =
                        group.stream().map(simulation::getServer).toList();
                simulation.runUntil(
                        () -> simulation.hasConverged(getRoomId(room), members),
                        timeoutMillis,
                        () -> "the tips of room " + room.index() + " differ");
            }
        }
    }

    /** Records the delivery latency of load messages at {@code server}, until it stops. */
    void watchDeliveries(SimulatedServer server) {
        RoomRegistry rooms = server.getNode().getRooms();
        Map<RoomId, Integer> lengths = new HashMap<>();
        rooms.getRooms().forEach(room -> lengths.put(room.getId(), room.getLength()));
        rooms.addAppendListener(room -> {
            for (int position = lengths.getOrDefault(room.getId(), 0); position < room.getLength(); position++) {
                LiveEvent event = liveEvents.get(room.getEvent(position).getId());
                if (event != null
                        && topologies.subList(event.topologyIndex, topologies.size()).stream()
                                .allMatch(topology -> topology.isLinked(event.origin, server.getIndex()))) {
                    requireNonNull(deliveryMillis.get(event.phase))
                            .recordValue(simulation.getNowMillis() - event.sentMillis);
                }
            }
            lengths.put(room.getId(), room.getLength());
        });
    }

    void setLoad(double rate) {
        loadGeneration++;
        if (rate > 0) {
            scheduleLiveEvent(rate, loadGeneration);
        }
    }

    void fillRooms(Step.Fill fill, int messageCount) {
        List<Population.Room> rooms = population.rooms().stream()
                .filter(room -> room.className().equals(fill.roomClass())
                        && room.servers().stream()
                                .anyMatch(server -> fill.servers().contains(server) && canSend(server)))
                .toList();
        if (rooms.isEmpty()) {
            throw new IllegalArgumentException(
                    "fill: no honest, running server in 'servers' is in a room of that class");
        }
        for (int sentCount = 0; sentCount < messageCount; ) {
            Population.Room room = rooms.get(simulation.getRandom().nextInt(rooms.size()));
            int server = drawSender(room);
            if (fill.servers().contains(server) && canSend(server)) {
                int count = Math.min(FILL_RUN_LENGTH, messageCount - sentCount);
                simulation.awaitResult(sendMessages(room, server, count));
                simulation.runFor(Math.round(count * 1000 / fill.rate()));
                sentCount += count;
            }
        }
    }

    private void scheduleLiveEvent(double rate, int generation) {
        simulation.scheduleAction(Math.round(simulation.getRandom().nextExponential() * 1000 / rate), () -> {
            if (generation == loadGeneration) {
                sendLiveEvent();
                scheduleLiveEvent(rate, generation);
            }
        });
    }

    private void sendLiveEvent() {
        Population.Room room = population.rooms().get(roomSampler.drawIndex(simulation.getRandom()));
        int server = drawSender(room);
        if (canSend(server)) {
            int topologyIndex = healedTopologyIndex >= 0 ? healedTopologyIndex : topologies.size() - 1;
            LiveEvent event = new LiveEvent(server, simulation.getNowMillis(), getPhase(), topologyIndex);
            liveEventCount++;
            var _ = sendMessages(room, server, 1).thenAccept(eventId -> liveEvents.put(eventId, event));
        }
    }

    private boolean canSend(int server) {
        return population.isHonest(server) && getTopology().isRunning(server);
    }

    private int drawSender(Population.Room room) {
        return population.getServerOf(
                room.users().get(senderSamplers.get(room.index()).drawIndex(simulation.getRandom())));
    }

    private CompletableFuture<EventId> sendMessages(Population.Room room, int server, int count) {
        SimulatedUser user = simulation.getUser(server);
        List<EventBody> bodies = new ArrayList<>();
        while (bodies.size() < count) {
            String body = text.generateBody(simulation.getRandom());
            gapMeter.recordEvent(room.index(), server, body);
            bodies.add(user.createBody(
                    EventTypes.MESSAGE,
                    null,
                    MatrixClient.createTextContent(body).toString()));
        }
        return user.sendEvents(getRoomId(room), bodies);
    }
}
