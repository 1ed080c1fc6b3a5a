package org.dunmore.weft.lab.scenario;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;

/** The clock of one await in the simulator: when each server stores the events that existed at its start. */
final class SimulatedConvergence {
    private record ChainEnd(int server, ServerKey key, int sequence) {}

    /** The chains that {@code server} has yet to receive in {@code room}. */
    private record Expectation(int server, Population.Room room, ArrayDeque<ChainEnd> chainEnds) {}

    private final Simulation simulation;
    private final SimulatedTraffic traffic;
    private final List<Population.Room> rooms;
    private final Set<String> filledClasses;
    private final long startMillis;
    private final List<List<ChainEnd>> chainEndsByRoom;
    private final List<Expectation> expectations = new ArrayList<>();
    private final Map<Integer, Double> serverSeconds = new TreeMap<>();
    private double smallRoomsSeconds;

    SimulatedConvergence(Simulation simulation, SimulatedTraffic traffic, Scenario scenario) {
        this.simulation = simulation;
        this.traffic = traffic;
        rooms = scenario.population().rooms();
        filledClasses = scenario.findFilledClasses();
        startMillis = simulation.getNowMillis();
        chainEndsByRoom = rooms.stream().map(this::listChainEnds).toList();
        updateGroups();
    }

    long getStartMillis() {
        return startMillis;
    }

    Map<Integer, Double> getServerSeconds() {
        return serverSeconds;
    }

    double getSeconds() {
        return serverSeconds.values().stream().reduce(0.0, Math::max);
    }

    double getSmallRoomsSeconds() {
        return smallRoomsSeconds;
    }

    /** Limits the expectations to the groups of the present topology. */
    void updateGroups() {
        updateGroups(traffic.getTopology());
    }

    void updateGroups(Topology topology) {
        expectations.clear();
        for (Population.Room room : rooms) {
            for (List<Integer> group : topology.findGroups(room.servers())) {
                List<ChainEnd> chainEnds = chainEndsByRoom.get(room.index()).stream()
                        .filter(chainEnd -> group.contains(chainEnd.server))
                        .toList();
                for (int server : group) {
                    expectations.add(new Expectation(server, room, new ArrayDeque<>(chainEnds)));
                    serverSeconds.putIfAbsent(server, 0.0);
                }
            }
        }
        expectations.removeIf(this::isMet);
    }

    /** Advances the times of the servers that lacked events at the previous call. */
    void pollServers() {
        double seconds = (simulation.getNowMillis() - startMillis) / 1000.0;
        for (Expectation expectation : expectations) {
            serverSeconds.put(expectation.server, seconds);
            smallRoomsSeconds = filledClasses.contains(expectation.room.className()) ? smallRoomsSeconds : seconds;
        }
        expectations.removeIf(this::isMet);
    }

    int countIncompleteServers() {
        expectations.removeIf(this::isMet);
        return (int)
                expectations.stream().mapToInt(Expectation::server).distinct().count();
    }

    boolean isConverged() {
        return expectations.isEmpty();
    }

    String describeMissingEvents() {
        return "server " + expectations.getFirst().server + " lacks events of room "
                + expectations.getFirst().room.index();
    }

    private List<ChainEnd> listChainEnds(Population.Room room) {
        return simulation.selectServers(room.servers()).stream()
                .filter(SimulatedServer::isRunning)
                .map(server -> {
                    ServerKey key = server.getIdentity().certificate().key();
                    return new ChainEnd(server.getIndex(), key, getHeadSequence(server, room, key));
                })
                .toList();
    }

    private int getHeadSequence(SimulatedServer server, Population.Room room, ServerKey key) {
        Room storedRoom = server.findRoom(traffic.getRoomId(room));
        Origin origin = storedRoom == null ? null : storedRoom.getChains().findOrigin(key);
        return origin == null ? 0 : origin.getLatestBranch().getHeadSequence();
    }

    private boolean isMet(Expectation expectation) {
        SimulatedServer server = simulation.getServer(expectation.server);
        ArrayDeque<ChainEnd> chainEnds = expectation.chainEnds;
        while (!chainEnds.isEmpty()
                && getHeadSequence(server, expectation.room, chainEnds.element().key) >= chainEnds.element().sequence) {
            chainEnds.remove();
        }
        return chainEnds.isEmpty();
    }
}
