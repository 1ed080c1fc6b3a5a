package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which peers are dialed, and when. Times are simulated. */
class ConnectionPlannerTest {
    /** Two unlabeled sites of equal size, with one link of 10 Mbit/s between them. */
    private record TwoSites(Fixture fixture, List<SimulatedServer> west, List<SimulatedServer> east) {
        static TwoSites createSites(int siteSize, int roundTripMillis) {
            Simulation simulation = new Simulation(1, 2 * siteSize);
            List<SimulatedServer> west = simulation.getServers().subList(0, siteSize);
            List<SimulatedServer> east = simulation.getServers().subList(siteSize, 2 * siteSize);
            simulation.getNetwork().addLink(west, east, 10_000_000, roundTripMillis, 0);
            Fixture fixture = Fixture.createFixture(simulation, 2 * siteSize);
            simulation.runFor(30_000);
            return new TwoSites(fixture, west, east);
        }

        /** Sends a message each second, from all servers in turn. */
        void sendMessages(int count) {
            for (int index = 0; index < count; index++) {
                fixture.sendMessage(index % (2 * west.size()));
                fixture.simulation().runFor(1000);
            }
        }

        long countHandshakes() {
            return fixture.getNetwork().countHandshakes(west, east)
                    + fixture.getNetwork().countHandshakes(east, west);
        }

        /** Returns how many connections carry events from west to east. */
        int countCrossingEdges() {
            Set<List<SimulatedServer>> edges = new HashSet<>();
            fixture.simulation().addFrameListener((source, target, frame) -> {
                if (west.contains(source)
                        && east.contains(target)
                        && MessageCodec.decode(frame) instanceof Message.PackChunk) {
                    edges.add(List.of(source, target));
                }
            });
            fixture.sendMessages(0, 100);
            fixture.simulation().runFor(2000);
            return edges.size();
        }
    }

    @Test
    void unlabeledLinkWithARoundTripOfTenMillisecondsSeparatesTwoSites() {
        assertThat(TwoSites.createSites(6, 10).countCrossingEdges()).isEqualTo(1);
    }

    @Test
    void routeChangeUnderOpenConnectionsLeavesOneCrossingEdge() {
        TwoSites sites = TwoSites.createSites(6, 1);
        assertThat(sites.countCrossingEdges()).isGreaterThan(1);

        sites.fixture.getNetwork().addLink(sites.west, sites.east, 10_000_000, 300, 0);
        sites.sendMessages(120);

        assertThat(sites.countCrossingEdges()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 7, 11})
    void onePairOverASatelliteJoinsTwoSitesWithoutWaitingForTurns(int index) {
        TwoSites sites = TwoSites.createSites(12, 600);
        Fixture fixture = sites.fixture;
        fixture.getNetwork().cutGroups(sites.west, sites.east);
        sites.sendMessages(40);

        fixture.getNetwork().healNetwork(List.of(sites.west.get(index)), List.of(sites.east.get(index)));

        long formerCount = sites.countHandshakes();
        EventId eventId = fixture.sendMessage(0);
        long connectMillis =
                fixture.simulation().runUntil(() -> sites.countHandshakes() > formerCount, 4000, () -> "no handshake");

        assertThat(connectMillis + fixture.awaitEvent(12, eventId)).isLessThan(8000);
    }

    @Test
    void failuresFromASplitCauseNoProbesOfTheReturnedMembers() {
        TwoSites sites = TwoSites.createSites(12, 50);
        SimulatedNetwork network = sites.fixture.getNetwork();
        network.cutGroups(sites.west, sites.east);
        sites.sendMessages(30);
        network.healNetwork();
        sites.sendMessages(3);
        long formerCount = network.countDials(sites.west, sites.east);

        sites.sendMessages(12);

        assertThat(network.countDials(sites.west, sites.east) - formerCount).isLessThan(40);
    }

    /** Without an event or a ping, a connection over a WAN would seem to work for 15 s or more. */
    @Test
    void quietConnectionsArePingedWhenTheirMemberLeavesTheTree() {
        TwoSites sites = TwoSites.createSites(6, 600);
        sites.sendMessages(60);
        SimulatedServer member = sites.east.get(2);
        Set<SimulatedServer> pingSenders = new HashSet<>();
        sites.fixture.simulation().addFrameListener((source, target, frame) -> {
            if (target.equals(member) && MessageCodec.decode(frame) instanceof Message.Ping) {
                pingSenders.add(source);
            }
        });

        sites.fixture.getNetwork().cutGroups(sites.west, List.of(member));
        member.kill();
        sites.fixture.simulation().runFor(2500);

        // A server that already awaits a response needs no ping, and times out before those that sent one.
        List<SimulatedServer> otherServers = sites.west.stream()
                .filter(server -> !pingSenders.contains(server))
                .toList();
        assertThat(sites.west).filteredOn(pingSenders::contains).hasSizeGreaterThanOrEqualTo(3);
        sites.fixture.simulation().runFor(2500);
        assertThat(otherServers)
                .noneMatch(server -> server.getNode().getPeerStatuses().stream()
                        .anyMatch(peer -> peer.connected() && peer.name().equals(member.getName())));
    }

    /** The metered server 3 retries its dead parents, which alone would take its whole budget. */
    @Test
    void inviteGetsDialsBesideARoomWithoutAParent() {
        Simulation simulation = new Simulation(1, 5);
        simulation.getServer(3).setMetered(true);
        Fixture fixture = Fixture.createFixture(simulation, 4);
        RoomId roomId = simulation.awaitResult(fixture.getUser(3).createRoom("invite"));
        simulation.selectServers(0, 1, 2, 4).forEach(SimulatedServer::kill);
        simulation.awaitResult(fixture.getUser(3).setMembership(roomId, fixture.getUser(4), "invite"));
        simulation.repeatAction(10_000, () -> {
            var _ = fixture.getUser(3).sendMessage(fixture.roomId());
        });
        simulation.runFor(300_000);
        LongSupplier dialCount =
                () -> fixture.getNetwork().countDials(simulation.selectServers(3), simulation.selectServers(4));

        for (int index = 0; index < 5; index++) {
            long formerCount = dialCount.getAsLong();
            simulation.runUntil(() -> dialCount.getAsLong() > formerCount, 60_000, () -> "no dial of the invitee");
        }
    }

    @Test
    void auditsConnectEveryPairOverASatellite() {
        TwoSites sites = TwoSites.createSites(5, 600);
        sites.fixture.simulation().runFor(300_000);
        Set<List<SimulatedServer>> pairs = new HashSet<>();
        sites.fixture.simulation().addFrameListener((source, target, _) -> {
            if (sites.west.contains(source) && sites.east.contains(target)) {
                pairs.add(List.of(source, target));
            }
        });

        sites.sendMessages(45);

        assertThat(pairs).hasSize(25);
    }

    @Test
    void descriptorThatListsASeedsAddressDoesNotReplaceTheSeed() {
        Simulation simulation = new Simulation(1, 3);
        SimulatedServer seed = simulation.getServer(0);
        simulation.selectServers(0, 1).forEach(server -> server.setSeeds(List.of(server)));
        simulation.getServer(1).claimAddress(seed);
        simulation.getServer(2).setSeeds(simulation.selectServers(0, 1));
        simulation.getNetwork().isolateServer(seed);
        simulation.startServers();
        simulation.runFor(30_000);

        simulation.getNetwork().healNetwork();
        simulation.runFor(20_000);

        assertThat(simulation.getServer(2).getNode().getPeerStatuses())
                .filteredOn(PeerStatus::connected)
                .extracting(PeerStatus::name)
                .contains(seed.getName());
    }

    /** Each server is the other's seed. The later one has the lower name, and dials before it has accepted the other's dial. */
    @ParameterizedTest
    @ValueSource(ints = {400, 800, 1400})
    void laterOfTwoOverlappingDialsDoesNotReplaceTheConnection(int delayMillis) {
        Simulation simulation = new Simulation(1, 2);
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 10_000_000, 600, 0);
        for (SimulatedServer server : simulation.getServers()) {
            server.setSite(server.getName());
            server.setSeeds(simulation.selectServers(1 - server.getIndex()));
        }
        List<Long> helloMillis = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Hello) {
                helloMillis.add(simulation.getNowMillis());
            }
        });

        simulation.getServer(1).start();
        simulation.runFor(delayMillis);
        simulation.getServer(0).start();
        simulation.runFor(30_000);

        assertThat(helloMillis.getLast() - helloMillis.getFirst()).isLessThanOrEqualTo(650);
    }
}
