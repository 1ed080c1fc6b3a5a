package org.dunmore.weft.lab.simulator;

import java.util.List;
import java.util.function.IntFunction;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Servers 0 and 1 are metered camps without an address. Server 2 is a depot, and the others are at headquarters. */
class RelaySearchTest {
    private static final int DEPOT = 2;

    @ParameterizedTest
    @CsvSource({"1, 90", "2, 100", "3, 110", "4, 120"})
    void campsMeetAtTheOnlySiteThatReturns(long seed, int splitSeconds) {
        assertCampsMeet(seed, splitSeconds, index -> index == DEPOT ? "depot" : "headquarters");
    }

    @Test
    void campsMeetAtTheOnlyServerThatReturns() {
        for (long seed = 1; seed <= 4; seed++) {
            assertCampsMeet(seed, 90, _ -> "headquarters");
        }
    }

    @Test
    void campsMeetAtTheOnlyOneOfManySitesThatReturns() {
        for (long seed = 1; seed <= 4; seed++) {
            assertCampsMeet(seed, 90, index -> "depot" + index);
        }
    }

    @Test
    @ExpectedToFail(
            value = "the idle budget of a metered server permits one probe in 2.5 s",
            withExceptions = AssertionError.class)
    void campsMeetAtTheOnlyOneOfSixtyRelaysThatReturns() {
        for (long seed = 1; seed <= 4; seed++) {
            assertCampsMeet(seed, DEPOT + 60, 90, _ -> "headquarters");
        }
    }

    private static void assertCampsMeet(long seed, int splitSeconds, IntFunction<String> siteByIndex) {
        assertCampsMeet(seed, 23, splitSeconds, siteByIndex);
    }

    private static void assertCampsMeet(long seed, int serverCount, int splitSeconds, IntFunction<String> siteByIndex) {
        Simulation simulation = new Simulation(seed, serverCount);
        List<SimulatedServer> camps = simulation.selectServers(0, 1);
        List<SimulatedServer> depot = simulation.selectServers(DEPOT);
        List<SimulatedServer> relays = simulation.getServers().subList(DEPOT, serverCount);
        List<SimulatedServer> headquarters = relays.subList(1, relays.size());
        relays.forEach(server -> server.setSite(siteByIndex.apply(server.getIndex())));
        simulation.getServers().forEach(server -> server.setSeeds(headquarters.subList(0, 1)));
        simulation.getNetwork().addLink(headquarters, depot, 2_000_000, 300, 0);
        for (SimulatedServer camp : camps) {
            camp.setSite("camp" + camp.getIndex());
            camp.setBehindNat(true);
            camp.setMetered(true);
            simulation.getNetwork().addLink(relays, List.of(camp), 2_000_000, 300, 0);
        }
        simulation.startServers();
        simulation.runFor(90_000);
        Fixture fixture = new Fixture(simulation, simulation.createRoom(camps));
        simulation.runFor(5000);
        simulation.getNetwork().cutGroups(relays, camps);
        simulation.getNetwork().cutGroups(headquarters, depot);
        headquarters.forEach(SimulatedServer::kill);
        EventId message = fixture.sendMessage(0);
        simulation.runFor(splitSeconds * 1000L);

        simulation.getNetwork().healNetwork(depot, camps);

        fixture.awaitEvent(1, message);
    }
}
