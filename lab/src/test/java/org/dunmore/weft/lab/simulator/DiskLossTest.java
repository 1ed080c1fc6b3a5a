package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.crypto.Revocation;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Crashes, restored and empty disks, and keys. Rows are those of the Matrix bug table in docs/reference/promises.md. */
class DiskLossTest {
    @Test
    void powerLossKeepsConfirmedMessageAndLeavesNoFork() {
        Fixture fixture = Fixture.createFixture(2);
        EventId confirmed = fixture.sendMessage(1);
        fixture.getServer(1).setSyncMillis(10_000);
        CompletableFuture<EventId> unconfirmed = fixture.getUser(1).sendMessage(fixture.roomId());
        fixture.simulation().runFor(3000);
        assertThat(unconfirmed).isNotDone();
        assertThat(fixture.getRoom(0).getTipIds()).containsExactly(confirmed);

        fixture.getServer(1).cutPower();
        fixture.getServer(1).setSyncMillis(2);
        fixture.getServer(1).start();
        fixture.sendMessage(1);
        fixture.awaitConvergence(0, 1);

        assertThat(fixture.hasEvent(1, confirmed)).isTrue();
        assertThat(countBranches(fixture, 0, 1)).isEqualTo(1);
    }

    /** Row 16: the branch from before the restore and the one after it both reach every server. */
    @ParameterizedTest
    @CsvSource({"1, 1", "40, 3", "3, 40", "1500, 1200", "12000, 2"})
    void isolatedServerOnRestoredDiskKeepsBothBranches(int lostCount, int newCount) {
        Fixture fixture = Fixture.createFixture(3);
        SimulatedServer.Snapshot snapshot = fixture.getServer(2).takeSnapshot();
        EventId lost = fixture.sendMessages(2, lostCount);
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(2);
        fixture.restartServer(2, server -> server.restoreDisk(snapshot));
        EventId forked = fixture.sendMessages(2, newCount);
        assertThat(fixture.hasEvent(2, lost)).isFalse();

        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2);
        fixture.awaitEvent(0, fixture.sendMessage(2));

        assertThat(fixture.listEventIds(0)).contains(lost, forked);
        assertThat(countBranches(fixture, 0, 2)).isEqualTo(2);
    }

    /** Row 16: with its peers in reach, a restored server fetches its own chain before it sends. */
    @Test
    void connectedServerOnRestoredDiskDoesNotFork() {
        Fixture fixture = Fixture.createFixture(3);
        SimulatedServer.Snapshot snapshot = fixture.getServer(2).takeSnapshot();
        EventId lost = fixture.sendMessages(2, 30);
        fixture.awaitConvergence(0, 1, 2);

        fixture.restartServer(2, server -> server.restoreDisk(snapshot));
        fixture.sendMessage(2);
        fixture.awaitConvergence(0, 1, 2);

        assertThat(fixture.hasEvent(2, lost)).isTrue();
        assertThat(countBranches(fixture, 0, 2)).isEqualTo(1);
    }

    /** Row 15: with only its key, a server gets its rooms back and continues its chain. */
    @Test
    void emptyDiskRecoversEveryRoom() {
        Fixture fixture = Fixture.createFixture(3);
        Fixture second = new Fixture(
                fixture.simulation(),
                fixture.simulation().createRoom(fixture.simulation().selectServers(2, 1)));
        EventId first = fixture.sendMessages(2, 300);
        EventId other = second.sendMessage(2);
        fixture.awaitConvergence(0, 1, 2);
        second.awaitConvergence(1, 2);

        fixture.restartServer(2, SimulatedServer::wipeDisk);
        fixture.awaitEvent(2, first);
        second.awaitEvent(2, other);
        fixture.awaitEvent(0, fixture.sendMessage(2));

        assertThat(countBranches(fixture, 0, 2)).isEqualTo(1);
    }

    /** The only other member cannot dial the wiped server, and does not answer that server's first call. */
    @Test
    void emptyDiskBehindNatRecoversARoomFromAMeteredMember() {
        Simulation simulation = new Simulation(1, 3);
        simulation.getServer(0).setMetered(true);
        simulation.getServer(1).setBehindNat(true);
        simulation.getServer(1).setSeeds(simulation.selectServers(2));
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.splitNetwork(0);
        fixture.restartServer(1, SimulatedServer::wipeDisk);
        simulation.runFor(120_000);
        fixture.getNetwork().healNetwork();

        fixture.awaitConvergence(0, 1);
    }

    /** The old disk holds another room, and no server that it dials knows the lost one. */
    @Test
    void oldDiskBehindNatRecoversALaterRoomFromAMeteredMember() {
        Simulation simulation = new Simulation(1, 3);
        simulation.getServer(0).setMetered(true);
        simulation.getServer(1).setBehindNat(true);
        simulation.getServer(1).setSeeds(simulation.selectServers(2));
        simulation.startServers();
        simulation.createRoom(simulation.selectServers(2, 1));
        simulation.runFor(5000);
        SimulatedServer.Snapshot snapshot = simulation.getServer(1).takeSnapshot();
        Fixture fixture = Fixture.createFixture(simulation, 2);

        fixture.restartServer(1, server -> server.restoreDisk(snapshot));

        fixture.awaitConvergence(0, 1);
    }

    /** Rows 15 and 17: events of a replaced key stay valid, for their own server on an empty disk too. */
    @Test
    void emptyDiskWithNewKeyRecoversEventsOfOldKey() {
        Fixture fixture = Fixture.createFixture(2);
        EventId oldEventId = fixture.sendMessages(1, 20);
        fixture.awaitConvergence(0, 1);

        fixture.restartServer(1, server -> {
            server.wipeDisk();
            server.replaceKey();
        });
        fixture.awaitEvent(1, oldEventId);
        fixture.awaitEvent(0, fixture.sendMessage(1));

        assertThat(fixture.getRoom(0).getChains().getOrigins())
                .extracting(origin -> origin.getCertificate().generation())
                .containsExactly(1, 1, 2);
    }

    /** Row 17: neither a clock nor a revocation changes the validity of history. */
    @Test
    void historyOfRevokedKeyVerifiesFiftyYearsLater() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        EventId eventId = fixture.sendMessages(1, 20);
        fixture.awaitConvergence(0, 1);
        revokeKey(fixture, 0, 1);
        fixture.simulation().runFor(5000);
        fixture.getServer(2).setClockSkewMillis(Duration.ofDays(50 * 365).toMillis());

        fixture.simulation().awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitConvergence(0, 2);

        assertThat(fixture.getRoom(2)
                        .getEvent(fixture.getRoom(2).findPosition(eventId))
                        .isAccepted())
                .isTrue();
    }

    @Test
    void revocationReachesServerThatWasDownAndExcludesKeyUntilItIsReplaced() {
        Fixture fixture = Fixture.createFixture(4);
        fixture.getServer(2).kill();
        revokeKey(fixture, 0, 3);
        fixture.simulation().runFor(5000);
        fixture.getServer(2).start();
        fixture.simulation().runFor(5000);
        fixture.restartServer(1, _ -> {});

        EventId outbound = fixture.sendMessage(3);
        EventId inbound = fixture.sendMessage(2);
        fixture.simulation().runFor(120_000);
        fixture.awaitConvergence(0, 1, 2);
        assertThat(fixture.hasEvent(0, outbound)).isFalse();
        assertThat(fixture.hasEvent(3, inbound)).isFalse();

        fixture.restartServer(3, SimulatedServer::replaceKey);
        fixture.awaitConvergence(0, 1, 2, 3);
        assertThat(fixture.listEventIds(1)).contains(outbound, inbound);
    }

    private static void revokeKey(Fixture fixture, int serverIndex, int revokedIndex) {
        Revocation revocation = Identities.AUTHORITY.revokeKey(
                fixture.getServer(revokedIndex).getIdentity().certificate().key());
        SimulatedServer server = fixture.getServer(serverIndex);
        server.getProcess().runTask(() -> server.getNode().addRevocation(revocation));
    }

    private static int countBranches(Fixture fixture, int serverIndex, int originIndex) {
        ServerKey key =
                fixture.getServer(originIndex).getIdentity().certificate().key();
        return requireNonNull(fixture.getRoom(serverIndex).getChains().findOrigin(key))
                .getBranches()
                .size();
    }
}
