package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RoomView;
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
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 50)));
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
    void redactionOfAnOriginalRemovesItsCopy() {
        exemptCopyFromErasureCheck();
        fixture.splitNetwork(0);
        fixture.restartServer(0, stopped -> stopped.restoreBackup(intactBackup));
        simulation.runFor(30_000);
        fixture.redactEvent(0, originalId);

        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);

        assertThat(listShownIds(0)).isEmpty();
    }

    @Test
    void redactionOfALateMemberHidesTheCopyAtOnceAndErasesItAfterTheQuarantine() {
        exemptCopyFromErasureCheck();
        EventId copyId = listShownIds(0).getFirst();
        fixture.splitNetwork(1);
        fixture.getServer(1).start();
        simulation.runFor(30_000);
        fixture.redactEvent(1, originalId);
        int retractionCount = getView(0).getRetractions().getCount();

        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(1, copyId);
        simulation.runUntil(() -> fixture.hasEvent(0, originalId), 120_000, () -> "the original has not returned");
        simulation.runFor(1000);

        assertThat(List.of(0, 1)).noneMatch(index -> isShown(index, copyId) || fixture.isErased(index, copyId));
        assertThat(getView(0).getRetractions().getCount()).isGreaterThan(retractionCount);
        simulation.runFor(simulation.getErasureQuarantine().toMillis() + 120_000);
        assertThat(List.of(0, 1)).allMatch(index -> fixture.isErased(index, copyId));
    }

    @Test
    void departedServerHidesTheCopyOfARedactedOriginal() {
        EventId copyId = listShownIds(0).getFirst();
        joinRoomFromReplica();
        fixture.setMembership(2, 2, "leave");
        simulation.runFor(30_000);
        fixture.getServer(1).start();
        fixture.awaitEvent(1, copyId);
        simulation.runFor(1000);
        assertThat(isShown(2, copyId)).isTrue();

        fixture.redactEvent(1, originalId);
        simulation.runFor(simulation.getErasureQuarantine().toMillis() - 1000);

        assertThat(fixture.isErased(2, copyId)).isFalse();
        assertThat(isShown(2, copyId)).isFalse();
    }

    /** Release 0.4.0 stores neither the rows of a replacement nor the marker of the scan. */
    @Test
    void upgradedMemberAppliesTheReplacementsThatItHasStored() {
        EventId copyId = listShownIds(0).getFirst();
        fixture.getServer(1).start();
        simulation.runFor(60_000);
        fixture.awaitConvergence(0, 1);
        fixture.splitNetwork(1);
        KeyValueStore disk = fixture.getServer(1).getProcess().disk;
        Stream.of(Table.REDACTIONS, Table.EARLIER_REDACTIONS_QUEUED)
                .forEach(table -> disk.listKeys(table.createKey()).forEach(disk::delete));
        simulation.awaitResult(fixture.getUser(1).createRoom("invite"));
        fixture.restartServer(1, _ -> {});
        simulation.runFor(30_000);

        fixture.redactEvent(1, originalId);

        assertThat(isShown(1, copyId)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "the reaction names the original", withExceptions = AssertionError.class)
    void reactionOfALateMemberReachesTheCopy() {
        EventId copyId = listShownIds(0).getFirst();
        fixture.splitNetwork(1);
        fixture.getServer(1).start();
        simulation.runFor(30_000);
        sendChild(1, Relation.ANNOTATION);

        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);

        assertThat(listParentIds()).contains(copyId);
    }

    @Test
    void editOfAnOriginalWaitsForItsAuthorToJoinAgain() {
        EventId copyId = listShownIds(0).getFirst();
        simulation.awaitResult(fixture.getServer(0).getUser("member").joinRoom(fixture.roomId()));
        simulation.runFor(60_000);
        fixture.splitNetwork(0);
        SimulatedServer.Snapshot replaced = server.takeSnapshot();
        fixture.restartServer(0, stopped -> stopped.restoreBackup(intactBackup));
        simulation.runFor(30_000);
        EventId editId = sendChild(0, Relation.REPLACE);
        simulation.checker.erasures.exemptEvent(editId);
        fixture.setMembership(0, 0, "leave");
        fixture.restartServer(0, stopped -> stopped.salvageEvents(replaced));
        fixture.getNetwork().healNetwork();
        simulation.runFor(60_000);
        acceptLoss();
        assertThat(fixture.isErased(0, originalId)).isTrue();
        assertThat(fixture.isErased(0, editId)).isFalse();

        simulation.awaitResult(fixture.getUser(0).joinRoom(fixture.roomId()));
        fixture.restartServer(0, _ -> {});
        simulation.runFor(60_000);

        assertThat(listParentIds()).containsExactly(copyId);
    }

    /** Server 2 joins, and so holds the copy without the original. */
    @Test
    void membersShowNoOriginalWhileItsOriginIsDown() {
        EventId copyId = listShownIds(0).getFirst();
        joinRoomFromReplica();
        server.kill();
        List<Boolean> shownAtArrival = new ArrayList<>();
        fixture.getServer(2)
                .getNode()
                .getRooms()
                .addTypeListener(TYPE, (_, event) -> shownAtArrival.add(isShown(2, event.getId())));

        fixture.getServer(1).start();
        fixture.awaitEvent(1, copyId);
        fixture.awaitEvent(2, originalId);
        simulation.runFor(5000);

        assertThat(shownAtArrival).containsExactly(false);
        assertThat(List.of(1, 2)).allMatch(index -> isShown(index, copyId) && !isShown(index, originalId));
    }

    @Test
    void replacementHidesNoMessageOfAnotherServer() {
        EventId copyId = listShownIds(0).getFirst();
        joinRoomFromReplica();
        EventId redactedId = fixture.sendMessage(2);
        fixture.redactEvent(2, redactedId);

        fixture.getServer(2)
                .getProcess()
                .runTask(() -> fixture.getServer(2)
                        .getNode()
                        .getRooms()
                        .authorErasure(
                                fixture.getRoom(2),
                                Replacement.createBody(List.of(
                                        new Replacement(copyId, redactedId), new Replacement(redactedId, copyId)))));
        simulation.runFor(60_000);
        fixture.awaitConvergence(0, 2);

        assertThat(List.of(0, 2)).allMatch(index -> isShown(index, copyId));
    }

    /** Server 1 loses its disk first, so it holds only the copy. Server 2 answers late. */
    @Test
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

    /** The restart ends the event checks of server 2, which fail for events that an unchecked server has written. */
    private void joinRoomFromReplica() {
        fixture.restartServer(2, _ -> {});
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), server));
    }

    /** The checker does not know that a redaction of an original applies to its copy. */
    private void exemptCopyFromErasureCheck() {
        listShownIds(0).forEach(simulation.checker.erasures::exemptEvent);
    }

    private EventId sendChild(int serverIndex, String relationType) {
        SimulatedUser sender = fixture.getUser(serverIndex);
        String content =
                "{\"m.relates_to\":{\"rel_type\":\"%s\",\"event_id\":\"%s\"}}".formatted(relationType, originalId);
        return simulation.awaitResult(
                sender.sendEvents(fixture.roomId(), List.of(sender.createBody(TYPE, null, content))));
    }

    private List<EventId> listParentIds() {
        Room room = fixture.getRoom(0);
        return IntStream.range(0, room.getLength())
                .mapToObj(room::getEvent)
                .filter(event -> event.getType().equals(TYPE))
                .flatMap(event -> Stream.ofNullable(Relation.fromBody(event.getBody())))
                .map(Relation::parentId)
                .toList();
    }

    private RoomView getView(int serverIndex) {
        return fixture.getServer(serverIndex).getProcess().getView(fixture.getRoom(serverIndex));
    }

    private boolean isShown(int serverIndex, EventId eventId) {
        return getView(serverIndex).isShownInFull(fixture.getRoom(serverIndex).findPosition(eventId));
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
