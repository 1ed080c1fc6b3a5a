package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two sites behind proxies that terminate TCP, so that a handshake takes 1 ms and a message's round trip 600 ms. */
class ProxiedLinkTest {
    private final TreeFixture sites = new TreeFixture("ab");
    private final Simulation simulation = sites.simulation;
    private boolean hasProxies = true;

    @Test
    void toDeviceBacklogDrainsAtTheRateOfTheLink() {
        MailboxFixture mail = startServers(2_000_000);

        mail.sendMessages(0, 1, 500);

        // The link needs 3 s for them. One batch in each round trip takes 300 s.
        assertThat(mail.awaitDelivery(0, 1)).isLessThan(20_000);
    }

    @ParameterizedTest
    @CsvSource({"64000, true", "256000, true", "64000, false", "256000, false"})
    void toDeviceBacklogLeavesAThinLinkToMessages(int bitsPerSecond, boolean isProxied) {
        hasProxies = isProxied;
        MailboxFixture mail = startServers(bitsPerSecond);

        mail.sendMessages(0, 1, 2000);

        for (int count = 0; count < 10; count++) {
            simulation.runFor(2000);
            long startMillis = simulation.getNowMillis();
            mail.fixture.awaitEvent(1, mail.fixture.sendMessage(0));
            assertThat(simulation.getNowMillis() - startMillis).isLessThan(2000);
        }
    }

    @Test
    void serverLogIsCopiedAtTheRateOfTheLink() {
        startServers(2_000_000);
        LogOwner owner = new LogOwner(simulation, simulation.getServer(0));

        owner.putRows(0, 1000, "x".repeat(1000));

        // The link needs 5 s for them. The least batch in each round trip takes 300 s.
        owner.awaitReplication(40_000);
    }

    /** The link needs 3 s for the messages, and the rows take an eighth of it. */
    @Test
    void toDeviceBacklogDrainsBesideTheServerLogWithoutSiteLabels() {
        simulation.getServers().forEach(server -> server.setSite(""));
        MailboxFixture mail = startServers(2_000_000);
        LogOwner owner = new LogOwner(simulation, simulation.getServer(0));
        int rowsPerSecond = 30;

        mail.sendMessages(0, 1, 500);
        for (int second = 0; second < 30; second++) {
            owner.putRows(second * rowsPerSecond, (second + 1) * rowsPerSecond, "x".repeat(1000));
            simulation.runFor(1000);
        }

        assertThat(mail.listReceived(0, 1).size())
                .as("messages delivered in 30 s")
                .isEqualTo(500);
    }

    @ParameterizedTest
    @CsvSource({"2000, true", "4000, true", "4000, false", "6000, false", "12000, true"})
    void healNeedsOneConnectionAndAFewRoundTrips(int roundTripMillis, boolean hasLabels) {
        if (!hasLabels) {
            simulation.getServers().forEach(server -> server.setSite(""));
        }
        simulation.getServers().forEach(TerminatingProxy::install);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        int[] helloCount = {0};
        simulation.addFrameListener((source, _, frame) ->
                helloCount[0] += source.getIndex() == 0 && MessageCodec.decode(frame) instanceof Message.Hello ? 1 : 0);
        fixture.splitNetwork(0);
        sites.addLink("ab", 2_000_000, roundTripMillis);
        EventId eventId = fixture.sendMessage(0);
        simulation.runFor(60_000);

        sites.network.healNetwork();

        simulation.runUntil(
                () -> fixture.hasEvent(1, eventId), 10_000 + 5L * roundTripMillis, () -> "event " + eventId);
        for (int count = 0; count < 10; count++) {
            fixture.awaitEvent(1 - count % 2, fixture.sendMessage(count % 2));
        }
        assertThat(helloCount[0]).isLessThanOrEqualTo(2);
    }

    @Test
    void pathCountsAsAWanUntilAPingReturnsSooner() {
        Fixture fixture = startServers(2_000_000).fixture;
        Peer peer = simulation
                .getServer(0)
                .getNode()
                .getDirectory()
                .getPeer(simulation.getServer(1).getName());
        assertThat(peer.getMinRoundTripMillis()).isBetween(600, 650);
        assertThat(peer.isOverWan()).isTrue();

        sites.addLink("ab", 100_000_000, 1);
        simulation.runFor(2000);
        fixture.awaitEvent(1, fixture.sendMessage(0));
        simulation.runFor(1000);

        assertThat(peer.isOverWan()).isFalse();
    }

    @Test
    void serversWithoutAddressesConvergeThroughARelayBehindAProxy() {
        Simulation relayed = new Simulation(1, 3);
        relayed.getServers().forEach(TerminatingProxy::install);
        relayed.selectServers(1, 2).forEach(server -> server.setBehindNat(true));
        relayed.startServers();
        relayed.runFor(10_000);
        List<SimulatedServer> members = relayed.selectServers(1, 2);
        RoomId roomId = relayed.createRoom(members);
        relayed.getNetwork().isolateServer(relayed.getServer(2));
        relayed.getNetwork().addLink(relayed.selectServers(0, 1), relayed.selectServers(2), 2_000_000, 6000, 0);
        relayed.awaitResult(relayed.getUser(1).sendMessage(roomId));
        relayed.runFor(60_000);

        relayed.getNetwork().healNetwork();

        assertThat(relayed.awaitConvergence(roomId, members)).isLessThan(Simulation.CONVERGENCE_MILLIS);
    }

    private MailboxFixture startServers(int bitsPerSecond) {
        sites.addLink("ab", bitsPerSecond, 600);
        if (hasProxies) {
            simulation.getServers().forEach(TerminatingProxy::install);
        }
        MailboxFixture mail = new MailboxFixture(simulation);
        for (int count = 0; count < 10; count++) {
            mail.fixture.awaitEvent(1 - count % 2, mail.fixture.sendMessage(count % 2));
            simulation.runFor(3000);
        }
        return mail;
    }
}
