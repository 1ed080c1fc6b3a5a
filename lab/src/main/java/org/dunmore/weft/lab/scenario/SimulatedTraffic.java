package org.dunmore.weft.lab.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.lab.hostile.Behavior;
import org.dunmore.weft.lab.load.GapMeter;
import org.dunmore.weft.lab.load.LatencyRecorder;
import org.dunmore.weft.lab.load.MegolmContent;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.TextGenerator;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.load.Traffic;
import org.dunmore.weft.lab.load.WeightedSampler;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;
import tools.jackson.databind.node.ObjectNode;

/** A scenario's rooms and messages in the simulator. Each server has one user, and no state changes follow set-up. */
final class SimulatedTraffic {
    /** A fill sends runs of this many messages from one server, because every receiver verifies a signature a run. */
    static final int FILL_RUN_LENGTH = 100;

    private static final long SETUP_TIMEOUT_MILLIS = 600_000;

    private static final Set<String> ENDLESS_WRITERS = Set.of(
            Behavior.BACKDATE_AFTER_BAN.toString(),
            Behavior.FORK_FLOOD.toString(),
            Behavior.STATE_FORK_FLOOD.toString());

    private record LiveEvent(int origin, long sentMicros) {}

    /** A fill of more rooms is uneven, as in a real run, and has about {@link #RUNS_PER_ROOM} shorter runs in each. */
    private static final int MAX_EVENLY_FILLED_ROOM_COUNT = 10;

    private static final int RUNS_PER_ROOM = 20;

    private final double roomZipf;
    private final boolean isEncrypted;
    final GapMeter gapMeter;
    final LatencyRecorder latencies;

    private final Simulation simulation;
    private final Population population;
    private final Map<Integer, String> hostileBehaviors;
    private final TextGenerator text;
    private final WeightedSampler roomSampler;
    private final List<WeightedSampler> senderSamplers;
    private final List<RoomId> roomIds = new ArrayList<>();

    private final Map<EventId, LiveEvent> liveEvents = new HashMap<>();
    private Topology topology;
    private int loadGeneration;
    private long liveEventCount;

    SimulatedTraffic(
            Simulation simulation, Population population, Traffic traffic, Map<Integer, String> hostileBehaviors) {
        this.hostileBehaviors = hostileBehaviors;
        this.simulation = simulation;
        this.population = population;
        gapMeter = new GapMeter(population, () -> simulation.getNowMillis() * 1000);
        text = new TextGenerator(traffic);
        List<Population.Room> rooms = population.rooms();
        roomZipf = traffic.roomZipf();
        isEncrypted = traffic.text() == Traffic.Text.MEGOLM;
        roomSampler =
                new WeightedSampler(rooms.size(), index -> rooms.get(index).weight());
        senderSamplers = rooms.stream()
                .map(room -> new WeightedSampler(
                        room.users().size(), rank -> StrictMath.pow(rank + 1, -traffic.senderZipf())))
                .toList();
        topology = new Topology(population);
        latencies = new LatencyRecorder(this::getNowMicros, topology);
    }

    RoomId getRoomId(Population.Room room) {
        return roomIds.get(room.index());
    }

    Topology getTopology() {
        return topology;
    }

    long getLiveEventCount() {
        return liveEventCount;
    }

    /** {@code addsDrops} is true for a cut or a block. */
    void changeTopology(Topology next, boolean addsDrops) {
        topology = next;
        latencies.changeTopology(next, addsDrops);
        gapMeter.changeTopology(next);
    }

    /** Joins a second user of {@code server} to {@code room}, and has the creator ban that user. */
    void banUserOf(Population.Room room, int server) {
        SimulatedUser user = simulation.getServer(server).getUser("u1");
        EventId joinId = simulation.awaitResult(user.joinRoom(getRoomId(room)));
        simulation.runUntil(
                () -> simulation.getServer(room.creator()).hasEvent(getRoomId(room), joinId),
                SETUP_TIMEOUT_MILLIS,
                () -> "the creator lacks the join of " + user);
        var _ = simulation.getUser(room.creator()).setMembership(getRoomId(room), user, "ban");
    }

    /** Creates all rooms at once, without joins. */
    void createEmptyRooms() {
        population.rooms().stream()
                .map(this::createRoom)
                .toList()
                .forEach(id -> roomIds.add(simulation.awaitResult(id)));
    }

    private CompletableFuture<RoomId> createRoom(Population.Room room) {
        RoomVersion version = Objects.requireNonNullElse(room.version(), simulation.getRoomVersion());
        return simulation.getUser(room.creator()).createRoom("public", version);
    }

    void createRooms() {
        population.rooms().forEach(room -> roomIds.add(simulation.awaitResult(createRoom(room))));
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

    /**
     * Runs until the honest servers in contact have equal tips in every room. A running member that backdates or forks writes without end, so in
     * its rooms each honest server needs only the tips that the others had at the start.
     */
    void awaitEqualTips(long timeoutMillis) {
        for (Population.Room room : population.rooms()) {
            for (List<Integer> group : getTopology().findGroups(room.servers())) {
                List<SimulatedServer> members =
                        group.stream().map(simulation::getServer).toList();
                if (members.stream().allMatch(server -> server.findRoom(getRoomId(room)) == null)) {
                    // After a disk loss, no member in contact has a copy of the room.
                    continue;
                }
                boolean hasEndlessWriter = room.servers().stream()
                        .anyMatch(server -> ENDLESS_WRITERS.contains(hostileBehaviors.getOrDefault(server, ""))
                                && getTopology().isRunning(server));
                List<EventId> tipIds = members.stream()
                        .flatMap(server -> Stream.ofNullable(server.findRoom(getRoomId(room))))
                        .flatMap(held -> held.getTipIds().stream())
                        .distinct()
                        .toList();
                simulation.runUntil(
                        () -> simulation.hasConverged(getRoomId(room), members)
                                || (hasEndlessWriter
                                        && members.stream()
                                                .allMatch(server -> tipIds.stream()
                                                        .allMatch(id -> server.hasEvent(getRoomId(room), id)))),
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
                if (event != null) {
                    latencies.recordLatency(
                            LatencyRecorder.Metric.DELIVERY,
                            event.origin,
                            server.getIndex(),
                            event.sentMicros,
                            getNowMicros());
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

    /** Sends the text of {@code messageCount} messages, {@code bodiesPerEvent} of them in each event. */
    void fillRooms(Step.Fill fill, int messageCount, int bodiesPerEvent, int maxRunLength) {
        List<Population.Room> rooms = population.rooms().stream()
                .filter(room -> room.className().equals(fill.roomClass())
                        && room.servers().stream()
                                .anyMatch(server -> fill.servers().contains(server) && canSend(server)))
                .toList();
        if (rooms.isEmpty()) {
            throw new IllegalArgumentException(
                    "fill: no honest, running server in 'servers' is in a room of that class");
        }
        boolean hasFewRooms = rooms.size() <= MAX_EVENLY_FILLED_ROOM_COUNT;
        WeightedSampler sampler = new WeightedSampler(rooms.size(), index -> Math.pow(index + 1, -roomZipf));
        int runLength = hasFewRooms
                ? maxRunLength
                : Math.clamp(messageCount / bodiesPerEvent / rooms.size() / RUNS_PER_ROOM, 1, maxRunLength);
        for (int sentCount = 0; sentCount < messageCount; ) {
            Population.Room room = rooms.get(
                    hasFewRooms
                            ? simulation.getRandom().nextInt(rooms.size())
                            : sampler.drawIndex(simulation.getRandom()));
            int server = drawSender(room);
            if (fill.servers().contains(server) && canSend(server)) {
                int count = Math.min(runLength, Math.ceilDiv(messageCount - sentCount, bodiesPerEvent));
                simulation.awaitResult(sendMessages(room, server, count, bodiesPerEvent));
                simulation.runFor(Math.round(1000.0 * count * bodiesPerEvent / fill.rate()));
                sentCount += count * bodiesPerEvent;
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
            LiveEvent event = new LiveEvent(server, getNowMicros());
            liveEventCount++;
            var _ = sendMessages(room, server, 1, 1).thenAccept(eventId -> liveEvents.put(eventId, event));
        }
    }

    private long getNowMicros() {
        return simulation.getNowMillis() * 1000;
    }

    private boolean canSend(int server) {
        return population.isHonest(server) && getTopology().isRunning(server);
    }

    private int drawSender(Population.Room room) {
        return population.getServerOf(
                room.users().get(senderSamplers.get(room.index()).drawIndex(simulation.getRandom())));
    }

    private CompletableFuture<EventId> sendMessages(Population.Room room, int server, int count, int bodiesPerEvent) {
        List<EventBody> bodies = Stream.generate(() -> isEncrypted
                        ? createEncryptedBody(room, server, bodiesPerEvent)
                        : createPlainBody(room, server, bodiesPerEvent))
                .limit(count)
                .toList();
        return simulation.getUser(server).sendEvents(getRoomId(room), bodies);
    }

    private EventBody createPlainBody(Population.Room room, int server, int bodyCount) {
        // An omitted event's other fields take half as many bytes as a body, and further bodies stand for them.
        String body = String.join(" ", generateBodies(bodyCount + (bodyCount - 1) / 2));
        gapMeter.recordEvent(room.index(), server, body);
        return simulation
                .getUser(server)
                .createBody(
                        EventTypes.MESSAGE,
                        null,
                        MatrixClient.createTextContent(body).toString());
    }

    private EventBody createEncryptedBody(Population.Room room, int server, int bodyCount) {
        ObjectNode content =
                MegolmContent.createContent(generateBodies(bodyCount), room.index(), server, 0, simulation.getRandom());
        gapMeter.recordEvent(
                room.index(),
                server,
                content.required(MegolmContent.CIPHERTEXT_FIELD).asString());
        return simulation.getUser(server).createBody(EventTypes.ENCRYPTED, null, content.toString());
    }

    private List<String> generateBodies(int count) {
        return Stream.generate(() -> text.generateBody(simulation.getRandom()))
                .limit(count)
                .toList();
    }
}
