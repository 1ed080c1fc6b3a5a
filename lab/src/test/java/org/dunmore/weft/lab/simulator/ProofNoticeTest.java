package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.ErasureEvents.ProofEntry;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A server that has left a room erases the texts that it holds, and learns of no others. */
@Tag("slow")
class ProofNoticeTest {
    private static final int CREATOR = 0;
    private static final int AUTHOR = 1;
    private static final int DEPARTED = 2;
    private static final int SETTLE_MILLIS = 2 * (int) Simulation.CONVERGENCE_MILLIS;

    private Simulation simulation = new Simulation(1, 3);
    private Fixture fixture = Fixture.createFixture(simulation, 3);

    @Test
    void noticesOutlastAnOutageAndRestarts() {
        List<EventId> targets = Stream.generate(this::sendTarget).limit(70).toList();
        leaveRoom();
        int length = fixture.getRoom(DEPARTED).getLength();
        fixture.splitNetwork(DEPARTED);
        targets.forEach(this::redactEvent);
        simulation.runFor(SETTLE_MILLIS);
        fixture.restartServer(CREATOR, _ -> {});
        fixture.restartServer(AUTHOR, _ -> {});

        healNetwork();

        assertThat(targets).allMatch(this::isErased);
        assertThat(fixture.getRoom(DEPARTED).getLength()).isEqualTo(length);
    }

    @Test
    void serverThatLeavesDuringTheErasureGetsANotice() {
        EventId target = sendTarget();
        fixture.splitNetwork(DEPARTED);
        simulation.runFor(SETTLE_MILLIS);
        redactEvent(target);
        fixture.setMembership(DEPARTED, DEPARTED, "leave");
        simulation.runFor(SETTLE_MILLIS);
        fixture.getServer(AUTHOR).kill();
        BundleTransport.importBundle(fixture, CREATOR, BundleTransport.exportBundle(fixture, DEPARTED, CREATOR, false));

        healNetwork();

        assertThat(isErased(target)).isTrue();
    }

    @Test
    void serverWhoseJoinWasDroppedGetsANotice() {
        simulation = new Simulation(1, 3);
        fixture = Fixture.createFixture(simulation, 2);
        EventId target = fixture.sendMessage(AUTHOR);
        fixture.splitNetwork(CREATOR);
        fixture.setJoinRule("invite");
        simulation.awaitResult(fixture.getUser(DEPARTED).joinRoom(fixture.roomId(), fixture.getServer(AUTHOR)));
        healNetwork();
        assertThat(fixture.getServer(DEPARTED).isJoined(fixture.roomId())).isFalse();

        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);

        assertThat(isErased(target)).isTrue();
    }

    @Test
    void originSendsNoticesWithoutATopLevelServer() {
        EventId target = sendTarget();
        leaveRoom();
        fixture.getServer(CREATOR).kill();

        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);

        assertThat(isErased(target)).isTrue();
    }

    @Test
    void authorSendsNoticesAfterLeaving() {
        EventId target = sendTarget();
        leaveRoom();
        fixture.getServer(CREATOR).kill();

        redactEvent(target);
        simulation.runFor(1000);
        fixture.setMembership(AUTHOR, AUTHOR, "leave");
        simulation.runFor(SETTLE_MILLIS);

        assertThat(isErased(target)).isTrue();
    }

    @Test
    void noticeThatPrecedesItsTargetIsRepeated() {
        fixture.splitNetwork(DEPARTED);
        fixture.sendMessages(AUTHOR, 20_000);
        EventId target = fixture.sendMessage(AUTHOR);
        fixture.awaitEvent(CREATOR, target);
        fixture.awaitEvent(AUTHOR, fixture.setMembership(CREATOR, DEPARTED, "ban"));
        simulation.runFor(2000);
        List<byte[]> bundle = BundleTransport.exportBundle(fixture, CREATOR, DEPARTED, false);
        fixture.getServer(CREATOR).kill();
        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);
        fixture.getNetwork()
                .addLink(simulation.selectServers(AUTHOR), simulation.selectServers(DEPARTED), 16_000, 50, 0);
        int length = fixture.getRoom(DEPARTED).getLength();
        fixture.getNetwork().healNetwork();
        simulation.runUntil(() -> fixture.getRoom(DEPARTED).getLength() > length, 120_000, () -> "no event arrived");
        simulation.runFor(20_000);
        fixture.splitNetwork(DEPARTED);
        assertThat(fixture.hasEvent(DEPARTED, target)).isFalse();
        BundleTransport.importBundle(fixture, DEPARTED, bundle);

        healNetwork();

        assertThat(isErased(target)).isTrue();
    }

    @Test
    void noticesNameNoEventThatFollowsTheRemoval() {
        List<EventId> noticedIds = recordCreatorsProofs();
        EventId target = sendTarget();
        fixture.awaitEvent(AUTHOR, fixture.setMembership(CREATOR, DEPARTED, "ban"));

        redactEvent(fixture.sendMessage(AUTHOR));
        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);

        assertThat(noticedIds).containsExactly(target);
    }

    @Test
    void noticeWithAProofOfAnotherServerErasesNothing() {
        EventId target = sendTarget();
        leaveRoom();
        SimulatedServer forger = fixture.getServer(CREATOR);
        ErasureProof forgery = ErasureProof.signErasure(
                forger.getIdentity(), forger.getIdentity().certificate().key(), target);
        for (int index : List.of(CREATOR, AUTHOR)) {
            fixture.restartServer(
                    index,
                    server -> Fixture.rewriteMessages(
                            server,
                            message -> readPulledProofs(message).isEmpty()
                                    ? message
                                    : createAnswer(List.of(new ProofEntry(target, forgery)))));
        }

        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);

        assertThat(isErased(target)).isFalse();
    }

    @Test
    void pullAfterARestartRepeatsNoProof() {
        List<EventId> pulledIds = recordCreatorsProofs();
        List<EventId> targets = Stream.generate(this::sendTarget).limit(70).toList();
        leaveRoom();
        targets.forEach(this::redactEvent);
        simulation.runFor(SETTLE_MILLIS);

        fixture.restartServer(DEPARTED, _ -> {});
        simulation.runFor(SETTLE_MILLIS);

        assertThat(pulledIds).containsExactlyElementsOf(targets);
    }

    @Test
    void dailyPullRepairsALostNotice() {
        EventId target = sendTarget();
        leaveRoom();
        dropPullNotices(CREATOR);
        dropPullNotices(AUTHOR);
        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);
        assertThat(isErased(target)).isFalse();
        fixture.getServer(CREATOR).kill();

        simulation.runFor(24 * 3_600_000);

        assertThat(isErased(target)).isTrue();
    }

    /** After its rollback, the source's new erasure event has a position below the cursor. */
    @Test
    void rollbackOfTheSourceInvalidatesTheCursor() {
        List<EventId> targets = List.of(sendTarget(), sendTarget());
        leaveRoom();
        fixture.getServer(CREATOR).kill();
        SimulatedServer.Snapshot snapshot = fixture.getServer(AUTHOR).takeSnapshot();
        fixture.sendMessages(AUTHOR, 10);
        redactEvent(targets.getFirst());
        simulation.runFor(SETTLE_MILLIS);
        fixture.splitNetwork(DEPARTED);
        fixture.restartServer(AUTHOR, server -> server.restoreDisk(snapshot));
        redactEvent(targets.getLast());
        simulation.runFor(5000);
        fixture.sendMessages(AUTHOR, 20);

        healNetwork();

        assertThat(targets).allMatch(this::isErased);
    }

    /** The second bundle answers a cursor that the restore has rolled back. */
    @Test
    void serverThatNeverJoinedPullsByBundlesAlsoAfterARestore() {
        simulation = new Simulation(1, 3);
        fixture = Fixture.createFixture(simulation, 2);
        List<EventId> targets = List.of(fixture.sendMessage(AUTHOR), fixture.sendMessage(AUTHOR));
        fixture.awaitEvent(CREATOR, targets.getLast());
        simulation.awaitResult(fixture.getServer(DEPARTED)
                .getNode()
                .prepareJoin(
                        fixture.roomId(),
                        fixture.getUser(DEPARTED).id(),
                        List.of(fixture.getServer(CREATOR).getName())));
        simulation.runFor(SETTLE_MILLIS);
        fixture.splitNetwork(DEPARTED);
        SimulatedServer.Snapshot snapshot = fixture.getServer(DEPARTED).takeSnapshot();
        redactEvent(targets.getFirst());
        exchangeBundlesTwice();
        redactEvent(targets.getLast());
        simulation.runFor(5000);
        List<byte[]> lateBundle = BundleTransport.exportBundle(fixture, CREATOR, DEPARTED, false);
        fixture.restartServer(DEPARTED, server -> server.restoreDisk(snapshot));
        BundleTransport.importBundle(fixture, DEPARTED, lateBundle);
        assertThat(targets).filteredOn(this::isErased).containsExactly(targets.getLast());

        exchangeBundlesTwice();

        assertThat(targets).allMatch(this::isErased);
    }

    @Test
    void sourceWithEndlessPagesGetsABoundedNumberOfRequests() {
        int[] answerCount = {0};
        fixture.restartServer(
                CREATOR,
                server -> Fixture.rewriteMessages(server, message -> {
                    if (!isProofAnswer(message)) {
                        return message;
                    }
                    answerCount[0]++;
                    return createAnswer(List.of());
                }));

        leaveRoom();

        assertThat(answerCount[0]).isBetween(2, 2100);
    }

    /** No member answers a pull. */
    @Test
    void restoredOriginGetsItsOwnErasuresFromItsServerLog() {
        simulation = new Simulation(1, 3);
        simulation.enableServerLogs();
        for (int index : List.of(CREATOR, AUTHOR)) {
            Fixture.rewriteMessages(
                    simulation.getServer(index), message -> isProofAnswer(message) ? new Message.Pong(false) : message);
        }
        fixture = Fixture.createFixture(simulation, 3);
        EventId target = fixture.sendMessage(DEPARTED);
        leaveRoom();
        SimulatedServer.Snapshot snapshot = fixture.getServer(DEPARTED).takeSnapshot();
        fixture.redactEvent(CREATOR, target);
        simulation.runFor(SETTLE_MILLIS);

        fixture.restartServer(DEPARTED, server -> server.restoreBackup(snapshot));
        assertThat(isErased(target)).isFalse();
        simulation.runFor(SETTLE_MILLIS);

        assertThat(isErased(target)).isTrue();
    }

    private void dropPullNotices(int index) {
        fixture.restartServer(
                index,
                server -> Fixture.rewriteMessages(
                        server,
                        message -> message instanceof Message.Pull pull && pull.step() == Message.PullStep.NOTICE
                                ? new Message.Pong(false)
                                : message));
    }

    private void exchangeBundlesTwice() {
        for (int round = 0; round < 2; round++) {
            simulation.runFor(5000);
            BundleTransport.exchangeBundles(fixture, DEPARTED, CREATOR);
        }
    }

    private List<EventId> recordCreatorsProofs() {
        List<EventId> noticedIds = new ArrayList<>();
        fixture.restartServer(
                CREATOR,
                server -> Fixture.rewriteMessages(server, message -> {
                    readPulledProofs(message).forEach(entry -> noticedIds.add(entry.targetId()));
                    return message;
                }));
        return noticedIds;
    }

    /** Returns an answer that announces a further page. */
    private Message createAnswer(List<ProofEntry> proofs) {
        ByteWriter payload = ErasureEvents.writeProofList(proofs, new ByteWriter().writeLong(0));
        return new Message.Pull(
                fixture.roomId(),
                Message.PullSubject.PROOFS,
                Message.PullStep.ANSWER,
                payload.writeVarint(1)
                        .writeLong(0)
                        .writeBoolean(true)
                        .writeBoolean(true)
                        .toByteArray());
    }

    private static boolean isProofAnswer(Message message) {
        return message instanceof Message.Pull pull
                && pull.subject() == Message.PullSubject.PROOFS
                && pull.step() == Message.PullStep.ANSWER;
    }

    private static List<ProofEntry> readPulledProofs(Message message) {
        return message instanceof Message.Pull pull && isProofAnswer(pull)
                ? ErasureEvents.readProofList(new ByteReader(pull.payload(), Long.BYTES, pull.payload().length))
                : List.of();
    }

    @Test
    void bundleErasesTextOnDepartedServer() {
        EventId target = sendTarget();
        leaveRoom();
        fixture.splitNetwork(DEPARTED);
        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);

        BundleTransport.exchangeBundles(fixture, DEPARTED, CREATOR);

        assertThat(isErased(target)).isTrue();
    }

    @Test
    void restoredDepartedServerErasesAgain() {
        assertErasureAfterRollback(
                snapshot -> fixture.restartServer(DEPARTED, server -> server.restoreBackup(snapshot)));
    }

    @Test
    void departedServerOnACopiedDirectoryErasesAgain() {
        assertErasureAfterRollback(snapshot -> {
            fixture.restartServer(DEPARTED, server -> server.restoreDisk(snapshot));
            SimulatedServer server = fixture.getServer(DEPARTED);
            server.getProcess().runTask(server.getNode().getRecovery()::suspectLoss);
        });
    }

    @Test
    void departedServerOnAVolumeSnapshotErasesAgain() {
        assertErasureAfterRollback(snapshot -> fixture.restartServer(DEPARTED, server -> server.restoreDisk(snapshot)));
    }

    private void assertErasureAfterRollback(Consumer<SimulatedServer.Snapshot> rollback) {
        EventId target = sendTarget();
        leaveRoom();
        SimulatedServer.Snapshot snapshot = fixture.getServer(DEPARTED).takeSnapshot();
        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);

        rollback.accept(snapshot);
        simulation.runFor(SETTLE_MILLIS);

        assertThat(isErased(target)).isTrue();
    }

    @Test
    void erasureBeforeTheUpgradeReachesDepartedServer() {
        EventId target = sendTarget();
        leaveRoom();
        fixture.splitNetwork(DEPARTED);
        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);
        for (int index : List.of(CREATOR, AUTHOR)) {
            ServerProcess process = fixture.getServer(index).getProcess();
            process.runTask(() -> process.disk
                    .listKeys(Table.PROOF_NOTICES.createKey(), Table.PROOF_NOTICES.createKey(-1), Integer.MAX_VALUE)
                    .forEach(process.disk::delete));
            fixture.sendMessage(index);
            fixture.restartServer(index, _ -> {});
        }

        healNetwork();

        assertThat(isErased(target)).isTrue();
    }

    @Test
    void bundleCarriesTheNoticesOfManyErasureEvents() {
        List<EventId> targets = Stream.generate(this::sendTarget).limit(40).toList();
        leaveRoom();
        fixture.splitNetwork(DEPARTED);
        for (EventId target : targets) {
            redactEvent(target);
            simulation.runFor(1000);
        }
        simulation.runFor(SETTLE_MILLIS);

        BundleTransport.importBundle(
                fixture, DEPARTED, BundleTransport.exportBundle(fixture, CREATOR, DEPARTED, false));

        assertThat(targets).allMatch(this::isErased);
    }

    @Test
    void departedServerGetsItsNoticesAfterItsUpgrade() {
        EventId target = sendTarget();
        leaveRoom();
        emulateEarlierRelease();
        SimulatedServer.Snapshot snapshot = fixture.getServer(DEPARTED).takeSnapshot();
        redactEvent(target);
        simulation.runFor(900_000);

        // An earlier release has ignored the notice.
        fixture.restartServer(DEPARTED, server -> {
            server.restoreDisk(snapshot);
            Fixture.rewriteMessages(server, message -> message);
        });
        simulation.runFor(SETTLE_MILLIS);

        assertThat(isErased(target)).isTrue();
    }

    @Test
    void settledNoticeKeepsNoConnectionOpen() {
        assertThat(isConnectedAfterNotice(false)).isFalse();
    }

    @Test
    void noticeForAnEarlierReleaseKeepsNoConnectionOpen() {
        assertThat(isConnectedAfterNotice(true)).isFalse();
    }

    /** That server pulls after its upgrade. A metered server makes no other dials in this time. */
    @Test
    void noticeForAnEarlierReleaseCausesNoFurtherDials() {
        eraseInLargeFederation(true);
        fixture.restartServer(AUTHOR, server -> server.setMetered(true));
        simulation.runFor(1_200_000);
        long initialCount = countHandshakesWithDeparted();

        simulation.runFor(7_200_000);

        assertThat(countHandshakesWithDeparted() - initialCount).isZero();
    }

    private long countHandshakesWithDeparted() {
        return fixture.getNetwork()
                .countHandshakes(simulation.selectServers(AUTHOR), simulation.selectServers(DEPARTED));
    }

    private boolean isConnectedAfterNotice(boolean isEarlierRelease) {
        eraseInLargeFederation(isEarlierRelease);
        String departedName = fixture.getServer(DEPARTED).getName();
        return fixture.getServer(AUTHOR).getNode().getPeerStatuses().stream()
                .anyMatch(peer -> peer.name().equals(departedName) && peer.connected());
    }

    /** Erases a text and waits for 20 minutes. The federation is large enough for idle connections to close. */
    private void eraseInLargeFederation(boolean isEarlierRelease) {
        simulation = new Simulation(1, 12);
        fixture = Fixture.createFixture(simulation, 3);
        EventId target = sendTarget();
        leaveRoom();
        if (isEarlierRelease) {
            emulateEarlierRelease();
        }
        redactEvent(target);
        simulation.runFor(1_200_000);
    }

    private void emulateEarlierRelease() {
        fixture.restartServer(
                DEPARTED,
                server -> Fixture.rewriteMessages(server, message -> switch (message) {
                    case Message.Hello hello -> new Message.Hello(List.of(), hello.siteName());
                    case Message.ErasureReceipt _ -> new Message.Pong(false);
                    default -> message;
                }));
    }

    private EventId sendTarget() {
        EventId target = fixture.sendMessage(AUTHOR);
        fixture.awaitEvent(DEPARTED, target);
        return target;
    }

    private void leaveRoom() {
        fixture.awaitEvent(AUTHOR, fixture.setMembership(DEPARTED, DEPARTED, "leave"));
        simulation.runFor(SETTLE_MILLIS);
    }

    private void redactEvent(EventId target) {
        fixture.redactEvent(AUTHOR, target);
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        simulation.runFor(SETTLE_MILLIS);
    }

    private boolean isErased(EventId target) {
        return fixture.isErased(DEPARTED, target);
    }
}
