package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.junit.jupiter.api.Test;

/** The connections and traffic that servers keep up without events. */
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
            assertThat(members).allMatch(other -> other.equals(member) || fixture.getNetwork().countHandshakes(List.of(member, other), List.of(member, other)) > 0);
        }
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
