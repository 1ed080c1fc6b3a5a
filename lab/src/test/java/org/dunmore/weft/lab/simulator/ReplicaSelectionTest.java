package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which servers hold the server logs. */
class ReplicaSelectionTest {
    /** Until then, a transfer of the directory brings only its first two records, as one over a full link does. */
    private long directoryDelayEndMillis;

    @Test
    void logsOfServersThatStartTogetherDoNotCrowdTheSeeds() {
        Simulation simulation = createSites(4, 10, 4_000_000);
        delayDirectory(simulation);
        for (SimulatedServer server : simulation.getServers()) {
            server.start();
            new LogOwner(simulation, server).putRows(0, 1, "written at the first start");
            simulation.runFor(200);
        }

        simulation.runFor(120_000);

        for (SimulatedServer server : simulation.getServers()) {
            assertThat(server.getNode().getLogHost().getBytesByOwner()).hasSizeLessThanOrEqualTo(12);
            assertThat(new LogOwner(simulation, server).listHolders())
                    .hasSize(3)
                    .anyMatch(holder -> holder.getIndex() / 10 != server.getIndex() / 10);
        }
    }

    @Test
    void soleReplicaWithoutSpaceForChunksStillGetsRows() {
        Simulation simulation = createSites(1, 2, 4_000_000);
        simulation.startServers();
        LogOwner owner = new LogOwner(simulation, simulation.getServer(0));
        SimulatedServer replica = simulation.getServer(1);
        replica.getNode().getLogHost().setSpareBytes(() -> 200_000);
        owner.server()
                .getProcess()
                .runTask(() -> owner.server()
                        .getNode()
                        .getReplicatedStore()
                        .put(Table.UPLOAD_CHUNKS.createKey(1, 0), new byte[60_000]));
        simulation.runFor(10_000);

        owner.putRows(0, 1, "x".repeat(10_000));
        simulation.runFor(2000);

        assertThat(owner.getLog().getStatus().uncopiedCounts()).containsOnlyKeys(Table.UPLOAD_CHUNKS);
        replica.getNode().getLogHost().setSpareBytes(() -> 1_000_000);
        owner.awaitReplication(70_000);
    }

    /** The directory takes longer than the first answers. */
    @Test
    void wipedSiteRegainsEveryAccountBeforeItAcceptsPasswords() {
        Simulation simulation = createSites(4, 10, 1_000_000);
        List<LogOwner> owners = writeRows(simulation, simulation.getServers().subList(30, 40));
        SimulatedServer absentServer = stopNonReplica(simulation.getServers().subList(3, 30));

        delayDirectory(simulation);
        wipeServers(owners);

        for (int second = 0; second < 120; second++) {
            simulation.runFor(1000);
            assertThat(owners)
                    .allMatch(owner -> owner.getLog().mayLackAccountRows()
                            || !owner.readRows().isEmpty());
        }
        assertThat(owners).noneMatch(owner -> owner.readRows().isEmpty());
        assertThat(owners).allMatch(owner -> owner.getLog().mayRowsReturn());
        absentServer.start();
        simulation.runUntil(
                () -> owners.stream().noneMatch(owner -> owner.getLog().mayLackRows()),
                120_000,
                () -> "mayLackRows is true although every server runs");
    }

    @Test
    @ExpectedToFail(
            value = "the absent server may be the substitute of the replica that has answered",
            withExceptions = AssertionError.class)
    void absentServerThatIsNoReplicaDelaysNoRequestOfAWipedSite() {
        Simulation simulation = createSites(2, 4, 1_000_000);
        List<LogOwner> owners = writeRows(simulation, simulation.getServers().subList(4, 8));
        stopNonReplica(simulation.getServers().subList(0, 4));

        wipeServers(owners);
        simulation.runFor(120_000);

        assertThat(owners).noneMatch(owner -> owner.getLog().mayLackRows());
    }

    @Test
    void passwordsReturnBeforeRooms() {
        Simulation simulation = createSites(2, 3, 256_000);
        List<LogOwner> owners = writeRows(simulation, simulation.getServers().subList(3, 6));
        LogOwner owner = owners.getFirst();
        RoomId roomId = simulation.awaitResult(simulation.getUser(3).createRoom("invite"));
        EventId lastId = simulation.awaitResult(simulation.getUser(3).sendMessages(roomId, 10_000, 200));
        owner.awaitReplication(600_000);

        wipeServers(owners);

        simulation.runUntil(() -> !owner.getLog().mayLackAccountRows(), 15_000, () -> "passwords still wait");
        assertThat(owner.readRows()).isNotEmpty();
        assertThat(owner.server().hasEvent(roomId, lastId)).isFalse();
        simulation.runUntil(() -> owner.server().hasEvent(roomId, lastId), 300_000, () -> "the room is lost");
    }

    @Test
    void meteredSiteSendsItsRowsButNoRoomsToAnotherSite() {
        Simulation simulation = createSites(2, 3, 256_000);
        List<SimulatedServer> site = simulation.getServers().subList(3, 6);
        site.forEach(server -> server.setMetered(true));
        List<LogOwner> owners = writeRows(simulation, site);
        RoomId roomId = simulation.awaitResult(simulation.getUser(3).createRoom("invite"));
        simulation.awaitResult(simulation.getUser(3).sendMessages(roomId, 1000, 200));
        LogOwner owner = owners.getFirst();
        owner.awaitReplication(130_000);
        assertThat(owner.listHolders())
                .hasSize(3)
                .allMatch(holder -> site.contains(holder) == owner.getHostedBytes(holder) > 10_000);

        wipeServers(owners);

        simulation.runUntil(
                () -> owners.stream().noneMatch(wiped -> wiped.readRows().isEmpty()), 60_000, () -> "a row is lost");
    }

    @Test
    void meteredServerSendsRoomsToAnotherSiteWhileItsSiteReplicaIsDown() {
        Simulation simulation = createSites(2, 2, 256_000);
        List<SimulatedServer> site = simulation.getServers().subList(2, 4);
        site.forEach(server -> server.setMetered(true));
        LogOwner owner = writeRows(simulation, site).getFirst();
        RoomId roomId = simulation.awaitResult(simulation.getUser(2).createRoom("invite"));
        owner.awaitReplication(130_000);
        site.getLast().cutPower();

        EventId lastId = simulation.awaitResult(simulation.getUser(2).sendMessages(roomId, 10, 200));
        simulation.runFor(90_000);
        wipeServers(List.of(owner));
        site.getLast().start();

        simulation.runUntil(() -> owner.server().hasEvent(roomId, lastId), 60_000, () -> "the messages are lost");
    }

    @Test
    void wipedSiteAcceptsNoPasswordFromAReplacedReplica() {
        Simulation simulation = createSites(2, 3, 1_000_000);
        List<LogOwner> owners = writeRows(simulation, simulation.getServers().subList(3, 6));
        LogOwner owner = owners.getFirst();
        SimulatedServer replacedReplica = owner.listHolders().getFirst();
        replacedReplica.cutPower();
        owner.putRows(0, 1, "deactivated");
        simulation.runFor(660_000);
        owner.awaitReplication(60_000);
        SimulatedServer substitute = owner.listHolders().getFirst();
        substitute.cutPower();

        wipeServers(owners);
        replacedReplica.start();
        simulation.runUntil(() -> !owner.readRows().isEmpty(), 60_000, () -> "no row has returned");
        simulation.runFor(60_000);

        assertThat(owner.getLog().mayLackAccountRows())
                .as("mayLackAccountRows with the rows %s", owner.readRows())
                .isTrue();
        assertThat(owner.getLog().mayLackRows()).isTrue();
        substitute.start();
        simulation.runUntil(() -> !owner.getLog().mayLackAccountRows(), 120_000, () -> "passwords still wait");
        assertThat(owner.readRows()).containsEntry(0, "deactivated");
    }

    /** Stops and returns the last of {@code servers} that stores no log. */
    private static SimulatedServer stopNonReplica(List<SimulatedServer> servers) {
        SimulatedServer nonReplica = servers.reversed().stream()
                .filter(server ->
                        server.getNode().getLogHost().getBytesByOwner().isEmpty())
                .findFirst()
                .orElseThrow();
        nonReplica.cutPower();
        return nonReplica;
    }

    private void delayDirectory(Simulation simulation) {
        directoryDelayEndMillis = simulation.getNowMillis() + 15_000;
    }

    /** Starts all servers, and replicates one row of each of {@code servers}. */
    private static List<LogOwner> writeRows(Simulation simulation, List<SimulatedServer> servers) {
        simulation.startServers();
        simulation.runFor(60_000);
        List<LogOwner> owners =
                servers.stream().map(server -> new LogOwner(simulation, server)).toList();
        owners.forEach(owner -> owner.putRows(0, 1, "account"));
        owners.forEach(owner -> owner.awaitReplication(130_000));
        simulation.runFor(70_000);
        return owners;
    }

    private static void wipeServers(List<LogOwner> owners) {
        for (LogOwner owner : owners) {
            owner.server().kill();
            owner.server().emptyDirectory();
        }
        owners.forEach(owner -> owner.server().start());
    }

    /** Returns servers that have not started, at sites with a link between each two. */
    private Simulation createSites(int siteCount, int siteSize, int bitsPerSecond) {
        Simulation simulation = new Simulation(1, siteCount * siteSize);
        List<SimulatedServer> servers = simulation.getServers();
        servers.forEach(server -> server.setSite("site-" + server.getIndex() / siteSize));
        for (int first = 0; first < servers.size(); first += siteSize) {
            for (int second = 0; second < first; second += siteSize) {
                simulation
                        .getNetwork()
                        .addLink(
                                servers.subList(first, first + siteSize),
                                servers.subList(second, second + siteSize),
                                bitsPerSecond,
                                100,
                                0);
            }
        }
        servers.forEach(server -> Fixture.rewriteMessages(
                server,
                message -> message instanceof Message.DirectoryRecords(List<byte[]> records)
                                && simulation.getNowMillis() < directoryDelayEndMillis
                        ? new Message.DirectoryRecords(records.stream().limit(2).toList())
                        : message));
        simulation.enableServerLogs();
        return simulation;
    }
}
