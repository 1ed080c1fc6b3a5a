package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 0 loses its disk after a rebuild has reissued a message. Server 1, the room's other member, is down. Server 2 is a replica. */
class ReissuedEventRecoveryTest {
    private static final int SEGMENT_LENGTH = 256;
    private static final String TYPE = "org.example.text";

    private final Simulation simulation = new Simulation(1, 3);
    private final SimulatedServer server = simulation.getServer(0);
    private final Fixture fixture;
    private final EventId originalId;
    private final SimulatedServer.Snapshot intactBackup;
    private final SimulatedServer.Snapshot rebuiltBackup;

    ReissuedEventRecoveryTest() {
        simulation.enableServerLogs();
        fixture = Fixture.createFixture(simulation, 2);
        simulation.disableEventChecks();
        new LogOwner(simulation, server).putRows(0, 1, "account");
        fixture.sendMessages(0, SEGMENT_LENGTH - fixture.getRoom(0).getLength());
        fixture.sendMessages(0, SEGMENT_LENGTH);
        SimulatedUser sender = fixture.getUser(0);
        originalId = simulation.awaitResult(
                sender.sendEvents(fixture.roomId(), List.of(sender.createBody(TYPE, null, "{\"body\":\"text\"}"))));
        fixture.listEventIds(0).forEach(simulation.checker.erasures::exemptEvent);
        fixture.awaitEvent(1, originalId);
        simulation.runFor(10_000);
        intactBackup = server.takeSnapshot();

        fixture.getServer(1).kill();
        server.getProcess()
                .disk
                .delete(Table.SEGMENTS.createKey(fixture.getRoom(0).getNumber(), SEGMENT_LENGTH));
        simulation.awaitResult(sender.createRoom("invite"));
        fixture.restartServer(0, SalvageTest::rebuildStore);
        simulation.runFor(30_000);
        rebuiltBackup = server.takeSnapshot();
        acceptLoss();
        assertThat(DamageReport.countReports(server.getProcess().disk, DamageReport.Outcome.LOST))
                .isOne();
    }

    @Test
    void restoreOfTheWaitingEventsOntoANewDiskReissuesNone() {
        fixture.restartServer(0, stopped -> stopped.restoreBackup(rebuiltBackup));
        simulation.runFor(30_000);
        acceptLoss();

        assertThat(listShownIds(0)).hasSize(1).doesNotContain(originalId);
    }

    @Test
    void originalThatABackupReturnsToANewDiskIsErased() {
        fixture.restartServer(0, stopped -> stopped.restoreBackup(intactBackup));
        simulation.runFor(60_000);

        assertThat(listShownIds(0)).hasSize(1).doesNotContain(originalId);
    }

    @Test
    void originalThatAMemberReturnsAfterAWipeIsErased() {
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        fixture.getServer(1).start();
        simulation.runFor(120_000);

        assertThat(listShownIds(0)).hasSize(1).doesNotContain(originalId).isEqualTo(listShownIds(1));
    }

    @Test
    void originalStaysIfOnlyTheRowOfItsCopyReturns() {
        server.getProcess().runTask(() -> {
            var store = server.getNode().getReplicatedStore();
            store.listKeys(Table.ROOM_CHUNKS.createKey()).forEach(store::delete);
        });
        simulation.runFor(10_000);

        fixture.restartServer(0, stopped -> stopped.restoreBackup(intactBackup));
        simulation.runFor(60_000);

        assertThat(listShownIds(0)).containsExactly(originalId);
    }

    @Test
    void originalIsErasedAtTheStartIfItsCopyIsSalvaged() {
        KeyValueStore disk = server.getProcess().disk;
        List<byte[]> keys = disk.listKeys(Table.REISSUED_EVENTS.createKey());
        List<byte[]> values = keys.stream().map(disk::get).toList();
        SimulatedServer.Snapshot replaced = server.takeSnapshot();
        fixture.splitNetwork(0);
        fixture.restartServer(0, stopped -> stopped.restoreBackup(intactBackup));
        server.getProcess()
                .runTask(() -> IntStream.range(0, keys.size())
                        .forEach(index ->
                                server.getNode().getReplicatedStore().put(keys.get(index), values.get(index))));
        server.getProcess().runAfterSync(() -> {});
        simulation.runFor(5000);
        assertThat(listShownIds(0)).containsExactly(originalId);

        fixture.restartServer(0, stopped -> stopped.salvageEvents(replaced));

        assertThat(fixture.isErased(0, originalId)).isTrue();
    }

    /** The redaction stands for one that a backup returns from a second gap. */
    @Test
    @ExpectedToFail(value = "a redaction of an original does not reach its copy", withExceptions = AssertionError.class)
    void redactionOfAnOriginalRemovesItsCopy() {
        fixture.splitNetwork(0);
        fixture.restartServer(0, stopped -> stopped.restoreBackup(intactBackup));
        simulation.runFor(30_000);
        fixture.redactEvent(0, originalId);

        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);

        assertThat(listShownIds(0)).isEmpty();
    }

    /** Server 1 loses its disk first, so it holds only the copy. Server 2 answers late. */
    @Test
    @ExpectedToFail(
            value = "a peer fetches the original before the row of its copy returns",
            withExceptions = AssertionError.class)
    void restoreOntoANewDiskSendsNoOriginalOfARedactedCopy() {
        fixture.getServer(1).wipeDisk();
        fixture.getServer(1).start();
        simulation.runFor(120_000);
        assertThat(fixture.hasEvent(1, originalId)).isFalse();
        fixture.redactEvent(0, listShownIds(1).getFirst());
        simulation.runFor(60_000);
        assertThat(listShownIds(1)).isEmpty();
        List<String> receivedContents = new ArrayList<>();
        fixture.getServer(1)
                .getNode()
                .getRooms()
                .addTypeListener(
                        TYPE,
                        (_, event) ->
                                receivedContents.add(new String(event.getBody().content(), UTF_8)));

        fixture.getServer(2).kill();
        fixture.restartServer(0, stopped -> stopped.restoreBackup(intactBackup));
        simulation.runFor(30_000);
        fixture.getServer(2).start();
        simulation.runFor(120_000);

        assertThat(receivedContents)
                .as("the contents that server 1 received")
                .noneMatch(content -> content.contains("text"));
    }

    private void acceptLoss() {
        server.getProcess().runTask(server.getNode().getRecovery()::acceptLoss);
        simulation.runFor(60_000);
    }

    private List<EventId> listShownIds(int serverIndex) {
        Room room = fixture.getRoom(serverIndex);
        return IntStream.range(0, room.getLength())
                .mapToObj(room::getEvent)
                .filter(event -> event.getType().equals(TYPE)
                        && new String(event.getBody().content(), UTF_8).contains("text"))
                .map(event -> event.getId())
                .toList();
    }
}
