package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.FileFault;
import org.dunmore.weft.server.storage.OverlayStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** North gives the same answers after each kind of loss as before it. Its backup precedes all of {@link PopulatedServer}. */
@Tag("slow")
class DataLossParityTest extends FederationFixture {
    /** South is stopped for a restore and a rebuild, so that nothing returns from it. */
    enum Loss {
        RESTORE,
        REBUILD,
        WIPE,
        LOST_KEY
    }

    /** The tables that are not derived, and that this test does not cover. Do not extend the last group. */
    private static final Set<Table> UNFILLED_TABLES = EnumSet.of(
            // Only earlier data formats have rows.
            Table.INBOUND_INVITES,
            Table.WITHDRAWN_INVITES,
            Table.DECLINED_INVITES,
            Table.IMPORTED_CREDENTIALS,
            Table.REQUESTED_WITHDRAWALS,
            // Only a loss writes rows.
            Table.RECOVERED_TAGS,
            Table.DEFERRED_WILDCARDS,
            Table.LOG_INBOX,
            Table.PREVIOUS_LOGS,
            Table.SALVAGED_CITATIONS,
            Table.SALVAGED_TRANSACTIONS,
            Table.SALVAGED_EXPIRIES,
            Table.SALVAGED_EVENTS,
            Table.SALVAGED_RECEIPTS,
            Table.SALVAGED_SIGNED_RECEIPTS,
            Table.DAMAGE_REPORTS,
            Table.WITHHELD_ROWS,
            Table.REISSUED_EVENTS,
            Table.RETURNED_MESSAGES,
            // Rows last only until a background task has run, or appear only then.
            Table.UNSENT_TAGS,
            Table.PROFILE_UPDATES,
            Table.UNREPORTED_MERGES,
            Table.MEDIA_DELETIONS,
            Table.KEY_CHANGES,
            Table.MAILBOX_PAYLOADS,
            Table.MAILBOX_RETAINED,
            Table.UPLOAD_HEADERS,
            Table.UPLOAD_CHUNKS,
            Table.ARRIVAL_TIMES,
            Table.RETENTION,
            Table.FIRST_DESCRIPTORS,
            Table.UNVERIFIED_ACCOUNTS,
            Table.PROVISIONAL_ACCOUNTS,
            Table.UNDO_LOG,
            // DepartedReportLossTest and ApplicationServiceTest lose these.
            Table.REPORTED_REDACTIONS,
            Table.SERVICE_MEMBER_CHANGES,
            // PopulatedServer lacks their use cases.
            Table.SERVICE_ALIAS_CHANGES,
            Table.MISSING_ROOM_VERSIONS,
            Table.HOST_ADDRESSES,
            Table.TEXT_BLOCKS,
            Table.REVOCATIONS,
            Table.BUNDLE_ROOMS,
            Table.EXPIRED_DELETIONS,
            Table.MERGED_LEVELS,
            Table.NOTICE_ROOMS,
            Table.REPORTED_CHANGES,
            Table.ROOM_TOMBSTONES,
            Table.EVICTED_CHUNKS,
            Table.HOSTED_CHUNKS,
            Table.HOSTED_CHUNK_TOTALS,
            Table.SIGNED_MASTER_KEYS,
            Table.PENDING_PUSHES,
            Table.PUSHED_INVITES,
            Table.BACKUP_KEY_OVERFLOW,
            Table.DEVICE_INBOX_OVERFLOW,
            Table.MAILBOX_PAYLOAD_OVERFLOW);

    private JsonClient bob;
    private String recoveryKey;
    private Path data;

    @BeforeEach
    void createBackup() throws Exception {
        data = directory.resolve("north/data");
        federation.stopServer("north");
        federation.editConfig(
                "north",
                "# push_gateways = [\"https://ntfy.example.org\"]",
                "push_gateways = [\""
                        + URI.create(alice.baseUrl()).resolve("/").toString().replaceFirst("/$", "") + "\"]");
        federation.startServer("north");
        recoveryKey = replaceRecoveryKey();
        bob = addSouth();
        String address = HostAndPort.format(ServerConfig.load(federation.getConfigFile("south"))
                .federation()
                .listen());
        federation.editConfig("north", "seeds = []", "seeds = [\"" + address + "\"]");
        runOn("north", "backup", directory.resolve("backup"));
    }

    @ParameterizedTest
    @EnumSource
    void answersOutlastTheLoss(Loss loss) throws Exception {
        PopulatedServer populated = populateNorth();
        boolean keepsDisk = loss == Loss.RESTORE || loss == Loss.REBUILD;
        Map<String, String> expected = populated.collectAnswers(keepsDisk);
        if (keepsDisk) {
            federation.stopServer("south");
        }
        federation.stopServer("north");
        List<String> hostedKeys = listKeys(Table.HOSTED_LOGS, Table.ARCHIVED_TAGS);

        startAfterLoss(loss);

        awaitAnswers(() -> populated.collectAnswers(keepsDisk), expected);
        if (keepsDisk) {
            federation.stopServer("north");
            assertThat(listKeys(Table.HOSTED_LOGS, Table.ARCHIVED_TAGS))
                    .isNotEmpty()
                    .isEqualTo(hostedKeys);
        }
    }

    @Test
    void fixtureFillsEachTableThatALossMustKeep() throws Exception {
        populateNorth();
        federation.stopServer("north");

        assertThat(Table.values())
                .filteredOn(table ->
                        table.getKind() != Table.Kind.DERIVED && listKeys(table).isEmpty())
                .as("fill a new table in PopulatedServer, with a request that shows its rows")
                .isSubsetOf(UNFILLED_TABLES);
    }

    @Test
    void deletionOfARoomChangesNoOtherAnswerAndLeavesOnlyTheDeclaredRows() throws Exception {
        setErasureQuarantine("north", 0);
        PopulatedServer populated = populateNorth();
        Map<String, String> expected = populated.collectAnswers(true);
        String deletedId = TrainingRun.createRoom(bob, "Deleted");
        String roomPath = "/rooms/" + deletedId;
        TrainingRun.joinRoom(alice, deletedId, "south");
        TrainingRun.sendMessages(alice, deletedId, 300);
        String eventId = bob.sendRequest("PUT", roomPath + "/send/m.room.message/1", Map.of("body", "text"))
                .path("event_id")
                .asString();
        waitUntil(() -> alice.get(roomPath + "/event/" + eventId).has("event_id"));
        alice.post(roomPath + "/receipt/m.read/" + eventId, Map.of());
        alice.post(roomPath + "/leave", Map.of());
        alice.post(roomPath + "/forget", Map.of());

        waitUntil(() -> !federation
                .createAdminClient("north")
                .get("/status")
                .path("rooms")
                .toString()
                .contains(deletedId));
        runOn("north", "erase");

        awaitAnswers(() -> populated.collectAnswers(true), expected);
        federation.stopServer("north");
        List<String> traces = List.of(
                HexFormat.of().formatHex(deletedId.getBytes(UTF_8)),
                HexFormat.of().formatHex(RoomId.parse(deletedId).createEventId().toBytes()));
        String roomNumber = listKeys(Table.DELETED_ROOMS).getLast().substring(2);
        assertThat(roomNumber).hasSize(2 * Integer.BYTES);
        for (Table table : Table.values()) {
            switch (table.getRoomDeletion()) {
                case PREFIX ->
                    assertThat(listKeys(table)).as(table.name()).noneMatch(key -> key.startsWith(roomNumber, 2));
                case SCAN, LISTENER ->
                    assertThat(listKeys(table))
                            .as(table.name())
                            .noneMatch(key -> traces.stream().anyMatch(key::contains));
                case KEEP -> {}
            }
        }
    }

    /** The mention precedes the read message in the history order, but arrives after the receipt. */
    @ParameterizedTest
    @EnumSource(names = {"RESTORE", "REBUILD"})
    void lateMentionStaysUnread(Loss loss) throws Exception {
        JsonClient carol = federation.registerUser("north", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        awaitEqualRooms();
        String roomPath = "/rooms/" + roomId;
        federation.stopServer("north");
        bob.sendRequest(
                "PUT",
                roomPath + "/send/m.room.message/late",
                Map.of("body", "late", "m.mentions", Map.of("user_ids", List.of("@alice:north"))));
        federation.stopServer("south");
        federation.startServer("north");
        String readId = carol.sendRequest("PUT", roomPath + "/send/m.room.message/read", Map.of("body", "read"))
                .path("event_id")
                .asString();
        alice.post(roomPath + "/receipt/m.read.private/" + readId, Map.of("org.dunmore.weft.arrival_order", true));
        federation.startServer("south");
        awaitEqualRooms();
        JsonNode summary = getSummary("north");
        federation.stopServer("south");
        federation.stopServer("north");

        startAfterLoss(loss);

        waitUntil(() -> getSummary("north").equals(summary));
        waitUntil(() -> alice.get("/sync")
                .at("/rooms/join/" + roomId + "/ephemeral")
                .toString()
                .contains(readId));
        JsonNode room = alice.get("/sync").at("/rooms/join/" + roomId);
        assertThat(room.at("/unread_notifications/highlight_count").asInt()).isEqualTo(1);
        assertThat(room.at("/unread_notifications/notification_count").asInt()).isEqualTo(1);
    }

    private PopulatedServer populateNorth() throws Exception {
        PopulatedServer populated = new PopulatedServer(federation, alice, bob, roomId);
        runOn("north", "erase", "--accept", "$" + "A".repeat(43));
        awaitEqualRooms();
        awaitReplication("north");
        awaitReplication("south");
        return populated;
    }

    private void startAfterLoss(Loss loss) throws Exception {
        switch (loss) {
            case RESTORE -> runOn("north", "restore", directory.resolve("backup"));
            case REBUILD -> {
                FileFault.deleteMirror(data);
                Files.delete(data.resolve("CURRENT"));
            }
            case WIPE, LOST_KEY -> DataDirectories.deleteDirectory(data);
        }
        if (loss == Loss.LOST_KEY) {
            startWithNewKey();
            runRecover(recoveryKey);
        } else {
            federation.startServer("north");
        }
    }

    /** Receipts, invites and files return in the background. A repeated write that has had an effect never matches again. */
    private static void awaitAnswers(Supplier<Map<String, String>> collector, Map<String, String> expected)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        Map<String, String> actual = collector.get();
        while (!actual.equals(expected) && System.nanoTime() < deadlineNanos) {
            Thread.sleep(500);
            actual = collector.get();
        }
        assertThat(Map.copyOf(actual).entrySet())
                .filteredOn(entry -> !entry.getValue().equals(expected.get(entry.getKey())))
                .as("answers that have changed")
                .isEmpty();
    }

    /** North must be stopped. */
    private List<String> listKeys(Table... tables) {
        try (Database database = Database.openForSalvage(data)) {
            return Stream.of(tables)
                    .flatMap(table -> new OverlayStore(database).streamKeys(table.createKey()))
                    .map(HexFormat.of()::formatHex)
                    .toList();
        }
    }

    private void awaitReplication(String serverName) throws InterruptedException {
        waitUntil(() -> {
            JsonNode log =
                    federation.createAdminClient(serverName).get("/status").path("server_log");
            return log.at("/replicas/0/current").asBoolean(false)
                    && log.path("uncopied_records").isEmpty()
                    && log.path("unarchived_uploads").asInt() == 0;
        });
    }
}
