package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How soon to-device messages and device records reach another server. Times are simulated. */
@Tag("slow")
class MailboxDelayTest {
    /** Each server is a site. Only server 4 reaches the destination 5, and servers 1 to 3 reach neither. */
    @Test
    @ExpectedToFail(value = "the origin tries one more site every 15 s", withExceptions = AssertionError.class)
    void roomKeyFollowsItsEventThroughAnotherSiteWithinTenSeconds() {
        TreeFixture sites = new TreeFixture("abcdef");
        Simulation simulation = sites.simulation;
        List<SimulatedServer> servers = simulation.getServers();
        for (int index = 1; index < servers.size(); index++) {
            for (SimulatedServer other : servers.subList(0, index)) {
                sites.network.addLink(List.of(other), List.of(servers.get(index)), 10_000_000, 100, 0);
            }
        }
        // Without a relayed connection, the key must be stored and forwarded.
        servers.forEach(server -> new FrameFilter(server).discardMessages(Message.Relay.class::isInstance));
        MailboxFixture mail = new MailboxFixture(simulation);
        sites.cutSites("abcd", "f");
        sites.cutSites("bcd", "e");
        mail.fixture.awaitEvent(5, mail.fixture.sendMessage(0));
        simulation.runFor(120_000);

        mail.sendMessages(0, 5, 1);
        mail.fixture.awaitEvent(5, mail.fixture.sendMessage(0));

        assertThat(mail.awaitDelivery(0, 5)).isLessThan(10_000);
    }

    @Test
    void keyUploadsOfManyUsersDoNotHideTheRecordOfAnother() {
        Simulation simulation = new Simulation(1, 2);
        MailboxFixture mail = new MailboxFixture(simulation);
        for (int count = 0; count < 70; count++) {
            mail.publishKeys(0, "@bot" + count % 48 + ":" + mail.getName(0), mail.createRandomBytes(300 << 10));
            simulation.runFor(5000);
        }

        mail.publishKeys(0, MailboxFixture.getUserId(mail.getName(0)), mail.createRandomBytes(300 << 10));
        simulation.runFor(5000);

        assertThat(mail.hasCurrentKeys(1, 0)).isTrue();
    }
}
