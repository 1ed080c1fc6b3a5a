package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server that has left a room erases the texts that it holds, and learns of no others. */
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
        List<EventId> noticedIds = new ArrayList<>();
        fixture.restartServer(
                CREATOR,
                server -> Fixture.rewriteMessages(server, message -> {
                    if (message instanceof Message.ErasureReceipt notice) {
                        noticedIds.add(notice.eventId());
                    }
                    return message;
                }));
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
                            message -> message instanceof Message.ErasureReceipt
                                    ? new Message.ErasureReceipt(fixture.roomId(), target, false, forgery)
                                    : message));
        }

        redactEvent(target);
        simulation.runFor(SETTLE_MILLIS);

        assertThat(isErased(target)).isFalse();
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
    @ExpectedToFail("a rollback of the volume that loses no own event leaves no sign of a loss")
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

    /** The dials detect the upgrade. A metered server makes no others in this time. */
    @Test
    void noticeForAnEarlierReleaseCausesOneDialAnHour() {
        eraseInLargeFederation(true);
        fixture.restartServer(AUTHOR, server -> server.setMetered(true));
        simulation.runFor(1_200_000);
        long initialCount = countHandshakesWithDeparted();

        simulation.runFor(7_200_000);

        assertThat(countHandshakesWithDeparted() - initialCount).isEqualTo(2);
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
        SimulatedUser author = fixture.getUser(AUTHOR);
        simulation.awaitResult(author.sendEvents(
                fixture.roomId(),
                List.of(author.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + target + "\"}"))));
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        simulation.runFor(SETTLE_MILLIS);
    }

    private boolean isErased(EventId target) {
        Room room = fixture.getRoom(DEPARTED);
        return room.getEvent(room.findPosition(target)).getErasure() != null;
    }
}
