package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two sites behind proxies that terminate TCP, so that a handshake takes 1 ms and a message's round trip 600 ms. */
class ProxiedLinkTest {
    private final TreeFixture sites = new TreeFixture("ab");
    private final Simulation simulation = sites.simulation;

    @Test
    void toDeviceBacklogDrainsAtTheRateOfTheLink() {
        MailboxFixture mail = startServers(2_000_000);

        mail.sendMessages(0, 1, 500);

        // The link needs 3 s for them. One batch in each round trip takes 300 s.
        assertThat(mail.awaitDelivery(0, 1)).isLessThan(20_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {64_000, 256_000})
    void toDeviceBacklogLeavesAThinLinkToMessages(int bitsPerSecond) {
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

    /** The link needs 3 s for the messages, and the rows take an eighth of it. With site labels, all messages arrive. */
    @Test
    @ExpectedToFail(
            value = "without site labels, the server log holds the queue at a few batches a second",
            withExceptions = AssertionError.class)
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

    private MailboxFixture startServers(int bitsPerSecond) {
        sites.addLink("ab", bitsPerSecond, 600);
        simulation.getServers().forEach(ProxiedLinkTest::hideRoundTrips);
        MailboxFixture mail = new MailboxFixture(simulation);
        for (int count = 0; count < 10; count++) {
            mail.fixture.awaitEvent(1 - count % 2, mail.fixture.sendMessage(count % 2));
            simulation.runFor(3000);
        }
        return mail;
    }

    private static void hideRoundTrips(SimulatedServer server) {
        server.setProtocolWrapper(process -> new ForwardingProtocol(process.getNode()) {
            @Override
            public void onDialed(long connectionId, int roundTripMillis) {
                super.onDialed(connectionId, 1);
            }

            @Override
            public long onAccepted(ServerCertificate certificate, int roundTripMillis) {
                return super.onAccepted(certificate, 1);
            }

            @Override
            public List<Effect> drainEffects() {
                return delegate.drainEffects();
            }

            @Override
            public long poll() {
                return delegate.poll();
            }
        });
    }
}
