package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.serverlog.ServerLogStatus;
import org.dunmore.weft.federation.serverlog.UploadBudget;
import org.dunmore.weft.federation.wire.LogMessage;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class ServerLogTest {
    private final Simulation simulation = new Simulation(1, 7);
    private final SimulatedServer server = simulation.getServer(6);
    private final List<SimulatedServer> others = simulation.getServers().subList(0, 6);
    private final LogOwner owner = new LogOwner(simulation, server);

    @Test
    void wipedServerAnswersOnlyWithItsRowsAndUnsharedRooms() {
        startServers();
        RoomId roomId = createRoom(1000);
        owner.putRows(0, 5000, "value");
        owner.deleteRow(7);
        owner.awaitReplication(20_000);
        Map<Integer, String> rows = owner.readRows();
        Map<RoomId, List<EventId>> tips = owner.readRoomTips();
        assertThat(owner.listHolders()).hasSize(3);
        owner.listHolders().stream().limit(2).toList().forEach(SimulatedServer::cutPower);

        owner.restartServer(SimulatedServer::wipeDisk);

        assertThat(owner.readRows()).isEqualTo(rows);
        assertThat(owner.readRoomTips()).isEqualTo(tips).containsKey(roomId);
        assertThat(owner.getLog().getStatus().awaitedServerNames()).hasSize(2);
        others.stream().filter(other -> !other.isRunning()).forEach(SimulatedServer::start);
        simulation.runUntil(() -> !owner.getLog().mayLackRows(), 60_000, () -> "the log is still incomplete");
    }

    @Test
    void restoreInASplitKeepsTheWritesOfBothForks() {
        startServers();
        RoomId roomId = createRoom(10);
        owner.putRows(0, 4, "backup");
        owner.awaitReplication(5000);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        owner.putRows(0, 2, "lost");
        owner.deleteRow(3);
        EventId lostId = sendMessage(roomId);
        owner.awaitReplication(5000);
        simulation.getNetwork().isolateServer(server);
        owner.restartServer(_ -> server.restoreBackup(backup));
        owner.putRows(1, 3, "split");
        EventId splitId = sendMessage(roomId);
        simulation.runFor(30_000);
        assertThat(owner.getLog().mayLackRows()).isTrue();
        assertThat(owner.getLog().getStatus().uncopiedCounts())
                .containsEntry(Table.ACCOUNT_DATA, 2)
                .containsKey(Table.ROOM_CHUNKS);

        simulation.getNetwork().healNetwork();
        owner.awaitReplication(60_000);
        owner.restartServer(SimulatedServer::wipeDisk);

        assertThat(owner.readRows()).isEqualTo(Map.of(0, "lost", 1, "split", 2, "split"));
        assertThat(List.of(lostId, splitId)).allMatch(eventId -> server.hasEvent(roomId, eventId));
    }

    @Test
    void newKeyOnAnEmptyDiskNeedsTheRecoveryKey() {
        startServers();
        createRoom(10);
        owner.awaitReplication(5000);
        Map<RoomId, List<EventId>> tips = owner.readRoomTips();
        owner.restartServer(_ -> {
            server.wipeDisk();
            server.replaceKey();
        });
        owner.putRows(1, 2, "before the recovery");
        simulation.runFor(120_000);
        assertThat(owner.readRows()).containsOnlyKeys(1);
        assertThat(owner.getLog().getStatus().lockedGenerations()).containsExactly(1);
        assertThat(owner.getLog().mayLackRows()).isTrue();

        owner.unlockLog();
        simulation.runFor(10_000);
        owner.restartServer(SimulatedServer::wipeDisk);

        assertThat(owner.readRows()).containsOnlyKeys(0, 1);
        assertThat(owner.readRoomTips()).isEqualTo(tips);
        assertThat(owner.getLog().getStatus().lockedGenerations()).isEmpty();
    }

    /** The invite is in an earlier chunk than its decline, so the room has it as pending during the import. */
    @Test
    void declineIsNotPublishedAgainWhileItsRoomReturns() {
        simulation.getNetwork().addLink(List.of(server), others, 1_000_000, 100, 0);
        startServers();
        RoomId roomId = createRoom(1);
        SimulatedUser invitee = simulation.getUser(0);
        simulation.awaitResult(simulation.getUser(6).setMembership(roomId, invitee, "invite"));
        simulation.awaitResult(simulation.getUser(6).sendMessages(roomId, 100, 20_000));
        simulation.runFor(10_000);
        invitee.declineInvite(roomId);
        simulation.runFor(30_000);
        owner.awaitReplication(300_000);
        Map<RoomId, List<EventId>> tips = owner.readRoomTips();
        owner.restartServer(_ -> {
            server.wipeDisk();
            server.replaceKey();
        });
        simulation.runFor(120_000);

        owner.unlockLog();
        simulation.runFor(300_000);

        assertThat(owner.readRoomTips()).isEqualTo(tips);
    }

    @Test
    void unlockedLogCountsAsMissingUntilItsRecordsReturn() {
        startServers();
        owner.awaitReplication(5000);
        owner.restartServer(_ -> {
            server.wipeDisk();
            server.replaceKey();
        });
        simulation.runFor(120_000);
        simulation.getNetwork().isolateServer(server);

        owner.unlockLog();
        simulation.runFor(120_000);

        assertThat(owner.readRows()).isEmpty();
        assertThat(owner.getLog().mayLackRows()).isTrue();
        assertThat(owner.getLog().hasUnreturnedRecords()).isTrue();
        simulation.getNetwork().healNetwork();
        simulation.runUntil(() -> !owner.getLog().mayLackRows(), 60_000, () -> "the log has not returned");
        assertThat(owner.readRows()).containsOnlyKeys(0);
    }

    /** A split can begin at any moment, so no moment before the first returned record may rule out a loss. */
    @Test
    void listedLogCountsAsMissingUntilItsRecordsReturn() {
        simulation.getNetwork().addLink(List.of(server), others, 256_000, 2000, 0);
        startServers();
        server.kill();
        server.wipeDisk();
        server.start();

        simulation.runUntil(() -> !owner.getLog().mayLackRows(), 60_000, () -> "the log has not returned");

        assertThat(owner.readRows()).containsOnlyKeys(0);
    }

    @Test
    void newKeyOnAnIntactDiskReplacesTheLog() {
        startServers();
        owner.putRows(0, 3000, "value");
        owner.awaitReplication(10_000);

        owner.restartServer(SimulatedServer::replaceKey);
        simulation.runFor(20_000);

        ServerLogStatus status = owner.getLog().getStatus();
        assertThat(status.lockedGenerations()).isEmpty();
        assertThat(status.getUncopiedCount()).isZero();
        assertThat(owner.listHolders()).hasSize(3);
        // The replicas keep the old log until they have confirmed the new one after its last merge.
        simulation.runFor(110_000);
        assertThat(owner.listHolders())
                .hasSize(3)
                .allMatch(holder -> owner.getHostedBytes(holder) <= status.byteCount());
    }

    @Test
    void wipedReplicasAreFilledAgainWhileTheLogIsIdle() {
        startServers();
        List<SimulatedServer> holders = owner.listHolders();
        simulation.runFor(300_000);
        for (SimulatedServer holder : holders) {
            new LogOwner(simulation, holder).restartServer(SimulatedServer::wipeDisk);
            simulation.runFor(20_000);
        }

        assertThat(owner.listHolders()).isEqualTo(holders);
    }

    @Test
    void deadReplicasAreReplacedAndDropTheLogAtTheirReturn() {
        simulation.getServers().forEach(other -> other.setSite("camp"));
        startServers();
        List<SimulatedServer> holders = owner.listHolders();
        holders.forEach(SimulatedServer::cutPower);
        owner.putRows(1, 2, "value");

        owner.awaitReplication(60_000);
        holders.forEach(SimulatedServer::start);
        holders.forEach(holder -> simulation.createRoom(List.of(server, holder)));
        simulation.runFor(70_000);

        assertThat(owner.listHolders()).hasSize(3).doesNotContainAnyElementsOf(holders);
    }

    @ParameterizedTest
    @ValueSource(strings = {"forges", "withholds", "stalls", "claimsEquality"})
    void oneHonestReplicaSuffices(String behavior) {
        Set<SimulatedServer> hostileServers = new HashSet<>();
        others.forEach(other -> Fixture.rewriteMessages(
                other,
                message -> hostileServers.contains(other) && message instanceof Message.ServerLog(LogMessage body)
                        ? rewriteResponse(behavior, body)
                        : message));
        startServers();
        owner.putRows(0, 300, "value");
        owner.awaitReplication(5000);
        hostileServers.addAll(owner.listHolders().subList(0, 2));

        long waitMillis = owner.restartServer(SimulatedServer::wipeDisk);

        assertThat(owner.readRows()).hasSize(300);
        assertThat(waitMillis).isLessThan(10_000);
    }

    @Test
    void idleLogSendsNothing() {
        List<Message> messages = new ArrayList<>();
        Fixture.rewriteMessages(server, message -> {
            messages.add(message);
            return message;
        });
        startServers();
        simulation.runFor(10_000);
        messages.clear();

        simulation.runFor(3_600_000);

        assertThat(messages).isNotEmpty().noneMatch(Message.ServerLog.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneReplicaIsAtAnotherSite(boolean metered) {
        simulation.getServers().forEach(other -> other.setSite(other.getIndex() < 3 ? "hub" : "camp"));
        server.setMetered(metered);

        startServers();

        assertThat(owner.listHolders())
                .hasSize(3)
                .filteredOn(holder -> holder.getIndex() < 3)
                .hasSize(1);
    }

    @Test
    void healOfALongSplitSendsOnlyTheChanges() {
        simulation.getServers().forEach(other -> other.setSite(other.getIndex() < 4 ? "hub" : "camp"));
        List<LogMessage.Update> updates = recordUpdates();
        startServers();
        owner.putRows(0, 1000, "value");
        owner.awaitReplication(20_000);
        simulation.getNetwork().cutGroups(simulation.selectServers(0, 1, 2, 3), simulation.selectServers(4, 5, 6));
        owner.putRows(0, 1, "split");
        simulation.runFor(2_000_000);
        updates.clear();

        simulation.getNetwork().healNetwork();
        owner.awaitReplication(400_000);

        assertThat(updates).hasSize(1);
    }

    @Test
    void deadReplicaAtAnotherSiteIsReplaced() {
        simulation.getServers().forEach(other -> other.setSite(other.equals(server) ? "camp" : "hub"));
        startServers();
        owner.listHolders().forEach(SimulatedServer::cutPower);
        owner.putRows(1, 2, "value");

        simulation.runUntil(() -> owner.getLog().getStatus().getUncopiedCount() == 0, 120_000, () -> "no substitute");
    }

    @Test
    void deferrableWritesOfOneRowShareARecordBetweenSites() {
        simulation.getServers().forEach(other -> other.setSite(other.equals(server) ? "camp" : "hub"));
        List<LogMessage.Update> updates = recordUpdates();
        startServers();
        simulation.runFor(10_000);
        updates.clear();

        for (int step = 0; step < 100; step++) {
            String value = "marker " + step;
            server.getNode().getReplicatedStore().runDeferrableWrites(() -> owner.putRows(0, 1, value));
            simulation.runFor(5000);
        }
        simulation.runFor(120_000);

        assertThat(updates).hasSameSizeAs(owner.listHolders());
        owner.restartServer(SimulatedServer::wipeDisk);
        assertThat(owner.readRows()).isEqualTo(Map.of(0, "marker 99"));
    }

    @Test
    void newKeyOnAVolumeSnapshotKeepsThePreviousLog() {
        assertSnapshotWithANewKeyRecovers(true);
    }

    @Test
    @ExpectedToFail(
            value = "the later records could be those of a thief of the replaced key",
            withExceptions = AssertionError.class)
    void newKeyOnASnapshotWithoutASignOfTheRollbackKeepsThePreviousLog() {
        assertSnapshotWithANewKeyRecovers(false);
    }

    private void assertSnapshotWithANewKeyRecovers(boolean losesSharedEvent) {
        startServers();
        RoomId roomId = simulation.createRoom(List.of(server, others.getFirst()));
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        if (losesSharedEvent) {
            sendMessage(roomId);
        }
        owner.putRows(0, 1, "lost");
        simulation.runFor(5000);

        owner.restartServer(_ -> {
            server.restoreDisk(snapshot);
            server.replaceKey();
        });
        simulation.runFor(130_000);
        owner.unlockLog();
        simulation.runFor(5000);

        assertThat(owner.readRows()).isEqualTo(Map.of(0, "lost"));
    }

    @Test
    void soleServerOfAnotherSiteHoldsEveryLog() {
        Simulation large = new Simulation(1, 36);
        large.getServers().forEach(other -> other.setSite(other.getIndex() == 0 ? "hub" : "camp"));
        large.enableServerLogs();
        large.startServers();
        large.runFor(10_000);

        large.getServers().forEach(other -> new LogOwner(large, other).putRows(0, 1, "value"));
        large.runFor(60_000);

        assertThat(large.getServer(0).getNode().getLogHost().getBytesByOwner()).hasSize(35);
        assertThat(large.getServers())
                .allMatch(other -> new LogOwner(large, other).listHolders().size() >= 2);
    }

    /** Events may fill 7/8 of the 256 MiB that every replica grants. */
    @Test
    void logAtItsLimitForEventsStillTakesRows() {
        simulation.enableServerLogs();
        server.start();
        int rowCount = 1800;
        owner.putRows(0, rowCount, "x".repeat((223 << 20) / rowCount));
        RoomId roomId = createRoom(1);
        simulation.runFor(2000);
        assertThat(owner.getLog().getStatus().unarchivedRoomCount()).isZero();

        owner.putRows(rowCount, rowCount + 16, "x".repeat(64 << 10));
        long recordCount = owner.getLog().getStatus().recordCount();
        sendMessage(roomId);
        owner.putRows(rowCount + 16, rowCount + 17, "value");
        simulation.runFor(2000);
        assertThat(owner.getLog().getStatus().unarchivedRoomCount()).isOne();
        assertThat(owner.getLog().getStatus().recordCount()).isEqualTo(recordCount + 1);

        owner.putRows(0, 32, "short");
        sendMessage(roomId);
        simulation.runFor(2000);
        assertThat(owner.getLog().getStatus().unarchivedRoomCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, 127, true, false", "true, 159, false, false", "true, 161, false, true", "false, 161, true, false"
    })
    void uploadsYieldToRowsOnlyOnReplicasOfAnEarlierRelease(
            boolean isEarlierRelease, int mebibytes, boolean hasSpace, boolean requiresEviction) {
        if (isEarlierRelease) {
            others.forEach(other -> Fixture.rewriteMessages(other, ServerLogTest::removeQuota));
        }
        startServers();

        owner.putRows(0, 16 * mebibytes, "x".repeat(64 << 10));

        assertThat(owner.getLog().getUploadBudget().getFreeBytes() >= 100_000).isEqualTo(hasSpace);
        assertThat(owner.getLog().getUploadBudget().requiresEviction()).isEqualTo(requiresEviction);
    }

    @Test
    void replicaWithoutSpaceGetsRowsButNoUploadsUntilItHasSpace() {
        startServers();
        SimulatedServer small = owner.listHolders().getFirst();
        small.getNode().getLogHost().setPoolSize(() -> 0);
        owner.putRows(1, 2, "announces the quota");
        owner.awaitReplication(10_000);

        server.getProcess()
                .runTask(() -> server.getNode()
                        .getReplicatedStore()
                        .put(Table.UPLOAD_CHUNKS.createKey(1, 0), new byte[100_000]));
        owner.putRows(2, 3, "x".repeat(10_000));
        owner.awaitReplication(10_000);

        assertThat(owner.getHostedBytes(small)).isBetween(10_000L, 20_000L);
        assertThat(owner.listHolders())
                .filteredOn(holder -> owner.getHostedBytes(holder) > 110_000)
                .hasSize(2);
        assertThat(owner.getLog().getUploadBudget().requiresEviction()).isFalse();
        small.getNode().getLogHost().setPoolSize(() -> 1 << 20);
        owner.putRows(1, 2, "announces the new quota");
        simulation.runUntil(() -> owner.getHostedBytes(small) > 110_000, 10_000, () -> "the upload was not sent");
    }

    @Test
    void rowsDoNotWaitForReturningUploads() {
        startServers();
        putUploadChunks(400);
        owner.awaitReplication(60_000);
        simulation.getNetwork().addLink(List.of(server), others, 256_000, 600, 0);
        owner.restartServer(SimulatedServer::wipeDisk);
        simulation.runFor(20_000);

        owner.putRows(1, 2, "written during the return");
        simulation.runFor(15_000);

        assertThat(owner.getLog().getUploadBudget().areUploadsReturning()).isTrue();
        assertThat(owner.getLog().getStatus().uncopiedCounts()).doesNotContainKey(Table.ACCOUNT_DATA);
    }

    @Test
    void erasedUploadLeavesAnOutdatedReplicaWithoutBeingFetched() {
        startServers();
        putUploadChunks(400);
        owner.awaitReplication(60_000);
        SimulatedServer outdated = owner.listHolders().getFirst();
        outdated.kill();
        ReplicatedStore store = server.getNode().getReplicatedStore();
        server.getProcess()
                .runTask(() -> store.listKeys(Table.UPLOAD_CHUNKS.createKey()).forEach(store::delete));
        List<byte[]> fetchedKeys = new ArrayList<>();
        store.addListener(Table.UPLOAD_CHUNKS, key -> {
            fetchedKeys.add(key);
            store.delete(key);
        });

        outdated.start();
        simulation.runUntil(() -> owner.getHostedBytes(outdated) < 10_000, 120_000, () -> "the upload has stayed");

        assertThat(fetchedKeys).hasSizeBetween(1, 16);
    }

    @Test
    void uploadsStayInTheLogWhileNoReplicaHasAnswered() {
        startServers();
        server.getProcess()
                .runTask(() ->
                        server.getNode().getReplicatedStore().put(Table.UPLOAD_CHUNKS.createKey(1, 0), new byte[1000]));
        owner.awaitReplication(10_000);
        others.forEach(SimulatedServer::kill);

        owner.restartServer(_ -> {});
        simulation.runFor(60_000);

        assertThat(owner.getLog().getUploadBudget().requiresEviction()).isFalse();
    }

    @Test
    void uploadsOverAThinLinkKeepOneWindowAndLeaveRoomForMessages() {
        simulation.getNetwork().addLink(List.of(server), others, 256_000, 600, 0);
        startServers();
        SimulatedServer member = owner.listHolders().getFirst();
        RoomId roomId = simulation.createRoom(List.of(server, member));
        UploadBudget budget = owner.getLog().getUploadBudget();
        int[] chunkCount = {0};
        for (int step = 0; step < 40; step++) {
            server.getProcess().runTask(() -> {
                while (budget.mayAppend()) {
                    server.getNode()
                            .getReplicatedStore()
                            .put(Table.UPLOAD_CHUNKS.createKey(chunkCount[0]++), new byte[16 << 10]);
                    budget.recordAppend(16 << 10);
                }
            });
            simulation.runFor(2000);
            EventId eventId = sendMessage(roomId);
            simulation.runUntil(() -> member.hasEvent(roomId, eventId), 2500, () -> "the message waits behind uploads");
            assertThat(owner.getLog().getStatus().uncopiedCounts().getOrDefault(Table.UPLOAD_CHUNKS, 0))
                    .isLessThanOrEqualTo(16);
        }

        // A window of 16 chunks takes 8 s of the link for each replica.
        assertThat(chunkCount[0]).isGreaterThanOrEqualTo(3 * 16);
    }

    @Test
    void uploadIsAdmittedWithinAMinuteWhileAGapArrives() {
        SimulatedServer member = others.getFirst();
        simulation.getNetwork().addLink(List.of(member), simulation.getServers().subList(1, 7), 256_000, 600, 0);
        startServers();
        RoomId roomId = simulation.createRoom(List.of(server, member));
        simulation.getNetwork().isolateServer(member);
        EventId lastId = simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 30_000, 200));
        simulation.getNetwork().healNetwork();
        simulation.runFor(30_000);

        boolean wasAdmitted = false;
        for (int second = 0; second < 60; second++) {
            simulation.runFor(1000);
            wasAdmitted |= owner.getLog().getUploadBudget().mayAppend();
        }

        if (server.hasEvent(roomId, lastId)) {
            throw new IllegalStateException("the gap arrived within 90 s");
        }
        assertThat(wasAdmitted).isTrue();
    }

    @Test
    void peersOfAnEarlierReleaseAreSkipped() {
        simulation.getServers().forEach(other -> other.setSite("camp"));
        others.subList(0, 5)
                .forEach(other -> Fixture.rewriteMessages(other, message -> switch (message) {
                    case Message.Hello hello -> new Message.Hello(List.of(MediaMessage.FEATURE), hello.siteName());
                    case Message.ServerLog _ -> new Message.Pong();
                    default -> message;
                }));

        startServers();

        assertThat(owner.listHolders()).containsExactly(others.getLast());
        assertThat(owner.getLog().getStatus().unsupportedServerNames()).hasSize(5);
    }

    @Test
    void overwrittenRowsAndSmallChunksLeaveTheReplicas() {
        startServers();
        RoomId roomId = createRoom(1);
        for (int step = 0; step < 500; step++) {
            owner.putRows(0, 1, "value " + step);
            sendMessage(roomId);
            simulation.runFor(1000);
        }
        simulation.runFor(5000);
        Map<RoomId, List<EventId>> tips = owner.readRoomTips();

        assertThat(owner.listHolders()).allMatch(holder -> owner.getHostedBytes(holder) < 40_000);
        owner.restartServer(SimulatedServer::wipeDisk);
        assertThat(owner.readRoomTips()).isEqualTo(tips);
    }

    @Test
    void erasedTextLeavesTheReplicasAndDoesNotReturn() {
        startServers();
        RoomId roomId = createRoom(1);
        SimulatedUser user = simulation.getUser(6);
        EventId eventId = simulation.awaitResult(user.sendMessages(roomId, 1, 60_000));
        owner.awaitReplication(5000);
        assertThat(owner.listHolders()).allMatch(holder -> owner.getHostedBytes(holder) > 30_000);

        simulation.awaitResult(user.sendEvents(
                roomId, List.of(user.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + eventId + "\"}"))));
        simulation.runFor(20_000);

        assertThat(owner.listHolders()).allMatch(holder -> owner.getHostedBytes(holder) < 10_000);
        owner.restartServer(SimulatedServer::wipeDisk);
        Room room = server.getRoom(roomId);
        assertThat(room.getEvent(room.findPosition(eventId)).getErasure()).isNotNull();
    }

    @Test
    void transferOverAThinLinkSurvivesResetsAndLeavesRoomForMessages() {
        simulation.getNetwork().addLink(List.of(server), others, 256_000, 600, 0);
        startServers();
        RoomId roomId =
                simulation.createRoom(List.of(server, owner.listHolders().getFirst()));
        SimulatedServer member = owner.listHolders().getFirst();
        owner.putRows(0, 5000, "x".repeat(200));
        for (int step = 0; step < 10; step++) {
            simulation.runFor(2000);
            EventId eventId = sendMessage(roomId);
            simulation.runUntil(() -> member.hasEvent(roomId, eventId), 2500, () -> "the message waits behind the log");
        }
        assertThat(owner.getLog().getStatus().getUncopiedCount()).isPositive();
        simulation.repeatAction(20_000, () -> others.forEach(server.getProcess()::resetConnections));

        owner.awaitReplication(600_000);
    }

    private void putUploadChunks(int chunkCount) {
        server.getProcess()
                .runTask(() -> IntStream.range(0, chunkCount)
                        .forEach(number -> server.getNode()
                                .getReplicatedStore()
                                .put(Table.UPLOAD_CHUNKS.createKey(1, number), new byte[16 << 10])));
    }

    private static Message removeQuota(Message message) {
        return switch (message) {
            case Message.ServerLog(LogMessage.LogList list) ->
                new Message.ServerLog(new LogMessage.LogList(list.revisions()));
            case Message.ServerLog(LogMessage.Written written) ->
                new Message.ServerLog(new LogMessage.Written(written.revision()));
            default -> message;
        };
    }

    private static Message rewriteResponse(String behavior, LogMessage response) {
        if (behavior.equals("stalls") && response instanceof LogMessage.Records) {
            return new Message.Pong();
        }
        return new Message.ServerLog(
                switch (response) {
                    case LogMessage.LogList _
                    when behavior.equals("withholds") -> new LogMessage.LogList(new TreeMap<>());
                    case LogMessage.Records records
                    when behavior.equals("forges") ->
                        new LogMessage.Records(records.revision(), List.of(new byte[200]));
                    case LogMessage.Differences differences
                    when behavior.equals("claimsEquality") ->
                        new LogMessage.Differences(differences.revision(), RecordId.END, 0, new TreeMap<>());
                    default -> response;
                });
    }

    private List<LogMessage.Update> recordUpdates() {
        List<LogMessage.Update> updates = new ArrayList<>();
        Fixture.rewriteMessages(server, message -> {
            if (message instanceof Message.ServerLog(LogMessage.Write write)) {
                updates.addAll(write.updates());
            }
            return message;
        });
        return updates;
    }

    private void startServers() {
        simulation.enableServerLogs();
        simulation.startServers();
        simulation.runFor(10_000);
        owner.putRows(0, 1, "first");
        // A metered link carries one write a minute.
        owner.awaitReplication(server.isMetered() ? 90_000 : 30_000);
    }

    private RoomId createRoom(int messageCount) {
        RoomId roomId = simulation.awaitResult(simulation.getUser(6).createRoom("invite"));
        simulation.awaitResult(simulation.getUser(6).sendMessages(roomId, messageCount, 100));
        return roomId;
    }

    private EventId sendMessage(RoomId roomId) {
        return simulation.awaitResult(simulation.getUser(6).sendMessage(roomId));
    }
}
