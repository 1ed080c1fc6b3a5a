package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.serverlog.AccountRows;
import org.dunmore.weft.core.serverlog.LogRecord;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.account.ProvisionalAccounts;
import org.dunmore.weft.server.client.common.EditedFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The operator adds an account on an empty disk, under the name of a lost account that has not returned. */
class ProvisionalAccountTest {
    private static final String USER_ID = "@nurse:camp.test";
    private static final String DATA_PATH = "/user/" + USER_ID + "/account_data/";
    private static final String CATCHING_UP = "ORG.DUNMORE.WEFT_CATCHING_UP";
    private static final String SLIDING_SYNC_PATH = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
    private static final String ALL_ROOMS = "{'lists':{'all':{'ranges':[[0,9]],'timeline_limit':1}}}";

    private final ApiFixture lost = new ApiFixture("camp.test");
    private final ApiFixture remote = new ApiFixture("hq.test");
    private ApiFixture server;
    private User formerHolder;
    private User newcomer;

    @BeforeEach
    void addAccountAfterWipe() {
        // The former holder is provisional too, so its scope returns with its rows.
        lost.gateway.logVerified = false;
        formerHolder = addUser(lost, "nurse");
        writeData(formerHolder, "former");
        wipeServer();
        newcomer = addUser(server, "nurse");
        writeData(newcomer, "newcomer");
        newcomer.put(DATA_PATH + "added", "{}").assertOk();
        ApiFixture.runOnLoop(server::restartServer);
    }

    private void wipeServer() {
        MemoryStore emptyDisk = new MemoryStore();
        new DataLoss(DataLoss.Cause.EMPTY_DIRECTORY, 0).writeTo(emptyDisk);
        server = new ApiFixture(lost, emptyDisk);
        ApiFixture.runOnLoop(this::suspectLoss);
    }

    private void suspectLoss() {
        server.gateway.logVerified = false;
        server.gateway.mayLackRows = true;
        server.gateway.recovery = new FinishedRecovery() {
            @Override
            public boolean isLossSuspected() {
                return true;
            }
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resetReturnsTheDataOfTheFormerHolder(boolean isWipedAgain) {
        server.gateway.returnRecords(server, lost.store);
        if (isWipedAgain) {
            MemoryStore replicated = server.store;
            server = new ApiFixture(lost, new MemoryStore());
            server.gateway.returnRecords(server, replicated);
        }

        assertFormerData(resetPassword());
    }

    @Test
    void resetBeforeTheReturnOfTheLogKeepsTheDataOfTheFormerHolder() {
        server.pullFrom(lost, formerHolder.createRoom("{}"));
        User owner = resetPassword();
        owner.get(DATA_PATH + "m.secret_storage.default_key").assertError(503, CATCHING_UP);
        owner.put("/profile/" + USER_ID + "/avatar_url", "{'avatar_url':'mxc://camp.test/a'}")
                .assertOk();

        server.gateway.returnRecords(server, lost.store);

        assertFormerData(owner);
        owner.get("/profile/" + USER_ID + "/avatar_url").assertBody("{'avatar_url':'mxc://camp.test/a'}");
    }

    @Test
    void resetAfterALateRestoreReturnsTheDataOfTheFormerHolder() {
        MemoryStore replaced = server.store;
        restoreBackup(lost.copyStore());
        server.gateway.returnRecords(server, replaced);

        assertFormerData(resetPassword());
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void resetAfterARestoreOfTheAddedAccountReturnsTheDataOfTheFormerHolder(
            boolean hasReplacedData, boolean isFormerHolderConfirmed) {
        if (isFormerHolderConfirmed) {
            ApiFixture.runOnLoop(() -> lost.api.getAccounts().confirmHolder("nurse"));
        }
        MemoryStore backup = server.copyStore();
        writeData(newcomer, "later");
        restoreBackup(hasReplacedData ? server.addReplacedLog(server.store, backup) : backup);

        server.gateway.returnRecords(server, lost.store);

        assertThat(server.api.getAccounts().listUnconfirmedUserIds()).containsExactly(USER_ID);
        assertFormerData(resetPassword());
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false"})
    void resetAfterAHealAndAWriteToARestoredDiskReturnsTheDataOfTheFormerHolder(
            boolean isAccountFirst, boolean writesDuringReturn) {
        ApiFixture healed = healAndRestoreEarlierBackup();
        writeData(newcomer, "restored");

        mergeRecords(healed, isAccountFirst ? Table.ACCOUNTS::containsKey : ProvisionalAccountTest::isUserData);
        if (writesDuringReturn) {
            writeData(newcomer, "returning");
        }
        returnAllRecords(healed);

        assertFormerData(resetPassword());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resetOnARestoredDiskBeforeTheSecondHealReturnsTheDataOfTheFormerHolder(boolean isAccountFirst) {
        ApiFixture healed = healAndRestoreEarlierBackup();
        server.pullFrom(lost, formerHolder.createRoom("{}"));
        User owner = resetPassword();
        owner.put(DATA_PATH + "final", "{'key':'owner'}").assertOk();

        mergeRecords(healed, isAccountFirst ? Table.ACCOUNTS::containsKey : ProvisionalAccountTest::isUserData);
        returnAllRecords(healed);

        assertFormerData(owner);
        owner.get(DATA_PATH + "final").assertBody("{'key':'owner'}");
    }

    @Test
    void resetKeepsAWriteOfTheFormerHolderThatPrecedesTheSecondHeal() {
        ApiFixture healed = healAndRestoreEarlierBackup();
        server.pullFrom(lost, formerHolder.createRoom("{}"));
        User owner = resetPassword();
        owner.put(DATA_PATH + "m.secret_storage.default_key", "{'key':'owner'}").assertOk();

        mergeRecords(healed, _ -> true);

        owner.get(DATA_PATH + "m.secret_storage.default_key").assertBody("{'key':'owner'}");
    }

    /** The lost disk and the restored one have both written before any heal, so three versions of a row meet. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resetAfterWritesToTwoDisksReturnsTheDataOfTheFormerHolder(boolean isAccountFirst) {
        ApiFixture dead = writeBeforeAndAfterARestore();

        if (isAccountFirst) {
            mergeRecords(lost, _ -> true);
            mergeRecords(dead, Table.ACCOUNTS::containsKey);
        } else {
            mergeRecords(dead, ProvisionalAccountTest::isUserData);
            mergeRecords(lost, _ -> true);
        }
        returnAllRecords(dead);

        assertFormerData(resetPassword());
    }

    @Test
    void resetAfterWritesToTwoDisksReturnsTheDataOfTheFormerHolderIfTheAccountReturnsLast() {
        ApiFixture dead = writeBeforeAndAfterARestore();

        mergeRecords(lost, _ -> true);
        mergeRecords(dead, ProvisionalAccountTest::isUserData);
        returnAllRecords(dead);

        assertFormerData(resetPassword());
    }

    @Test
    void returnedResetDiscardsTheWritesToARestoredDisk() {
        assertFormerDataAfterReturnedReset(false);
    }

    @Test
    void returnedResetWithoutItsScopeDiscardsTheWritesToARestoredDisk() {
        assertFormerDataAfterReturnedReset(true);
    }

    private void assertFormerDataAfterReturnedReset(boolean isScopeDeleted) {
        MemoryStore backup = server.copyStore();
        mergeRecords(lost, _ -> true);
        User owner = resetPassword();
        if (isScopeDeleted) {
            deleteScope();
        }
        ApiFixture dead = restoreInSplit(backup);
        writeData(newcomer, "restored");

        mergeRecords(dead, ProvisionalAccountTest::isUserData);
        returnAllRecords(dead);

        assertFormerData(server.new User(USER_ID, owner.accessToken));
    }

    /** An outdated replica returns the reverted scope, and a current one returns its deletion before the rows. */
    @Test
    void returnedResetDeletesNoDataOfTheFormerHolder() {
        MemoryStore backup = server.copyStore();
        mergeRecords(lost, _ -> true);
        User owner = resetPassword();
        ApiFixture outdated = new ApiFixture(lost, server.copyStore());
        deleteScope();
        ApiFixture dead = restoreInSplit(backup);

        mergeRecords(outdated, Table.PROVISIONAL_ACCOUNTS::containsKey);
        mergeRecords(dead, Table.PROVISIONAL_ACCOUNTS::containsKey);
        returnAllRecords(dead);

        assertFormerData(server.new User(USER_ID, owner.accessToken));
    }

    @Test
    void resetOfALockedRegistrationReturnsTheDataOfTheFormerHolder() {
        assertFormerDataAfterRegistration(false);
    }

    @Test
    void resetOfAReactivatedRegistrationReturnsTheDataOfTheFormerHolder() {
        assertFormerDataAfterRegistration(true);
    }

    private void assertFormerDataAfterRegistration(boolean isReactivated) {
        ApiFixture.runOnLoop(() -> lost.api.getAccounts().confirmHolder("nurse"));
        registerAfterWipe("stranger");
        if (isReactivated) {
            suspendAndReactivateAccount();
        }

        server.gateway.returnRecords(server, lost.store);

        assertFormerData(resetPassword());
    }

    /** The lock follows from two passwords of one holder, so the registration's data is the only one. */
    @Test
    void resetAfterARollbackKeepsTheDataOfARegistration() {
        User holder = registerAfterWipe("holder");
        MemoryStore snapshot = server.copyStore();
        ApiFixture replaced = server;
        changePassword(holder, "first password");
        server = new ApiFixture(lost, snapshot);
        changePassword(server.new User(USER_ID, holder.accessToken), "second password");

        returnAllRecords(replaced);

        assertThat(server.api.getAccounts().listLockedUserIds()).containsExactly(USER_ID);
        resetPassword().get(DATA_PATH + "m.secret_storage.default_key").assertBody("{'key':'holder'}");
    }

    @Test
    void restoredAccountPrecedesOneThatTheReplacedDataHasAdded() {
        MemoryStore backup = server.copyStore();
        wipeServer();
        writeData(addUser(server, "nurse"), "third");

        restoreBackup(server.addReplacedLog(server.store, backup));

        resetPassword().get(DATA_PATH + "m.secret_storage.default_key").assertBody("{'key':'newcomer'}");
    }

    /** A replica returns records in any order, so both versions of a row can precede its account. */
    @Test
    void resetDeletesNoRowThatReturnsBeforeItsAccount() {
        formerHolder
                .put(DATA_PATH + "m.secret_storage.default_key", "{'key':'latest'}")
                .assertOk();
        ApiFixture added = server;
        server.pullFrom(lost, formerHolder.createRoom("{}"));
        wipeServer();
        mergeRecords(lost, Table.ACCOUNT_DATA::containsKey);
        mergeRecords(added, Table.ACCOUNT_DATA::containsKey);
        mergeRecords(added, _ -> true);
        server.gateway.returnRecords(server, new MemoryStore());

        User owner = resetPassword();

        owner.get(DATA_PATH + "m.secret_storage.default_key").assertBody("{'key':'latest'}");
        owner.get(DATA_PATH + "added").assertError(404, "M_NOT_FOUND");
    }

    @Test
    void resetRevertsNoScopeOfTheFormerHolderAfterASecondWipe() {
        formerHolder.put(DATA_PATH + "former", "{'key':'former'}").assertOk();
        server.pullFrom(lost, formerHolder.createRoom("{}"));

        returnBothAccountsToAnEmptyDisk();

        resetPassword().get(DATA_PATH + "former").assertBody("{'key':'former'}");
    }

    @Test
    void resetAfterASecondWipeBeforeTheHealReturnsTheDataOfTheFormerHolder() {
        returnBothAccountsToAnEmptyDisk();

        assertFormerData(resetPassword());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reactivationDoesNotNameTheHolder(boolean isAfterReturn) {
        if (isAfterReturn) {
            server.gateway.returnRecords(server, lost.store);
        }

        User reactivated = suspendAndReactivate();
        server.gateway.returnRecords(server, lost.store);

        reactivated.get("/sync").assertError(503, CATCHING_UP);
        assertFormerData(resetPassword());
    }

    @Test
    void reactivationKeepsTheDataOfAnUnconfirmedAccount() {
        server.gateway.returnRecords(server, lost.store);
        User reactivated = suspendAndReactivate();

        ApiFixture.runOnLoop(() -> server.api.getAccounts().confirmHolder("nurse"));

        reactivated.get(DATA_PATH + "m.secret_storage.default_key").assertBody("{'key':'newcomer'}");
    }

    @Test
    void reactivationGivesNoLostAccountToAnUnverifiedRegistration() {
        wipeServer();
        server.gateway.mayLackRows = false;
        server.registerUser("nurse");
        User reactivated = suspendAndReactivate();

        server.gateway.returnRecords(server, lost.store);

        reactivated.get("/sync").assertError(503, CATCHING_UP);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void reactivationGivesNoReturnedAccountToAnUnverifiedRegistration(boolean isSuspendedFirst, boolean returnsJoin) {
        wipeServer();
        server.gateway.mayLackRows = false;
        server.registerUser("nurse");
        if (isSuspendedFirst) {
            ApiFixture.runOnLoop(() -> server.api.getAccounts().suspendUser("nurse"));
        }
        if (returnsJoin) {
            server.pullFrom(lost, formerHolder.createRoom("{}"));
        } else {
            server.gateway.returnRecords(server, lost.store);
        }

        suspendAndReactivateAccount();

        server.logIn("nurse", "new password").assertError(403, "M_FORBIDDEN");
        assertThat(server.api.getAccounts().listLockedUserIds()).containsExactly(USER_ID);
        resetPassword().get("/sync").assertOk();
    }

    @Test
    void reactivationAfterARestoreNeedsNoConfirmation() {
        restoreBackup(lost.copyStore());
        ApiFixture.submitToLoop(() -> lost.api.getAccounts().resetPassword("nurse", "lost password"))
                .join();
        User reactivated = suspendAndReactivate();

        server.gateway.returnRecords(server, lost.store);

        assertFormerData(reactivated);
    }

    @Test
    @ExpectedToFail(value = "the keys of an unconfirmed account are published", withExceptions = AssertionError.class)
    void keyQueryOmitsTheMasterKeyOfAnUnconfirmedAccount() {
        server.gateway.mayLackRows = false;
        newcomer.post(
                        "/keys/device_signing/upload",
                        "{'master_key':{'user_id':'" + USER_ID
                                + "','usage':['master'],'keys':{'ed25519:added':'added'}}}")
                .assertOk();
        server.gateway.returnRecords(server, lost.store);

        assertThat(addUser(server, "doctor")
                        .post("/keys/query", "{'device_keys':{'" + USER_ID + "':[]}}")
                        .assertOk()
                        .toString())
                .doesNotContain("ed25519:added");
    }

    @Test
    void confirmationKeepsTheLaterDataAndDeletesTheScope() {
        server.gateway.returnRecords(server, lost.store);

        ApiFixture.runOnLoop(() -> server.api.getAccounts().confirmHolder("nurse"));

        resetPassword().get(DATA_PATH + "m.secret_storage.default_key").assertBody("{'key':'newcomer'}");
        ApiFixture.runOnLoop(() -> assertThat(server.store.listKeys(Table.PROVISIONAL_ACCOUNTS.createKey()))
                .isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmationMergesTheDataOfBothAccounts(boolean precedesReturn) {
        formerHolder.put(DATA_PATH + "former", "{'key':'outdated'}").assertOk();
        ApiFixture outdated = new ApiFixture(lost, lost.copyStore());
        formerHolder.put(DATA_PATH + "former", "{'key':'current'}").assertOk();
        if (!precedesReturn) {
            mergeRecords(outdated, _ -> true);
        }

        ApiFixture.runOnLoop(() -> server.api.getAccounts().confirmHolder("nurse"));
        mergeRecords(outdated, _ -> true);
        returnAllRecords(lost);

        newcomer.get(DATA_PATH + "former").assertBody("{'key':'current'}");
        newcomer.get(DATA_PATH + "m.secret_storage.default_key").assertBody("{'key':'newcomer'}");
        assertThat(newcomer.get(DATA_PATH + "m.direct").assertOk().propertyNames())
                .containsExactlyInAnyOrder("@former:camp.test", "@newcomer:camp.test");
        assertThat(newcomer.get("/sync").assertOk().toString()).contains("current");
    }

    /** Each seed draws the losses of the added account's disk, and the order in which single records of all lost disks return. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void resetReturnsOnlyTheDataOfTheFormerHolderAfterAnyLossesInAnyOrder(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<ApiFixture> lostDisks = new ArrayList<>(List.of(lost));
        for (int count = random.nextInt(3); count > 0; count--) {
            lostDisks.add(writeBeforeAndAfterARestore());
        }
        if (random.nextBoolean()) {
            lostDisks.add(server);
            wipeServer();
        }
        ApiFixture.runOnLoop(() -> {
            List<LogRecord> records = new ArrayList<>();
            lostDisks.forEach(disk -> records.addAll(listRecords(disk)));
            Collections.shuffle(records, random);
            for (LogRecord record : records) {
                server.gateway.replicatedStore.mergeRecord(record);
                if (random.nextInt(20) == 0) {
                    server.restartServer();
                }
            }
        });
        server.gateway.returnRecords(server, new MemoryStore());

        User owner = resetPassword();

        assertFormerData(owner);
        assertThat(owner.get("/sync").assertOk().toString())
                .contains("former")
                .doesNotContain("newcomer", "restored", "@dead");
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("weft.account.seeds", 8));
    }

    @Test
    void resetReturnsTheValuesOfAnUndoLogOfFormat8() {
        ReplicatedStore log = server.gateway.replicatedStore;
        ApiFixture.runOnLoop(() -> {
            JsonTable accounts = new JsonTable(log, Table.ACCOUNTS);
            accounts.put(
                    requireNonNull(accounts.find(USER_ID))
                            .put("unconfirmed", true)
                            .without("account_id"),
                    USER_ID);
            AccountRows.TABLES.forEach(table -> log.listKeys(table.createKey()).forEach(log::delete));
            long scopeId = requireNonNull(new JsonTable(log, Table.PROVISIONAL_ACCOUNTS).find("account", USER_ID))
                    .get("scope_id")
                    .longValue();
            byte[] key = new JsonTable(log, Table.PROFILES).encodeKey(USER_ID);
            log.put(key, "{\"displayname\":\"newcomer\"}".getBytes(UTF_8));
            byte[] emptyVersion = {0, 0};
            ByteWriter entry =
                    new ByteWriter().writeLong(scopeId).writeBytes(emptyVersion).writeBoolean(true);
            log.put(
                    Table.UNDO_LOG.startKey().writeBytes(key).toByteArray(),
                    entry.writeBytes("{\"displayname\":\"former\"}".getBytes(UTF_8))
                            .toByteArray());
            server.restartServer();
        });

        resetPassword().get("/profile/" + USER_ID + "/displayname").assertBody("{'displayname':'former'}");
    }

    /** Both holders have used format 8, whose undo log this release converts before the former holder's rows return. */
    @ParameterizedTest
    @CsvSource({"true,false,former", "true,true,newcomer", "false,false,newcomer"})
    void formerHoldersDataOfFormat8ReturnsAfterTheConversion(
            boolean hasUndoLog, boolean isConfirmed, String expectedName) {
        List.of(lost, server).forEach(fixture -> ApiFixture.runOnLoop(() -> selectEmptyDefaultAccount(fixture)));
        List.of("shared", "lost")
                .forEach(type -> formerHolder
                        .put(DATA_PATH + type, "{'holder':'former'}")
                        .assertOk());
        newcomer.put(DATA_PATH + "shared", "{'holder':'newcomer'}").assertOk();
        ApiFixture.runOnLoop(() -> {
            ReplicatedStore log = server.gateway.replicatedStore;
            if (hasUndoLog) {
                long scopeId = requireNonNull(new JsonTable(log, Table.PROVISIONAL_ACCOUNTS).find("account", USER_ID))
                        .get("scope_id")
                        .longValue();
                byte[] emptyVersion = {0, 0};
                log.put(
                        Table.UNDO_LOG
                                .startKey()
                                .writeBytes(log.listKeys(Table.ACCOUNT_DATA.createKey())
                                        .getFirst())
                                .toByteArray(),
                        new ByteWriter()
                                .writeLong(scopeId)
                                .writeBytes(emptyVersion)
                                .writeBoolean(false)
                                .toByteArray());
            } else {
                log.listKeys(Table.PROVISIONAL_ACCOUNTS.createKey()).forEach(log::delete);
            }
            server.restartServer();
        });
        returnAllRecords(lost);

        if (isConfirmed) {
            ApiFixture.runOnLoop(() -> server.api.getAccounts().confirmHolder("nurse"));
        }
        User owner = isConfirmed ? newcomer : resetPassword();

        owner.get(DATA_PATH + "lost").assertBody("{'holder':'former'}");
        owner.get(DATA_PATH + "shared").assertBody("{'holder':'" + expectedName + "'}");
    }

    private static void selectEmptyDefaultAccount(ApiFixture fixture) {
        ReplicatedStore log = fixture.gateway.replicatedStore;
        JsonTable accounts = new JsonTable(log, Table.ACCOUNTS);
        accounts.put(requireNonNull(accounts.find(USER_ID)).without("account_id"), USER_ID);
        AccountRows.TABLES.forEach(table -> log.listKeys(table.createKey()).forEach(log::delete));
        log.getAccountRows().initializeSelection(USER_ID, AccountRows.DEFAULT_ID);
    }

    @Test
    void resetKeepsTheDataOfAnAccountWithoutAFormerHolder() {
        resetPassword().get(DATA_PATH + "m.secret_storage.default_key").assertBody("{'key':'newcomer'}");
    }

    @Test
    void returnedInviteIsNotAnsweredUntilEveryServerHasAnswered() {
        String roomId = returnInvite();
        String memberPath = "/rooms/" + roomId + "/state/m.room.member/" + USER_ID;

        assertThat(List.of(
                        newcomer.joinRoom(roomId),
                        newcomer.put(memberPath, "{'membership':'join'}"),
                        newcomer.post("/rooms/" + roomId + "/leave", "{}")))
                .allSatisfy(reply -> reply.assertError(503, CATCHING_UP));
        server.gateway.returnRecords(server, new MemoryStore());
        newcomer.joinRoom(roomId).assertOk();
    }

    @Test
    void inviteToARoomOfAnotherServerIsNotDeclined() {
        String roomId = returnRemoteInvite();

        newcomer.post("/rooms/" + roomId + "/leave", "{}").assertError(503, CATCHING_UP);

        assertThat(server.gateway.getInvites(USER_ID)).hasSize(1);
    }

    @Test
    void confirmedAccountAcceptsAReturnedInvite() {
        String roomId = returnInvite();

        ApiFixture.runOnLoop(() -> server.api.getAccounts().confirmHolder("nurse"));

        newcomer.joinRoom(roomId).assertOk();
    }

    @Test
    void invitesThatFollowTheAccountWorkAfterARestart() {
        User doctor = addUser(server, "doctor");
        String firstRoomId = doctor.createRoom("{'invite':['" + USER_ID + "']}");
        String secondRoomId = doctor.createRoom("{}");
        doctor.post("/rooms/" + secondRoomId + "/invite", "{'user_id':'" + USER_ID + "'}")
                .assertOk();

        ApiFixture.runOnLoop(server::restartServer);

        newcomer.joinRoom(firstRoomId).assertOk();
        newcomer.joinRoom(secondRoomId).assertOk();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void syncShowsNoInviteOfALostAccount(boolean isRemote, boolean endsWithConfirmation) {
        String roomId = isRemote ? returnRemoteInvite() : returnInvite();
        String localRoomId = addUser(server, "doctor").createRoom("{'invite':['" + USER_ID + "']}");

        JsonNode sync = newcomer.get("/sync").assertOk();
        JsonNode slidingSync = newcomer.post(SLIDING_SYNC_PATH, ALL_ROOMS).assertOk();
        assertThat(List.of(sync.toString(), slidingSync.toString()))
                .allSatisfy(body -> assertThat(body).contains(localRoomId).doesNotContain(roomId));
        assertThat(slidingSync.at("/lists/all/count").intValue()).isEqualTo(1);

        if (endsWithConfirmation) {
            ApiFixture.runOnLoop(() -> server.api.getAccounts().confirmHolder("nurse"));
        } else {
            server.gateway.returnRecords(server, new MemoryStore());
        }

        assertThat(newcomer.get("/sync?since=" + sync.get("next_batch").stringValue())
                        .body()
                        .at("/rooms/invite")
                        .propertyNames())
                .containsExactly(roomId);
        assertThat(newcomer.post(
                                SLIDING_SYNC_PATH + "?pos="
                                        + slidingSync.get("pos").stringValue(),
                                ALL_ROOMS)
                        .body()
                        .path("rooms")
                        .propertyNames())
                .containsExactly(roomId);
    }

    @Test
    @ExpectedToFail(value = "the hierarchy counts a withheld invite", withExceptions = AssertionError.class)
    void hierarchyDescribesNoRoomOfAnInviteOfALostAccount() {
        String roomId = returnRemoteInvite();

        assertThat(newcomer.get("/_matrix/client/v1/rooms/" + roomId + "/hierarchy")
                        .status())
                .as("status of the hierarchy")
                .isNotEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"kick,false", "kick,true", "ban,false", "ban,true"})
    void syncReportsTheWithdrawalOnlyOfAnInviteThatItHasShown(String action, boolean isShown) {
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = !isShown);
        User chief = remote.registerUser("chief");
        String roomId = chief.createRoom("{'invite':['" + USER_ID + "']}");
        server.pullFrom(remote, roomId);
        String token = newcomer.get("/sync").getString("next_batch");
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = true);

        chief.post("/rooms/" + roomId + "/" + action, "{'user_id':'" + USER_ID + "'}")
                .assertOk();
        server.pullFrom(remote, roomId);

        JsonNode sync = newcomer.get("/sync?since=" + token).assertOk();
        assertThat(sync.at("/rooms/leave").has(roomId)).isEqualTo(isShown);
        assertThat(sync.toString().contains(roomId)).isEqualTo(isShown);
    }

    @Test
    void syncDoesNotEndAnInviteThatItHasShown() {
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = false);
        String roomId = returnInvite();
        JsonNode sync = newcomer.get("/sync").assertOk();
        assertThat(sync.toString()).contains(roomId);

        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = true);

        assertThat(newcomer.get("/sync?since=" + sync.get("next_batch").stringValue())
                        .assertOk()
                        .toString())
                .doesNotContain(roomId);
    }

    /** Registers the lost user ID once the server has stopped waiting for its accounts, and writes data named {@code name}. */
    private User registerAfterWipe(String name) {
        wipeServer();
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = false);
        User user = server.toUser(server.getAnonymousUser()
                .post("/register", "{'username':'nurse','password':'password','auth':{'type':'m.login.dummy'}}"));
        writeData(user, name);
        return user;
    }

    private static void changePassword(User user, String password) {
        user.post(
                        "/account/password",
                        "{'new_password':'%s','auth':{'type':'m.login.password','identifier':{'type':'m.id.user','user':'nurse'},'password':'password'}}"
                                .formatted(password))
                .assertOk();
    }

    /** Deletes the scopes, as the server does once every replica has answered. */
    private void deleteScope() {
        ReplicatedStore log = server.gateway.replicatedStore;
        ApiFixture.runOnLoop(
                () -> log.listKeys(Table.PROVISIONAL_ACCOUNTS.createKey()).forEach(log::delete));
    }

    private void restoreBackup(MemoryStore backup) {
        ProvisionalAccounts.clearOtherAuthorship(backup);
        EditedFields.deleteEdits(backup);
        server = new ApiFixture(lost, backup);
    }

    /** Returns the server whose disk has died after the heal. */
    private ApiFixture healAndRestoreEarlierBackup() {
        MemoryStore backup = server.copyStore();
        mergeRecords(lost, _ -> true);
        return restoreInSplit(backup);
    }

    /** Returns the server whose disk has died. */
    private ApiFixture writeBeforeAndAfterARestore() {
        MemoryStore backup = server.copyStore();
        writeData(newcomer, "dead");
        ApiFixture dead = restoreInSplit(backup);
        writeData(newcomer, "restored");
        return dead;
    }

    private ApiFixture restoreInSplit(MemoryStore backup) {
        ApiFixture replaced = server;
        restoreBackup(backup);
        ApiFixture.runOnLoop(this::suspectLoss);
        newcomer = server.toUser(server.logIn("nurse", "password"));
        return replaced;
    }

    private static boolean isUserData(byte[] key) {
        return AccountRows.TABLES.stream().anyMatch(table -> table.containsKey(key));
    }

    private void returnBothAccountsToAnEmptyDisk() {
        ApiFixture added = server;
        wipeServer();
        mergeRecords(added, _ -> true);
        returnAllRecords(lost);
    }

    /** Merges the rows of {@code source} as the records of a replica, and completes the server log. */
    private void returnAllRecords(ApiFixture source) {
        mergeRecords(source, _ -> true);
        server.gateway.returnRecords(server, new MemoryStore());
    }

    /** Merges the rows of {@code source} whose keys pass {@code selectsKey}, as the records of a replica. */
    private void mergeRecords(ApiFixture source, Predicate<byte[]> selectsKey) {
        ApiFixture.runOnLoop(() -> listRecords(source).stream()
                .filter(record -> selectsKey.test(record.key()))
                .forEach(server.gateway.replicatedStore::mergeRecord));
    }

    private static List<LogRecord> listRecords(ApiFixture source) {
        ReplicatedStore log = source.gateway.replicatedStore;
        return log.listDigests(RecordId.HEADER, RecordId.END, Integer.MAX_VALUE).keySet().stream()
                .skip(1)
                .map(id -> log.getCipher().openRecord(id, log.sealRecord(id)))
                .toList();
    }

    private User suspendAndReactivate() {
        suspendAndReactivateAccount();
        return server.toUser(server.logIn("nurse", "new password"));
    }

    private void suspendAndReactivateAccount() {
        ApiFixture.runOnLoop(() -> server.api.getAccounts().suspendUser("nurse"));
        ApiFixture.submitToLoop(() -> server.api.getAccounts().reactivateUser("nurse", "new password"))
                .join();
    }

    private String returnRemoteInvite() {
        String roomId = remote.registerUser("chief").createRoom("{}");
        EventBody invite = new EventBody(
                "@chief:hq.test", EventTypes.MEMBER, USER_ID, "{\"membership\":\"invite\"}".getBytes(UTF_8));
        ApiFixture.runOnLoop(() -> server.gateway.addInvite(USER_ID, RoomId.parse(roomId), EventId.ZERO, invite));
        return roomId;
    }

    private String returnInvite() {
        String roomId = remote.registerUser("chief").createRoom("{'invite':['" + USER_ID + "']}");
        server.pullFrom(remote, roomId);
        return roomId;
    }

    private static void writeData(User user, String name) {
        user.put(DATA_PATH + "m.secret_storage.default_key", "{'key':'" + name + "'}")
                .assertOk();
        user.put(DATA_PATH + "m.direct", "{'@" + name + ":camp.test':[]}").assertOk();
        user.put("/profile/" + USER_ID + "/displayname", "{'displayname':'" + name + "'}")
                .assertOk();
        user.post("/room_keys/version", "{'algorithm':'" + name + "','auth_data':{}}")
                .assertOk();
    }

    private static void assertFormerData(User user) {
        user.get(DATA_PATH + "m.secret_storage.default_key").assertBody("{'key':'former'}");
        user.get(DATA_PATH + "m.direct").assertBody("{'@former:camp.test':[]}");
        user.get(DATA_PATH + "added").assertError(404, "M_NOT_FOUND");
        user.get("/profile/" + USER_ID + "/displayname").assertBody("{'displayname':'former'}");
        assertThat(user.get("/room_keys/version").getString("algorithm")).isEqualTo("former");
    }

    private User resetPassword() {
        ApiFixture.submitToLoop(() -> server.api.getAccounts().resetPassword("nurse", "reset password"))
                .join();
        return server.toUser(server.logIn("nurse", "reset password"));
    }

    private static User addUser(ApiFixture fixture, String localpart) {
        ApiFixture.submitToLoop(() -> fixture.api.getAccounts().createUser(localpart, "password"))
                .join();
        return fixture.toUser(fixture.logIn(localpart, "password"));
    }
}
