package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.jspecify.annotations.Nullable;

/** Two sites on a satellite link, and a room for each of some pairs of servers across it. */
final class TrunkFixture {
    static final int LARGE_SITE_SIZE = 32;
    static final int ROUND_TRIP_MILLIS = 600;

    /** A room whose only members are {@code west} and {@code east}, so that its events need their connection. */
    record Pair(SimulatedServer west, SimulatedServer east, RoomId roomId) {
        @Nullable
        String findWestGatewayName() {
            return west.getNode().getRelays().findGatewayName(east.getName());
        }

        @Nullable
        String findEastGatewayName() {
            return east.getNode().getRelays().findGatewayName(west.getName());
        }

        boolean usesTrunk() {
            return findWestGatewayName() != null;
        }
    }

    final Simulation simulation;
    final SimulatedNetwork network;
    final List<SimulatedServer> westServers;
    final List<SimulatedServer> eastServers;
    final List<Pair> pairs = new ArrayList<>();

    TrunkFixture(long seed, int siteSize, int roundTripMillis) {
        simulation = new Simulation(seed, 2 * siteSize);
        simulation.disableEventChecks();
        simulation.enableTrunks();
        network = simulation.getNetwork();
        westServers = simulation.getServers().subList(0, siteSize);
        eastServers = simulation.getServers().subList(siteSize, 2 * siteSize);
        westServers.forEach(server -> server.setSite("west"));
        eastServers.forEach(server -> server.setSite("east"));
        network.addLink(westServers, eastServers, 2_000_000, roundTripMillis, 0.005);
    }

    TrunkFixture(long seed) {
        this(seed, LARGE_SITE_SIZE, ROUND_TRIP_MILLIS);
    }

    /** Starts the servers, and gives each {@code roomCount} rooms with different servers of the other site. */
    TrunkFixture startServers(int roomCount) {
        simulation.startServers();
        simulation.runFor(20_000);
        int siteSize = westServers.size();
        for (int index = 0; index < siteSize * roomCount; index++) {
            SimulatedServer west = westServers.get(index % siteSize);
            SimulatedServer east = eastServers.get((index + index / siteSize) % siteSize);
            RoomId roomId =
                    simulation.awaitResult(simulation.getUser(west.getIndex()).createRoom("public"));
            var _ = simulation.getUser(east.getIndex()).joinRoom(roomId, west);
            pairs.add(new Pair(west, east, roomId));
        }
        simulation.runUntil(
                () -> pairs.stream().allMatch(pair -> pair.east.isJoined(pair.roomId)),
                Simulation.CONVERGENCE_MILLIS,
                () -> "a join has not completed");
        measureDelivery(pairs);
        return this;
    }

    /** Returns the first gateway at the west site that a pair uses. */
    SimulatedServer findWestGateway() {
        return westServers.stream()
                .filter(server ->
                        pairs.stream().anyMatch(pair -> server.getName().equals(pair.findWestGatewayName())))
                .findFirst()
                .orElseThrow();
    }

    List<Pair> listPairsWithout(SimulatedServer server) {
        return pairs.stream()
                .filter(pair -> !pair.west.equals(server) && !pair.east.equals(server))
                .toList();
    }

    /** Cuts the link for long enough that its connections close. */
    void cutLink() {
        network.cutGroups(westServers, eastServers);
        sendMessages(pairs.stream()
                .filter(pair -> pair.west.isRunning() && !pair.west.getProcess().isPaused())
                .toList());
        simulation.runFor(60_000);
    }

    /** Sends a message from both ends of each of {@code selectedPairs}, and returns the milliseconds until all have arrived. */
    long measureDelivery(List<Pair> selectedPairs) {
        List<EventId> eventIds = sendMessages(selectedPairs);
        return simulation.runUntil(
                () -> IntStream.range(0, eventIds.size()).allMatch(index -> {
                    Pair pair = selectedPairs.get(index / 2);
                    return (index % 2 == 0 ? pair.east : pair.west).hasEvent(pair.roomId, eventIds.get(index));
                }),
                3 * Simulation.CONVERGENCE_MILLIS,
                () -> "a message has not arrived");
    }

    private List<EventId> sendMessages(List<Pair> selectedPairs) {
        return selectedPairs.stream()
                .flatMap(pair -> List.of(pair.west, pair.east).stream()
                        .map(server -> simulation.getUser(server.getIndex()).sendMessage(pair.roomId)))
                .toList()
                .stream()
                .map(simulation::awaitResult)
                .toList();
    }
}
