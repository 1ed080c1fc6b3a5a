package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The speed that P3 promises, and P4's bounds where contact is partial or slow. Times are simulated. */
@Tag("slow")
class ContactTest {
    /** Alternate servers are on one side, so the cut removes many tree edges. */
    @Test
    void eachSideOfSplitConfirmsAndDeliversAtNormalSpeed() {
        int serverCount = 16;
        Fixture fixture = Fixture.createFixture(serverCount);
        Simulation simulation = fixture.simulation();
        fixture.splitNetwork(
                IntStream.range(0, serverCount / 2).map(index -> 2 * index).toArray());
        for (int round = 0; round < 4 * serverCount; round++) {
            int sender = round % serverCount;
            long startMillis = simulation.getNowMillis();
            EventId eventId = fixture.sendMessage(sender);
            assertThat(simulation.getNowMillis() - startMillis).isLessThanOrEqualTo(20);
            for (int receiver = sender % 2; receiver < serverCount; receiver += 2) {
                fixture.awaitEvent(receiver, eventId);
            }
            // Each side's first message waits for the response timeout, which finds the cut.
            assertThat(simulation.getNowMillis() - startMillis)
                    .as("delivery in round %d", round)
                    .isLessThanOrEqualTo(round < 2 ? 10_000 : 50);
            simulation.runFor(500);
        }
    }

    @Test
    void silentSidesConvergeThroughAnyOnePair() {
        int sideCount = 4;
        Fixture fixture = Fixture.createFixture(2 * sideCount);
        Simulation simulation = fixture.simulation();
        for (int pair = 0; pair < sideCount * sideCount; pair++) {
            fixture.splitNetwork(IntStream.range(0, sideCount).toArray());
            fixture.sendMessage(0);
            fixture.sendMessage(sideCount);
            simulation.runFor(90_000);
            fixture.getNetwork()
                    .healNetwork(
                            simulation.selectServers(pair / sideCount),
                            simulation.selectServers(sideCount + pair % sideCount));
            simulation.awaitConvergence(fixture.roomId(), simulation.getServers());
        }
    }

    @Test
    void silentSidesOfLargeRoomConvergeThroughOnePair() {
        int sideCount = 30;
        int westIndex = 17;
        Fixture fixture = Fixture.createFixture(2 * sideCount);
        Simulation simulation = fixture.simulation();
        fixture.splitNetwork(IntStream.range(0, sideCount).toArray());
        fixture.sendMessage(0);
        fixture.sendMessage(sideCount);
        simulation.runFor(30_000);

        fixture.getNetwork()
                .healNetwork(simulation.selectServers(westIndex), simulation.selectServers(sideCount + westIndex));

        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());
    }

    /** The others repair around the slow server, so each of its tree neighbors comes to hold all that it lacks. */
    @Test
    void laggingRelayDoesNotFetchACopyFromEachNeighbor() {
        int slowIndex = 4;
        int serverCount = 6;
        Fixture fixture = Fixture.createFixture(serverCount);
        Simulation simulation = fixture.simulation();
        List<SimulatedServer> slow = simulation.selectServers(slowIndex);
        List<SimulatedServer> others = simulation.getServers().stream()
                .filter(server -> !slow.contains(server))
                .toList();
        simulation.runFor(20_000);
        fixture.getNetwork().addLink(slow, others, 3_000_000, 10, 0);
        long startBytes = fixture.getNetwork().countBytes(others, slow);

        int batchCount = 180;
        for (int batch = 0; batch < batchCount; batch++) {
            simulation.awaitResult(
                    fixture.getUser(others.get(batch % others.size()).getIndex())
                            .sendMessages(fixture.roomId(), 200, 600));
            simulation.runFor(10);
        }
        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());

        long copyBytes = (long) (batchCount * 200 * (600 * 4.7 / 8 + 18));
        assertThat(fixture.getNetwork().countBytes(others, slow) - startBytes).isLessThan(3 * copyBytes / 2);
    }

    @Test
    void serversBehindNatConvergeThroughMemberWithAddress() {
        Simulation simulation = new Simulation(1, 3);
        simulation.selectServers(1, 2).forEach(server -> server.setBehindNat(true));
        Fixture fixture = Fixture.createFixture(simulation, 3);
        fixture.splitNetwork(0);
        EventId first = fixture.sendMessage(1);
        EventId second = fixture.sendMessage(2);
        simulation.runFor(300_000);
        assertThat(fixture.hasEvent(2, first)).isFalse();
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(2, first);
        fixture.awaitEvent(1, second);
    }

    /**
     * One copy of each side's gap takes 100 s, so every server's announced tips become overdue. The simulated TCP uses
     * about 60% of this link, so the test bounds the bytes, which P4's time bound limits to the same figure. A large
     * batch reaches the relay in packs that it cannot divide.
     */
    @ParameterizedTest
    @CsvSource({"64000, 100, 25", "256000, 100, 25", "256000, 1000, 25", "256000, 100, 41700"})
    void slowLinkCarriesAtMostOneAndAHalfCopies(int bitsPerSecond, int bodyBytes, int batchSize) {
        int sideCount = 6;
        Simulation simulation = new Simulation(1, 2 * sideCount);
        List<SimulatedServer> west = simulation.getServers().subList(0, sideCount);
        List<SimulatedServer> east = simulation.getServers().subList(sideCount, 2 * sideCount);
        simulation.getNetwork().addLink(west, east, bitsPerSecond, 600, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2 * sideCount);
        fixture.getNetwork().cutGroups(west, east);
        long copyBytes = 100L * bitsPerSecond / 8;
        // Random letters compress to 4.7 bits each, and a copy may have 18 more bytes for each event.
        double batchCount = copyBytes / (bodyBytes * 4.7 / 8 + 18) / batchSize;
        for (int batch = 0; batch < batchCount; batch++) {
            for (int sender : List.of(batch % sideCount, sideCount + batch % sideCount)) {
                simulation.awaitResult(fixture.getUser(sender).sendMessages(fixture.roomId(), batchSize, bodyBytes));
            }
            simulation.runFor(batch == 0 ? 10_000 : 20);
        }
        EventId westEnd = fixture.sendMessage(0);
        EventId eastEnd = fixture.sendMessage(sideCount);
        simulation.runFor(60_000);
        long eastwardBytes = simulation.getNetwork().countBytes(west, east);
        long westwardBytes = simulation.getNetwork().countBytes(east, west);
        fixture.getNetwork().healNetwork();
        simulation.runUntil(
                () -> simulation.getServers().stream()
                        .allMatch(server -> server.hasEvent(fixture.roomId(), westEnd)
                                && server.hasEvent(fixture.roomId(), eastEnd)),
                300_000,
                () -> "a server lacks the other side's gap");
        assertThat(simulation.getNetwork().countBytes(west, east) - eastwardBytes)
                .isLessThan(3 * copyBytes / 2);
        assertThat(simulation.getNetwork().countBytes(east, west) - westwardBytes)
                .isLessThan(3 * copyBytes / 2);
    }

    /** Server 0 stays down. That must not stop server 1 from retrying the members that failed a dial. */
    @Test
    void failedDialsAreRetriedWhileAnotherMemberIsAbsent() {
        Fixture fixture = Fixture.createFixture(20);
        fixture.getServer(0).kill();
        // The other servers relay, so these stay present for each other.
        List<SimulatedServer> cutServers = fixture.simulation().getServers().subList(2, 10);
        fixture.getNetwork().cutGroups(fixture.simulation().selectServers(1), cutServers);
        fixture.simulation().runFor(60_000);
        for (SimulatedServer server : cutServers) {
            fixture.getServer(1).getProcess().runTask(() -> {
                var _ = fixture.getServer(1).getNode().sendQuery(server.getName(), new byte[0]);
            });
        }
        fixture.simulation().runFor(60_000);
        fixture.getNetwork().healNetwork();
        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.getServer(1).getNode().getPeerStatuses())
                .filteredOn(peer -> peer.unreachableSinceMillis() >= 0)
                .extracting(PeerStatus::name)
                .containsOnly(fixture.getServer(0).getName());
    }

    /** The simulator excuses a server that has no address to dial, so it would not notice a lost directory. */
    @Test
    void restartedServerDialsStoredAddressesWhileItsSeedIsDown() {
        Simulation simulation = new Simulation(1, 3);
        simulation.getServer(1).setBehindNat(true);
        simulation.getServer(1).setSeeds(simulation.selectServers(2));
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.getServer(2).kill();
        fixture.restartServer(1, _ -> {});

        fixture.awaitEvent(1, fixture.sendMessage(0));
    }
}
