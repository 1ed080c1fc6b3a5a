package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;

/** Sends messages and changes keys while random faults hit every server. */
class MailboxPropertyTest {
    @Test
    void messagesAndRecordsSurviveRandomFaults() {
        ParallelSeeds.assertSeedsPass(0, Integer.getInteger("mailboxSeedCount", 20), MailboxPropertyTest::checkRun);
    }

    private static void checkRun(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        int serverCount = random.nextInt(2, 7);
        Simulation simulation = new Simulation(seed, serverCount);
        MailboxFixture mail = new MailboxFixture(simulation);
        RandomFaults faults = new RandomFaults(simulation);
        faults.takeSnapshots();
        for (int step = 0; step < 100; step++) {
            if (random.nextInt(3) == 0) {
                faults.injectFault();
            }
            SimulatedServer origin = simulation.getServer(random.nextInt(serverCount));
            if (origin.isRunning() && !origin.getProcess().isPaused()) {
                mail.publishKeys(origin.getIndex(), "keys " + step);
                mail.sendMessages(
                        origin.getIndex(),
                        (origin.getIndex() + random.nextInt(1, serverCount)) % serverCount,
                        random.nextInt(1, 4));
            }
            simulation.runFor(random.nextInt(3000) >> random.nextInt(6));
        }
        faults.freezeFaults();
        faults.repairFaults(0);
        simulation.runFor(60_000);
        // The fixture's inboxes are not in the server log, so only a suspected loss refills them.
        for (SimulatedServer server : simulation.getServers()) {
            server.getProcess().runTask(server.getNode().getRecovery()::suspectLoss);
            mail.publishKeys(server.getIndex(), "last keys");
        }
        simulation.runFor(120_000);

        for (int origin = 0; origin < serverCount; origin++) {
            for (int destination = 0; destination < serverCount; destination++) {
                List<Integer> received = mail.listReceived(origin, destination);
                assertThat(received).as("from %d to %d", origin, destination).doesNotHaveDuplicates();
                assertThat(mail.listSent(origin, destination))
                        .as("from %d to %d", origin, destination)
                        .isSubsetOf(received);
                assertThat(mail.hasCurrentKeys(destination, origin))
                        .as("keys of %d on %d", origin, destination)
                        .isTrue();
                // Only a log that awaits the recovery key may keep a connected server from publishing whole records.
                if (simulation
                        .getServer(origin)
                        .getNode()
                        .getServerLog()
                        .getLockedLogs()
                        .listGenerations()
                        .isEmpty()) {
                    assertThat(mail.getMailbox(destination)
                                    .findPatchBody(MailboxFixture.getUserId(mail.getName(origin))))
                            .as("patch of %d on %d", origin, destination)
                            .isNull();
                }
            }
            assertThat(mail.getStore(origin).listKeys(Table.MAILBOX_POSITIONS.createKey()))
                    .as("queue of %d", origin)
                    .isEmpty();
        }
    }
}
