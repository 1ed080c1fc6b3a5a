package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The connections and traffic that servers keep up without events. */
@Tag("slow")
class UpkeepTest {
    /** Every server has connected to server 0, which is its seed and the source of its join. */
    @Test
    void serverWithManyConnectionsClosesUnusedOnesWithinAMinute() {
        Fixture fixture = Fixture.createFixture(60);

        fixture.simulation().runFor(50_000);

        assertThat(fixture.getServer(0).getNode().getPeerStatuses())
                .filteredOn(PeerStatus::connected)
                .hasSizeLessThanOrEqualTo(32);
    }

    @Test
    void probesOfAbsentMembersPauseAfterAHeal() {
        int sideSize = 20;
        Fixture fixture = Fixture.createFixture(2 * sideSize);
        Simulation simulation = fixture.simulation();
        List<SimulatedServer> west = simulation.getServers().subList(0, sideSize);
        List<SimulatedServer> east = simulation.getServers().subList(sideSize, 2 * sideSize);
        fixture.getNetwork().cutGroups(west, east);
        fixture.sendMessage(0);
        fixture.sendMessage(sideSize);
        simulation.runFor(60_000);
        long formerCount = fixture.getNetwork().countDials(west, east);

        fixture.getNetwork().healNetwork();
        simulation.runFor(3000);

        assertThat(fixture.getNetwork().countDials(west, east) - formerCount).isLessThan(6L * sideSize);
    }

    /** In a small room, a few hostile servers can be all of a server's neighbors. */
    @Test
    void auditsVisitTheMembersOfASmallRoomFirst() {
        Fixture fixture = Fixture.createFixture(40);
        Simulation simulation = fixture.simulation();
        List<SimulatedServer> members = simulation.getServers().subList(30, 40);
        simulation.createRoom(members);

        simulation.runFor(30_000);

        for (SimulatedServer member : members) {
            assertThat(members)
                    .allMatch(other -> other.equals(member)
                            || fixture.getNetwork().countHandshakes(List.of(member, other), List.of(member, other))
                                    > 0);
        }
    }

    /** Server 0 is the seed of all others, and shares a room only with server 1. */
    @ParameterizedTest
    @CsvSource({"1, 1500", "100, 5000"})
    void silenceOfOnePeerCausesPingsToTheOthers(int roundTripMillis, int durationMillis) {
        Simulation simulation = new Simulation(1, 10);
        List<SimulatedServer> others = simulation.getServers().subList(1, 10);
        simulation.getNetwork().addLink(simulation.selectServers(0), others, 100_000_000, roundTripMillis, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        Set<SimulatedServer> pingedServers = new HashSet<>();
        simulation.addFrameListener((source, target, frame) -> {
            if (source.getIndex() == 0 && MessageCodec.decode(frame) instanceof Message.Ping) {
                pingedServers.add(target);
            }
        });

        fixture.splitNetwork(0);
        fixture.sendMessage(0);
        simulation.runFor(durationMillis);

        assertThat(pingedServers).hasSizeGreaterThan(6);
    }

    @Test
    void idleAuditsSpreadOverTheMembers() {
        Fixture fixture = Fixture.createFixture(40);
        Simulation simulation = fixture.simulation();
        List<SimulatedServer> servers = simulation.getServers();
        simulation.runFor(300_000);
        long[] formerCounts = servers.stream()
                .mapToLong(server -> fixture.getNetwork().countHandshakes(servers, List.of(server)))
                .toArray();

        simulation.runFor(120_000);

        assertThat(servers)
                .allMatch(server ->
                        fixture.getNetwork().countHandshakes(servers, List.of(server)) - formerCounts[server.getIndex()]
                                <= 6);
    }
}
