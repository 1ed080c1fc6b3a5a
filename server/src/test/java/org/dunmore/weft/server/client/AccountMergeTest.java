package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.config.ServerConfig.Registration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server is restored in a split, and the records of its lost disk return at the heal. */
class AccountMergeTest {
    private static final String OLD_PASSWORD = "old password";
    private static final String LOST_PASSWORD = "lost password";
    private static final String SPLIT_PASSWORD = "split password";

    private final ApiFixture lost = new ApiFixture("camp.test");
    private ApiFixture restored;
    private String oldToken;

    @BeforeEach
    void createBackup() {
        createUser(lost, OLD_PASSWORD);
        oldToken = logIn(lost, OLD_PASSWORD);
        restored = new ApiFixture(lost, lost.store);
    }

    @Test
    void lostPasswordChangeEndsALoginWithTheOldPassword() {
        changePassword(lost, LOST_PASSWORD);
        String splitToken = logIn(restored, OLD_PASSWORD);

        mergeLogs();

        assertThat(listValidTokens(oldToken, splitToken)).containsExactly(oldToken);
        assertThat(getUser(restored, oldToken).get("/devices").assertOk().path("devices"))
                .hasSize(1);
        assertThat(listValidPasswords()).containsExactly(LOST_PASSWORD);
    }

    @Test
    void logoutOfAllDevicesEndsALostLogin() {
        String lostToken = logIn(lost, OLD_PASSWORD);
        getUser(restored, oldToken).post("/logout/all", "{}").assertOk();
        String splitToken = logIn(restored, OLD_PASSWORD);

        mergeLogs();

        assertThat(listValidTokens(oldToken, lostToken, splitToken)).containsExactly(splitToken);
    }

    @Test
    void renamedDeviceStaysLoggedOutAndOtherLoginsOfBothSidesStay() {
        String lostToken = logIn(lost, OLD_PASSWORD);
        getUser(lost, oldToken).post("/logout", "{}").assertOk();
        User stale = getUser(restored, oldToken);
        stale.put("/devices/" + stale.get("/account/whoami").getString("device_id"), "{'display_name':'x'}")
                .assertOk();
        String splitToken = logIn(restored, OLD_PASSWORD);

        mergeLogs();

        assertThat(listValidTokens(oldToken, lostToken, splitToken)).containsExactly(lostToken, splitToken);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void concurrentPasswordsLockTheAccount(boolean isLostOneAReset) {
        if (isLostOneAReset) {
            resetPassword(lost, LOST_PASSWORD);
        } else {
            changePassword(lost, LOST_PASSWORD);
        }
        changePassword(restored, SPLIT_PASSWORD);

        mergeLogs();

        assertThat(listValidPasswords()).isEmpty();
        assertThat(listValidTokens(oldToken)).isEmpty();
        assertThat(restored.api.getAccounts().listLockedUserIds()).containsExactly("@nurse:camp.test");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passwordThatTheOperatorSetsAfterTheLossStays(boolean isWiped) {
        changePassword(lost, LOST_PASSWORD);
        if (isWiped) {
            restored = new ApiFixture(lost, new MemoryStore());
            createUser(restored, SPLIT_PASSWORD);
        } else {
            resetPassword(restored, SPLIT_PASSWORD);
        }
        String splitToken = logIn(restored, SPLIT_PASSWORD);

        mergeLogs();

        assertThat(listValidPasswords()).containsExactly(SPLIT_PASSWORD);
        assertThat(listValidTokens(oldToken, splitToken)).containsExactly(splitToken);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void accountThatIsAddedAfterARestoreReplacesALostOneOnlyAfterAReset(boolean isReset) {
        ApiFixture.submitToLoop(() -> lost.api.getAccounts().createUser("doctor", LOST_PASSWORD))
                .join();
        ApiFixture.submitToLoop(() -> restored.api.getAccounts().createUser("doctor", SPLIT_PASSWORD))
                .join();
        if (isReset) {
            ApiFixture.submitToLoop(() -> restored.api.getAccounts().resetPassword("doctor", SPLIT_PASSWORD))
                    .join();
        }
        User newcomer = restored.toUser(restored.logIn("doctor", SPLIT_PASSWORD));

        mergeLogs();

        for (User user : List.of(newcomer, restored.toUser(restored.logIn("doctor", SPLIT_PASSWORD)))) {
            assertThat(List.of(user.get("/sync"), user.get("/devices"), user.post("/createRoom", "{}")))
                    .allSatisfy(reply -> assertThat(reply.status()).isEqualTo(isReset ? 200 : 503));
        }
        assertThat(restored.api.getAccounts().isHolderInDoubt(newcomer.id)).isEqualTo(!isReset);
    }

    @Test
    void accountThatIsAddedOnAnEmptyDiskReadsNoLostRoomWithoutAReset() {
        String roomId = getUser(lost, oldToken).createRoom("{}");
        restored = new ApiFixture(lost, new MemoryStore());
        createUser(restored, SPLIT_PASSWORD);
        User newcomer = getUser(restored, logIn(restored, SPLIT_PASSWORD));

        mergeLogs();
        restored.pullFrom(lost, roomId);

        assertThat(newcomer.get("/rooms/" + roomId + "/messages?dir=b").status())
                .isNotEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedAccountReadsARoomThatReturnsWithoutTheLogOnlyAfterAConfirmation(boolean isRoomFirst) {
        String roomId = getUser(lost, oldToken).createRoom("{}");
        restored = new ApiFixture(lost, new MemoryStore());
        ApiFixture.runOnLoop(() -> restored.gateway.recovery = new FinishedRecovery() {
            @Override
            public boolean isLossSuspected() {
                return true;
            }
        });
        if (isRoomFirst) {
            restored.pullFrom(lost, roomId);
        }
        createUser(restored, SPLIT_PASSWORD);
        User user = getUser(restored, logIn(restored, SPLIT_PASSWORD));
        if (!isRoomFirst) {
            restored.pullFrom(lost, roomId);
        }
        ApiFixture.runOnLoop(restored::restartServer);

        user.get("/rooms/" + roomId + "/messages?dir=b").assertError(503, "ORG.DUNMORE.WEFT_CATCHING_UP");
        assertThat(restored.api.getAccounts().listUnconfirmedUserIds()).containsExactly(user.id);
        ApiFixture.runOnLoop(() -> restored.api.getAccounts().confirmHolder("nurse"));
        mergeLogs();

        user.get("/rooms/" + roomId + "/messages?dir=b").assertOk();
    }

    @Test
    void addedAccountAcceptsNoInviteOfALostAccountThatHasNotReturned() {
        ApiFixture remote = new ApiFixture("hq.test");
        String roomId = remote.registerUser("chief").createRoom("{'invite':['@nurse:camp.test']}");
        restored = new ApiFixture(lost, new MemoryStore());
        restored.gateway.logVerified = false;
        ApiFixture.runOnLoop(() -> restored.gateway.mayLackRows = true);
        createUser(restored, SPLIT_PASSWORD);
        User newcomer = getUser(restored, logIn(restored, SPLIT_PASSWORD));

        restored.pullFrom(remote, roomId);

        assertThat(newcomer.joinRoom(roomId).status()).isNotEqualTo(200);
    }

    @Test
    void addedAccountOfAnotherPersonReplacesNoAccountDataOfTheFormerHolder() {
        String path = "/user/@nurse:camp.test/account_data/m.secret_storage.default_key";
        getUser(lost, oldToken).put(path, "{'key':'former'}").assertOk();
        restored = new ApiFixture(lost, new MemoryStore());
        restored.gateway.logVerified = false;
        // Accounts with equal creation times have a random order.
        restored.wallClockOffsetMillis = 1000;
        createUser(restored, SPLIT_PASSWORD);
        getUser(restored, logIn(restored, SPLIT_PASSWORD))
                .put(path, "{'key':'newcomer'}")
                .assertOk();
        mergeLogs();

        resetPassword(restored, LOST_PASSWORD);

        getUser(restored, logIn(restored, LOST_PASSWORD)).get(path).assertBody("{'key':'former'}");
    }

    @Test
    void confirmationRevivesNoReplacedPassword() {
        resetPassword(lost, LOST_PASSWORD);
        ApiFixture.runOnLoop(() -> restored.api.getAccounts().confirmHolder("nurse"));

        mergeLogs();

        assertThat(listValidPasswords()).doesNotContain(OLD_PASSWORD);
        assertThat(listValidTokens(oldToken)).isEmpty();
    }

    @Test
    void loginWithTheDeviceIdOfAnEndedLoginInheritsNoKeys() {
        TestDevice phone = new TestDevice(getUser(lost, oldToken));
        restored = new ApiFixture(lost, new MemoryStore());
        createUser(restored, SPLIT_PASSWORD);
        ApiFixture.runOnLoop(() -> restored.api.getAccounts().confirmHolder("nurse"));
        mergeLogs();

        User user = restored.toUser(restored.getAnonymousUser()
                .post(
                        "/login",
                        "{'type':'m.login.password','user':'nurse','password':'%s','device_id':'%s'}"
                                .formatted(SPLIT_PASSWORD, phone.id)));

        assertThat(user.post("/keys/query", "{'device_keys':{'" + user.id + "':[]}}")
                        .assertOk()
                        .required("device_keys")
                        .required(user.id))
                .isEmpty();
    }

    @Test
    void unknownLoginAndItsUserIdWaitForEveryServer() {
        User doctor = lost.registerUser("doctor");
        restored.gateway.mayRowsReturn = true;

        assertThat(List.of(
                        getUser(restored, doctor.accessToken).get("/account/whoami"),
                        restored.logIn("doctor", OLD_PASSWORD),
                        restored.getAnonymousUser()
                                .post("/register", "{'username':'doctor','auth':{'type':'m.login.dummy'}}")))
                .allSatisfy(reply -> reply.assertError(503, "ORG.DUNMORE.WEFT_CATCHING_UP"));
    }

    @Test
    void strangerWithTheIdOfALostAccountWithoutRoomsIsLocked() {
        restored = new ApiFixture(lost, new MemoryStore());
        String strangerToken = restored.registerUser("nurse").accessToken;

        mergeLogs();

        assertThat(listValidTokens(strangerToken)).isEmpty();
    }

    @Test
    void returnedAccountDataReachesARunningClient() {
        String path = "/user/@nurse:camp.test/account_data/";
        getUser(lost, oldToken).put(path + "m.direct", "{'lost':[]}").assertOk();
        getUser(restored, oldToken).put(path + "other", "{}").assertOk();
        String since = getUser(restored, oldToken).get("/sync").getString("next_batch");

        mergeLogs();

        assertThat(getUser(restored, oldToken)
                        .get("/sync?since=" + since)
                        .assertOk()
                        .path("account_data")
                        .toString())
                .contains("m.direct")
                .doesNotContain("other");
    }

    @Test
    void onlyALoginThatCanStillReturnGetsARetryableError() {
        String lostToken = logIn(lost, OLD_PASSWORD);
        getUser(restored, oldToken).post("/logout", "{}").assertOk();
        restored.gateway.mayLackRows = true;

        getUser(restored, lostToken).get("/account/whoami").assertError(503, "ORG.DUNMORE.WEFT_CATCHING_UP");
        getUser(restored, oldToken).get("/account/whoami").assertError(401, "M_UNKNOWN_TOKEN");
    }

    @Test
    void backupOfAnEarlierReleaseUndoesNoChangeBeforeTheUpgrade() {
        String endedToken = logIn(lost, OLD_PASSWORD);
        MemoryStore backup = ApiFixture.removeLog(lost.store);
        getUser(lost, endedToken).post("/logout", "{}").assertOk();
        String laterToken = logIn(lost, OLD_PASSWORD);

        restoreBackup(backup, new ApiFixture(lost, ApiFixture.removeLog(lost.store)).store);

        assertThat(listValidTokens(oldToken, endedToken, laterToken)).containsExactly(oldToken, laterToken);
    }

    @Test
    void reactivationByAnEarlierReleaseFollowsItsBackupAfterTheUpgrade() {
        ApiFixture.runOnLoop(() -> lost.api.getAccounts().suspendUser("nurse"));
        MemoryStore backup = ApiFixture.removeLog(lost.store);
        ApiFixture.submitToLoop(() -> lost.api.getAccounts().reactivateUser("nurse", LOST_PASSWORD))
                .join();

        restoreBackup(backup, new ApiFixture(lost, ApiFixture.removeLog(lost.store)).store);

        assertThat(listValidPasswords()).containsExactly(LOST_PASSWORD);
    }

    @ParameterizedTest
    @CsvSource({
        "password, true",
        "password, false",
        "suspension, true",
        "suspension, false",
        "logout, true",
        "logout, false"
    })
    void twoStoresOfAnEarlierReleaseReviveNoCredentialInEitherOrder(String change, boolean isBackupOlder) {
        MemoryStore older = ApiFixture.removeLog(lost.store);
        switch (change) {
            case "password" -> resetPassword(lost, LOST_PASSWORD);
            case "suspension" ->
                ApiFixture.runOnLoop(() -> lost.api.getAccounts().suspendUser("nurse"));
            default -> getUser(lost, oldToken).post("/logout", "{}").assertOk();
        }
        lost.registerUser("doctor");
        MemoryStore newer = ApiFixture.removeLog(lost.store);

        restoreBackup(isBackupOlder ? older : newer, isBackupOlder ? newer : older);

        assertThat(listValidTokens(oldToken)).isEmpty();
        assertThat(listValidPasswords().contains(OLD_PASSWORD)).isEqualTo(change.equals("logout"));
        assertThat(restored.api.getAccounts().listUserIds()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void storeOfAnEarlierReleaseRevivesNoRegistrationToken(boolean isBackupOlder, boolean isUpgraded) {
        String deletedToken = lost.api.getRegistrationTokens().createToken(5, Long.MAX_VALUE);
        String keptToken = lost.api.getRegistrationTokens().createToken(5, Long.MAX_VALUE);
        MemoryStore older = ApiFixture.removeLog(lost.store);
        lost.api.getRegistrationTokens().deleteToken(deletedToken);
        MemoryStore newer = ApiFixture.removeLog(lost.store);
        if (isUpgraded) {
            newer = new ApiFixture(lost, newer).store;
        }

        restoreBackup(isBackupOlder ? older : newer, isBackupOlder ? newer : older);
        restored.restartServer(Registration.TOKEN, false);

        String path = "/_matrix/client/v1/register/m.login.registration_token/validity?token=";
        restored.getAnonymousUser().get(path + deletedToken).assertBody("{'valid':false}");
        restored.getAnonymousUser().get(path + keptToken).assertBody("{'valid':true}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondUpgradeKeepsThePasswordOfTheEarlierRelease(boolean isWrittenBeforeTheMerge) {
        ApiFixture first = upgradeServer(lost);
        resetPassword(restored, SPLIT_PASSWORD);
        restored = upgradeServer(restored);
        if (isWrittenBeforeTheMerge) {
            getUser(restored, logIn(restored, SPLIT_PASSWORD))
                    .post("/logout/all", "{}")
                    .assertOk();
        }

        mergeLog(first);

        assertThat(listValidPasswords()).containsExactly(SPLIT_PASSWORD);
        assertThat(listValidTokens(oldToken)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeAfterTheFirstUpgradeUndoesNoRevocationBeforeTheSecond(boolean isSuspension) {
        ApiFixture first = upgradeServer(lost);
        changePassword(first, LOST_PASSWORD);
        if (isSuspension) {
            ApiFixture.runOnLoop(() -> restored.api.getAccounts().suspendUser("nurse"));
        } else {
            getUser(restored, oldToken).post("/logout", "{}").assertOk();
        }
        restored = upgradeServer(restored);

        mergeLog(first);

        assertThat(listValidTokens(oldToken)).isEmpty();
        assertThat(listValidPasswords()).isEqualTo(isSuspension ? List.of() : List.of(LOST_PASSWORD));
    }

    @Test
    void secondUpgradeKeepsALoginOfTheEarlierReleaseAndALogoutAfterTheFirst() {
        ApiFixture first = upgradeServer(lost);
        getUser(first, oldToken).post("/logout", "{}").assertOk();
        String laterToken = logIn(restored, OLD_PASSWORD);
        restored = upgradeServer(restored);

        mergeLog(first);

        assertThat(listValidTokens(oldToken, laterToken)).containsExactly(laterToken);
    }

    private ApiFixture upgradeServer(ApiFixture server) {
        return new ApiFixture(lost, ApiFixture.removeLog(server.store));
    }

    private void restoreBackup(MemoryStore backup, MemoryStore replaced) {
        new DataLoss(DataLoss.Cause.RESTORED_BACKUP, 0).writeTo(backup);
        ApiFixture.runOnLoop(() -> restored = new ApiFixture(lost, lost.addReplacedLog(replaced, backup)));
    }

    private void mergeLogs() {
        mergeLog(lost);
    }

    private void mergeLog(ApiFixture source) {
        ApiFixture.runOnLoop(() -> {
            restored.addReplacedLog(source.store, restored.store);
            LogInbox.mergeRecords(restored.gateway.replicatedStore);
        });
    }

    private List<String> listValidPasswords() {
        return Stream.of(OLD_PASSWORD, LOST_PASSWORD, SPLIT_PASSWORD)
                .filter(password -> restored.logIn("nurse", password).status() == 200)
                .toList();
    }

    private List<String> listValidTokens(String... tokens) {
        return Stream.of(tokens)
                .filter(token -> getUser(restored, token).get("/account/whoami").status() != 401)
                .toList();
    }

    private void changePassword(ApiFixture server, String password) {
        getUser(server, oldToken)
                .post(
                        "/account/password",
                        "{'new_password':'%s','auth':{'type':'m.login.password','password':'%s'}}"
                                .formatted(password, OLD_PASSWORD))
                .assertOk();
    }

    private static void createUser(ApiFixture server, String password) {
        ApiFixture.submitToLoop(() -> server.api.getAccounts().createUser("nurse", password))
                .join();
    }

    private static void resetPassword(ApiFixture server, String password) {
        ApiFixture.submitToLoop(() -> server.api.getAccounts().resetPassword("nurse", password))
                .join();
    }

    /** Returns an access token, whose session the server has cached. */
    private static String logIn(ApiFixture server, String password) {
        User user = server.toUser(server.logIn("nurse", password));
        user.get("/account/whoami").assertOk();
        return user.accessToken;
    }

    private static User getUser(ApiFixture server, String token) {
        return server.new User("@nurse:camp.test", token);
    }
}
