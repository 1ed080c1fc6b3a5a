package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A destination acknowledges only the to-device messages that are on its disk. */
class ReceiptDurabilityTest {
    @Test
    void killOfTheDestinationKeepsTheOrderOverAForwarder() {
        // The simulator keeps a random part of the unsynced writes, so several kill times are needed.
        for (int messageCount = 20; messageCount < 32; messageCount++) {
            assertOrderAfterKill(messageCount);
        }
    }

    private static void assertOrderAfterKill(int messageCount) {
        Simulation simulation = new Simulation(1, 3);
        MailboxFixture mail = new MailboxFixture(simulation);
        SimulatedServer destination = simulation.getServer(2);
        mail.publishKeys(2, "keys");
        mail.sendMessages(0, 2, 1);
        mail.awaitDelivery(0, 2);
        destination.setSyncMillis(400);
        for (int index = 0; index < messageCount; index++) {
            mail.sendMessages(0, 2, 1);
            simulation.runFor(50);
        }
        destination.kill();
        destination.setSyncMillis(2);
        mail.sendMessages(0, 2, 1);
        simulation.runFor(60_000);

        mail.fixture.splitNetwork(0);
        destination.start();
        simulation.runFor(60_000);
        simulation.getNetwork().healNetwork();
        simulation.runFor(60_000);

        assertThat(mail.listReceived(0, 2)).isEqualTo(mail.listSent(0, 2));
    }
}
