package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.mailbox.Mailbox;
import org.dunmore.weft.federation.mailbox.MailboxGateway;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MailboxTest {
    private final Simulation simulation = new Simulation(1, 4);
    private MailboxFixture mail;
    private Fixture fixture;

    @Test
    void sendsNothingWithoutKeysOrChanges() {
        List<Message> sentMessages = new ArrayList<>();
        simulation
                .getServers()
                .forEach(server -> Fixture.rewriteMessages(server, message -> {
                    if (message instanceof Message.Mailbox) {
                        sentMessages.add(message);
                    }
                    return message;
                }));
        startServers();
        fixture.restartServer(1, SimulatedServer::wipeDisk);
        simulation.runFor(120_000);
        assertThat(sentMessages).isEmpty();

        mail.publishKeys(0, "keys");
        mail.sendMessages(0, 1, 1);
        simulation.runFor(30_000);
        assertThat(sentMessages).isNotEmpty();
        sentMessages.clear();
        simulation.runFor(600_000);
        assertThat(sentMessages)
                .hasSizeLessThan(20)
                .allMatch(message -> message instanceof Message.Mailbox(MailboxMessage.RecordDigest _));
    }

    @Test
    void messagesOutlastASplitAndRestarts() {
        startServers();
        fixture.splitNetwork(0);
        mail.sendMessages(0, 1, 300);
        mail.publishKeys(0, "keys");
        simulation.runFor(20_000);
        List.of(0, 1).forEach(index -> fixture.restartServer(index, _ -> {}));
        simulation.getNetwork().healNetwork();
        mail.awaitDelivery(0, 1);
        awaitEmptyQueues();
        simulation.runFor(10_000);
        assertThat(mail.hasCurrentKeys(1, 0)).isTrue();
    }

    @Test
    void messagesFollowAChainOfMembersWithTheirOriginOffline() {
        startServers();
        simulation.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2, 3));
        simulation.getNetwork().cutGroups(simulation.selectServers(1), simulation.selectServers(3));
        simulation.getServer(3).kill();
        mail.sendMessages(0, 3, 30);
        simulation.runFor(30_000);
        simulation.selectServers(0, 1).forEach(SimulatedServer::kill);
        simulation.getServer(3).start();
        simulation.runFor(20_000);
        assertThat(mail.listReceived(0, 3)).hasSize(30).isSorted();

        simulation.startServers();
        awaitEmptyQueues();
    }

    @Test
    void serversBehindNatUseARelay() {
        simulation.selectServers(2, 3).forEach(server -> server.setBehindNat(true));
        simulation
                .selectServers(0, 1)
                .forEach(server -> new FrameFilter(server).discardMessages(Message.Mailbox.class::isInstance));
        startServers();
        mail.sendMessages(2, 3, 30);
        mail.awaitDelivery(2, 3);
    }

    @Test
    void bundlesCarryRecordsBatchesAndReceiptsOfOtherServers() {
        startServers();
        fixture.splitNetwork(0, 1);
        mail.publishKeys(0, "keys");
        mail.sendMessages(0, 3, 30);
        simulation.runFor(30_000);
        List<byte[]> bundle = BundleTransport.exportBundle(fixture, 1, 2, false);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(BundleTransport.importBundle(fixture, 2, bundle).failure())
                    .isNull();
            simulation.runFor(10_000);
            mail.awaitDelivery(0, 3);
        }
        assertThat(mail.hasCurrentKeys(3, 0)).isTrue();
        BundleTransport.exchangeBundles(fixture, 2, 1);
        awaitEmptyQueues();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredDestinationGetsAcknowledgedMessagesAgain(boolean knowsOfLoss) {
        startServers();
        mail.publishKeys(1, "keys");
        mail.sendMessages(0, 1, 3);
        awaitEmptyQueues();
        SimulatedServer.Snapshot backup = simulation.getServer(1).takeSnapshot();
        mail.sendMessages(0, 1, 3);
        awaitEmptyQueues();
        fixture.restartServer(
                1, knowsOfLoss ? server -> server.restoreBackup(backup) : server -> server.restoreDisk(backup));
        mail.awaitDelivery(0, 1);
    }

    @Test
    void wipedDestinationWithoutDeviceKeysGetsAcknowledgedMessagesAgain() {
        startServers();
        mail.sendMessages(0, 1, 3);
        awaitEmptyQueues();

        fixture.restartServer(1, SimulatedServer::wipeDisk);

        mail.awaitDelivery(0, 1);
    }

    @Test
    void wipedOriginGetsItsQueueFromTheServerLog() {
        simulation
                .selectServers(1, 2)
                .forEach(server -> new FrameFilter(server).discardMessages(Message.Mailbox.class::isInstance));
        startServers();
        fixture.splitNetwork(3);
        mail.sendMessages(0, 3, 200);
        simulation.runFor(30_000);
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.getNetwork().healNetwork();
        simulation.runFor(60_000);
        assertThat(mail.listReceived(0, 3)).hasSize(200).isSorted();
    }

    @Test
    void restoredOriginWithAnEarlierClockOvertakesItsLostRun() {
        startServers();
        simulation.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(3));
        SimulatedServer.Snapshot backup = simulation.getServer(0).takeSnapshot();
        mail.publishKeys(0, "lost");
        mail.sendMessages(0, 3, 2);
        awaitEmptyQueues();
        simulation.getServer(0).setClockSkewMillis(-3_600_000);
        fixture.restartServer(0, server -> server.restoreBackup(backup));
        mail.publishKeys(0, "current");
        mail.sendMessages(0, 3, 2);
        simulation.runFor(60_000);
        assertThat(mail.listReceived(0, 3)).containsExactly(1, 2, 3, 4);
        assertThat(mail.hasCurrentKeys(3, 0)).isTrue();
    }

    @Test
    void forwardingServerCannotAlterBatches() {
        Fixture.rewriteMessages(simulation.getServer(1), message -> {
            if (message instanceof Message.Mailbox(MailboxMessage.SignedBatch(byte[] bytes))) {
                bytes[bytes.length / 2] ^= 1;
            }
            return message;
        });
        startServers();
        simulation.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2, 3));
        mail.sendMessages(0, 3, 5);
        simulation.runFor(30_000);
        assertThat(mail.getStore(1).listKeys(Table.MAILBOX_FORWARDED.createKey()))
                .hasSize(5);
        assertThat(mail.listReceived(0, 3)).isEmpty();
        simulation.getNetwork().healNetwork();
        mail.awaitDelivery(0, 3);
    }

    @Test
    void earlierReleaseIsRecognized() {
        Fixture.rewriteMessages(
                simulation.getServer(3),
                message -> message instanceof Message.Hello hello
                        ? new Message.Hello(
                                hello.features().stream()
                                        .filter(name -> !name.equals(MailboxMessage.FEATURE))
                                        .toList(),
                                hello.siteName(),
                                hello.run(),
                                hello.release())
                        : message);
        startServers();
        mail.publishKeys(0, "keys");
        assertThat(fetchRecord(0, 3)).isEqualTo(MailboxGateway.Availability.UNSUPPORTED);
        simulation.runFor(30_000);
        assertThat(mail.hasCurrentKeys(3, 0)).isFalse();
    }

    @Test
    void meteredServerGetsOnlyTheRecordsThatItFetches() {
        simulation.getServer(3).setMetered(true);
        startServers();
        mail.publishKeys(0, "keys");
        mail.publishKeys(3, "keys");
        simulation.runFor(30_000);
        assertThat(mail.hasCurrentKeys(3, 0)).isFalse();
        assertThat(fetchRecord(3, 0)).isEqualTo(MailboxGateway.Availability.REACHABLE);
        assertThat(mail.hasCurrentKeys(3, 0)).isTrue();
    }

    @Test
    void compressibleFloodIsDelayedButNotLost() {
        startServers();
        simulation
                .getServer(0)
                .getProcess()
                .runTask(() -> IntStream.range(0, 80)
                        .forEach(_ -> mail.getMailbox(0).sendPayload("@a:b", mail.getName(1), new byte[256 << 10])));
        simulation.runFor(5000);
        assertThat(mail.listReceived(0, 1)).hasSizeBetween(64, 70);
        simulation.runFor(90_000);
        assertThat(mail.listReceived(0, 1)).hasSize(80);
    }

    @Test
    void quotaOfOneSenderAndDestinationAffectsNoOther() {
        startServers();
        fixture.splitNetwork(0);
        Mailbox mailbox = mail.getMailbox(0);
        simulation
                .getServer(0)
                .getProcess()
                .runTask(() -> IntStream.range(0, 256)
                        .forEach(_ -> mailbox.sendPayload("@a:b", mail.getName(1), mail.createRandomBytes(64 << 10))));
        assertThat(List.of(
                        mailbox.hasQuota("@a:b", mail.getName(1)),
                        mailbox.hasQuota("@a:b", mail.getName(2)),
                        mailbox.hasQuota("@c:b", mail.getName(1))))
                .containsExactly(false, true, true);
    }

    @Test
    void receiptForALaterPayloadKeepsTheForwardedCopiesOfAWipedOrigin() {
        startServers();
        fixture.splitNetwork(3);
        simulation.runFor(30_000);
        mail.sendMessages(0, 3, 2);
        simulation.runFor(10_000);
        // The replicas follow this deletion, so that only the forwarded copies remain.
        simulation
                .getServer(0)
                .getProcess()
                .runTask(() -> Stream.of(Table.MAILBOX_PAYLOADS, Table.MAILBOX_POSITIONS)
                        .forEach(table ->
                                mail.getStore(0).listKeys(table.createKey()).forEach(mail.getStore(0)::delete)));
        simulation.runFor(10_000);
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(30_000);
        assertThat(mail.getStore(0).listKeys(Table.MAILBOX_PAYLOADS.createKey()))
                .isEmpty();
        mail.sendMessages(0, 3, 1);
        simulation.runFor(10_000);
        simulation.getNetwork().healNetwork(simulation.selectServers(0), simulation.selectServers(3));
        simulation.runFor(60_000);
        assertThat(mail.listReceived(0, 3)).contains(3);

        simulation.getNetwork().healNetwork();
        awaitEmptyQueues();
        assertThat(mail.listReceived(0, 3)).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void restoredDestinationGetsLostMessagesBeforeLaterOnes() {
        restoreDestinationBeforeLaterMessages(
                () -> simulation.selectServers(1, 2).forEach(SimulatedServer::kill));
        mail.awaitDelivery(0, 3);
    }

    @Test
    void forwardedBatchRevealsARollbackOfItsDestination() {
        restoreDestinationBeforeLaterMessages(() -> simulation.getServer(0).kill());
        simulation.runFor(60_000);
        assertThat(mail.listReceived(0, 3)).containsExactly(3, 4);
        simulation.getServer(0).start();
        simulation.runFor(60_000);
        assertThat(mail.listReceived(0, 3)).containsExactly(3, 4, 1, 2);
        awaitEmptyQueues();
    }

    @Test
    void bundleForANewKeyHasUsableBatches() {
        startServers();
        fixture.splitNetwork(3);
        mail.sendMessages(0, 3, 3);
        fixture.restartServer(3, SimulatedServer::replaceKey);
        simulation.runFor(30_000);
        BundleTransport.importBundle(fixture, 3, BundleTransport.exportBundle(fixture, 0, 3, false));
        assertThat(mail.listReceived(0, 3)).containsExactly(1, 2, 3);
        simulation.getNetwork().healNetwork();
        awaitEmptyQueues();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredServerPublishesOnlyAPatchUntilItsLogReturns(boolean knowsOfLoss) {
        startServers();
        String userId = MailboxFixture.getUserId(mail.getName(0));
        mail.publishKeys(0, "first");
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = simulation.getServer(0).takeSnapshot();
        mail.publishKeys(0, "lost");
        simulation.runFor(30_000);
        fixture.splitNetwork(0);
        fixture.restartServer(
                0, knowsOfLoss ? server -> server.restoreBackup(backup) : server -> server.restoreDisk(backup));
        mail.publishKeys(0, "changed");
        simulation.runFor(60_000);
        BundleTransport.exchangeBundles(fixture, 0, 3);
        assertThat(mail.getMailbox(3).findRecordBody(userId)).asString().isEqualTo("lost");
        assertThat(mail.getMailbox(3).findPatchBody(userId)).asString().isEqualTo("changed");

        simulation.getNetwork().healNetwork();
        simulation.runFor(60_000);
        assertThat(mail.hasCurrentKeys(3, 0)).isTrue();
        assertThat(mail.getMailbox(3).findPatchBody(userId)).isNull();
    }

    @Test
    void recordOfAnUnpublishedUserReachesOnlyTheServersOfItsRooms() {
        startServers();
        String userId = MailboxFixture.getUserId(mail.getName(0));
        mail.publishesUsers = false;
        mail.roomServers = Set.of(mail.getName(1));
        mail.publishKeys(0, "keys");
        simulation.runFor(60_000);
        fixture.restartServer(1, _ -> {});
        simulation.runFor(60_000);
        BundleTransport.exchangeBundles(fixture, 1, 2);
        assertThat(mail.hasCurrentKeys(1, 0)).isTrue();
        assertThat(List.of(2, 3)).noneMatch(index -> mail.getMailbox(index).hasRecord(userId));

        mail.roomServers = Set.of(mail.getName(1), mail.getName(2));
        BundleTransport.exchangeBundles(fixture, 1, 2);
        assertThat(mail.hasCurrentKeys(2, 0)).isTrue();

        mail.publishesUsers = true;
        fixture.restartServer(0, _ -> {});
        simulation.runFor(60_000);
        assertThat(mail.hasCurrentKeys(3, 0)).isTrue();
    }

    @Test
    void recordChangesOfOneOriginAreLimitedInRate() {
        startServers();
        // The origin limits each user, so it exceeds the rate only after a restart, which resets its budget.
        List<String> userIds = IntStream.range(0, 70)
                .mapToObj(count -> "@u" + count % 48 + ":" + mail.getName(0))
                .toList();
        for (int count = 0; count < userIds.size(); count++) {
            if (count == 48) {
                mail.fixture.restartServer(0, _ -> {});
                simulation.runFor(30_000);
            }
            mail.publishKeys(0, userIds.get(count), mail.createRandomBytes(300 << 10));
            simulation.runFor(5000);
        }
        assertThat(simulation.getNetwork().countBytes(simulation.selectServers(0), simulation.selectServers(1, 2, 3)))
                .isGreaterThan(16 << 20);
        assertThat(mail.getMailbox(1).findRecordBody(userIds.getLast()))
                .isNotEqualTo(mail.getMailbox(0).findRecordBody(userIds.getLast()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000, 60_000})
    void keysKeepUpWithEventsOverAChainOfSites(int delayAfterCutMillis) {
        simulation.getServers().forEach(server -> server.setSite(server.getName()));
        for (int first = 0; first < 4; first++) {
            for (int second = 0; second < first; second++) {
                simulation
                        .getNetwork()
                        .addLink(simulation.selectServers(first), simulation.selectServers(second), 2_000_000, 600, 0);
            }
        }
        startServers();
        simulation.runFor(120_000);
        simulation.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2, 3));
        simulation.getNetwork().cutGroups(simulation.selectServers(1), simulation.selectServers(3));
        simulation.runFor(delayAfterCutMillis);
        for (int maxLagMillis : List.of(5000, 1000)) {
            mail.sendMessages(0, 3, 1);
            fixture.awaitEvent(3, fixture.sendMessage(0));
            assertThat(mail.awaitDelivery(0, 3)).as("lag of the key").isLessThan(maxLagMillis);
            simulation.runFor(20_000);
        }
    }

    @Test
    void recordOfAReplacedKeyReachesAWipedServer() {
        replaceKeyAndWipePeer(false);
        assertThat(fetchRecord(0, 3)).isEqualTo(MailboxGateway.Availability.REACHABLE);
        assertThat(mail.hasCurrentKeys(0, 3)).isTrue();
    }

    @Test
    void keysThatChangedInASplitCrossInABundleAfterAReplacementOfTheKey() {
        startServers();
        mail.publishKeys(3, "lost phone");
        simulation.runFor(30_000);
        simulation.getNetwork().isolateServer(simulation.getServer(3));
        mail.publishKeys(3, "new phone");
        simulation.runFor(10_000);

        fixture.restartServer(3, SimulatedServer::replaceKey);
        simulation.runFor(20_000);
        BundleTransport.exchangeBundles(fixture, 3, 0);

        assertThat(mail.hasCurrentKeys(0, 3)).isTrue();
    }

    @Test
    void serverThatAwaitsTheRecoveryKeyDoesNotDenyItsDevices() {
        replaceKeyAndWipePeer(true);
        BundleTransport.exchangeBundles(fixture, 0, 3);
        assertThat(fetchRecord(0, 3)).isEqualTo(MailboxGateway.Availability.UNREACHABLE);
    }

    @Test
    @ExpectedToFail(
            value =
                    "the new key signs only patches while its log is locked, and nobody accepts a record of the old key",
            withExceptions = AssertionError.class)
    void recordReachesAWipedServerWhileItsOriginAwaitsTheRecoveryKey() {
        replaceKeyAndWipePeer(true);
        assertThat(fetchRecord(0, 3)).isEqualTo(MailboxGateway.Availability.REACHABLE);
        assertThat(mail.hasCurrentKeys(0, 3)).isTrue();
    }

    @Test
    void firstFetchOutlastsAHandshakeOverALongRoundTrip() {
        simulation.selectServers(2, 3).forEach(server -> server.setMetered(true));
        startServers();
        mail.publishKeys(3, "keys");
        simulation.runFor(30_000);
        // The reply is as late as one behind three handshakes over a satellite.
        simulation.getServer(3).getProcess().setPaused(true);
        CompletableFuture<MailboxGateway.Availability> result = startFetch(2, 3);
        simulation.runFor(2500);
        simulation.getServer(3).getProcess().setPaused(false);

        assertThat(simulation.awaitResult(result)).isEqualTo(MailboxGateway.Availability.REACHABLE);
    }

    @Test
    void inviterPassesAnInviteesRecordToAMeteredMember() {
        simulation.getServer(3).setMetered(true);
        startServers();
        mail.inviteRoomServers = Set.of(mail.getName(3));
        mail.publishKeys(0, "keys");
        simulation.runFor(30_000);

        assertThat(mail.hasCurrentKeys(3, 0)).isTrue();
    }

    @Test
    void removalOfKeysIsPublishedFromAFullDisk() {
        startServers();
        mail.publishKeys(0, "two devices");
        simulation.runFor(30_000);
        simulation.getServer(0).getProcess().setStorageAvailable(false);
        mail.publishKeys(0, "one");
        simulation.runFor(30_000);

        assertThat(mail.hasCurrentKeys(1, 0)).isTrue();
    }

    @Test
    void newServerKeySignsTheRecordOfAUserWithoutKeys() {
        startServers();
        String userId = "@suspended:" + mail.getName(3);
        mail.publishKeys(3, userId, new byte[1]);
        simulation.runFor(30_000);
        fixture.splitNetwork(3);
        mail.publishKeys(3, userId, new byte[0]);
        simulation.runFor(10_000);
        fixture.restartServer(3, SimulatedServer::replaceKey);
        simulation.getNetwork().healNetwork();
        simulation.runFor(120_000);

        assertThat(mail.getMailbox(0).findRecordBody(userId)).isEmpty();
    }

    @Test
    void batchIsNotAppliedAgainAfterItsPayloadIdIsEvicted() {
        List<MailboxMessage> batches = new ArrayList<>();
        Fixture.rewriteMessages(simulation.getServer(0), message -> {
            if (batches.isEmpty() && message instanceof Message.Mailbox(MailboxMessage.SignedBatch batch)) {
                batches.add(batch);
            }
            return message;
        });
        startServers();
        mail.sendMessages(0, 1, 1);
        awaitEmptyQueues();
        // The count of kept IDs is set as after weeks of traffic, so that the next payload evicts the oldest ones.
        simulation
                .getServer(1)
                .getProcess()
                .runTask(() -> mail.getStore(1)
                        .put(
                                Table.MAILBOX_APPLIED
                                        .startKey()
                                        .writeString(mail.getName(0))
                                        .toByteArray(),
                                new ByteWriter().writeVarint(32_768).toByteArray()));
        mail.sendMessages(0, 1, 1);
        awaitEmptyQueues();

        simulation.getServer(1).getProcess().runTask(() -> mail.getMailbox(1).applyBundleMessage(batches.getFirst()));

        assertThat(mail.listReceived(0, 1)).isEqualTo(mail.listSent(0, 1));
    }

    private void replaceKeyAndWipePeer(boolean restoresBackup) {
        startServers();
        mail.publishKeys(3, "keys");
        simulation.runFor(30_000);
        SimulatedServer.Snapshot backup = simulation.getServer(3).takeSnapshot();
        fixture.restartServer(3, server -> {
            if (restoresBackup) {
                server.restoreBackup(backup);
            }
            server.replaceKey();
        });
        simulation.runFor(60_000);
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(60_000);
    }

    private void restoreDestinationBeforeLaterMessages(Runnable beforeStart) {
        startServers();
        mail.publishKeys(3, "keys");
        simulation.runFor(10_000);
        SimulatedServer.Snapshot snapshot = simulation.getServer(3).takeSnapshot();
        mail.sendMessages(0, 3, 2);
        awaitEmptyQueues();
        fixture.restartServer(3, server -> {
            server.restoreDisk(snapshot);
            mail.sendMessages(0, 3, 2);
            simulation.runFor(10_000);
            beforeStart.run();
        });
    }

    private MailboxGateway.Availability fetchRecord(int index, int ownerIndex) {
        return simulation.awaitResult(startFetch(index, ownerIndex));
    }

    private CompletableFuture<MailboxGateway.Availability> startFetch(int index, int ownerIndex) {
        List<CompletableFuture<MailboxGateway.Availability>> results = new ArrayList<>();
        String owner = mail.getName(ownerIndex);
        simulation
                .getServer(index)
                .getProcess()
                .runTask(() -> results.add(
                        mail.getMailbox(index).fetchRecords(owner, List.of(MailboxFixture.getUserId(owner)))));
        return results.getFirst();
    }

    private void startServers() {
        mail = new MailboxFixture(simulation);
        fixture = mail.fixture;
    }

    private void awaitEmptyQueues() {
        simulation.runUntil(
                () -> mail.countQueuedBatches() == 0,
                Simulation.CONVERGENCE_MILLIS,
                () -> mail.countQueuedBatches() + " batches are queued");
    }
}
