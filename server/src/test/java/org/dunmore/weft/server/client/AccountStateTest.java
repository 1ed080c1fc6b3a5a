package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.recovery.RecoveryStatus;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.account.AccountState;
import org.dunmore.weft.server.client.common.JsonTable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Suspensions and deactivations of a user on South, through restores, splits and heals. */
class AccountStateTest {
    private static final String NURSE_ID = "@nurse:south.test";
    private static final String PASSWORD = "correct horse";
    private static final int STEP_COUNT = 40;

    /** Exceeds the delay of a sweep's last leave, which is one millisecond for each room. */
    private static final int SWEEP_MILLIS = 10;

    private final ApiFixture north = new ApiFixture("north.test");
    private ApiFixture south = new ApiFixture("south.test");
    private final User owner = north.registerUser("owner");
    private final String moderatorToken = south.registerUser("moderator").accessToken;
    private String nurseToken = south.registerUser("nurse").accessToken;
    private final List<String> roomIds = new ArrayList<>();
    private volatile List<String> uncomparedServerNames = List.of();
    private volatile boolean areRoomsCompared = true;

    AccountStateTest() {
        south.gateway.recovery = new FinishedRecovery() {
            @Override
            public boolean mayLackEvents(@Nullable RoomId roomId) {
                return roomId != null && !uncomparedServerNames.isEmpty();
            }

            @Override
            public boolean isRecovering(RoomId roomId) {
                return !areRoomsCompared;
            }

            @Override
            public RecoveryStatus getStatus() {
                return new RecoveryStatus(null, false, 0, 0, uncomparedServerNames);
            }
        };
    }

    @AfterEach
    void stopSweeps() {
        ApiFixture.runOnLoop(() -> south.storageAvailable = false);
    }

    @Test
    void deactivationIsFinal() {
        String roomId = createPrivateRoomWithNurse();

        deactivateNurse();
        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
        assertNurseIsDeactivated();
    }

    @Test
    void suspensionEndsLoginsAndKeepsRoomsInvitesAndData() {
        String roomId = createPrivateRoomWithNurse();
        String invitedRoomId = createRoom("private_chat");
        String dataPath = "/user/" + NURSE_ID + "/account_data/note";
        getNurse().put(dataPath, "{'ward':3}").assertOk();
        resetPassword();
        User session = south.toUser(south.logIn("nurse", PASSWORD));
        int roomLength = south.getRoom(roomId).getLength();

        suspendNurse();
        session.get("/sync").assertError(401, "M_UNKNOWN_TOKEN");
        healAndSweep();

        south.logIn("nurse", PASSWORD).assertError(403, "M_FORBIDDEN");
        assertThatThrownBy(this::resetPassword).hasMessageContaining("is suspended");
        getModerator().changeMembership(invitedRoomId, "invite", NURSE_ID).assertOk();
        reactivateNurse();
        assertThat(south.getRoom(roomId).getLength()).isEqualTo(roomLength);
        getNurse().sendText(roomId, "hello").assertOk();
        getNurse().joinRoom(invitedRoomId).assertOk();
        getNurse().get(dataPath).assertBody("{'ward':3}");
        assertThatThrownBy(this::reactivateNurse).hasMessageContaining("is not suspended");
    }

    @ParameterizedTest
    @CsvSource({"-600000, false", "-600000, true", "600000, false", "600000, true"})
    void clockOfTheInviterEndsNoInviteOfAReactivatedUser(long clockOffsetMillis, boolean isRecovering) {
        String lostRoomId = createRoom("private_chat");
        String laterRoomId = createRoom("private_chat");
        MemoryStore backup = createBackup();
        north.nowMillis += clockOffsetMillis;
        inviteNurse(lostRoomId);
        restoreBackup(backup);
        suspendNurse();
        reactivateNurse();

        inviteNurse(laterRoomId);
        if (!isRecovering) {
            healAndSweep();
        }

        getNurse().joinRoom(lostRoomId).assertOk();
        getNurse().joinRoom(laterRoomId).assertOk();
    }

    @ParameterizedTest
    @CsvSource({"-600000, false", "600000, false", "0, true"})
    void deactivationEndsALostJoinWithAnyTimestampOrContent(long clockOffsetMillis, boolean isErased) {
        String roomId = createRoom("private_chat");
        MemoryStore backup = createBackup();
        inviteNurse(roomId);
        south.eventClockOffsetMillis = clockOffsetMillis;
        getNurse().joinRoom(roomId).assertOk();
        exchangeEvents();
        restoreBackup(backup);
        deactivateNurse();
        startServer(south.store);
        exchangeEvents();
        if (isErased) {
            Room room = south.getRoom(roomId);
            ApiFixture.runOnLoop(() -> room.eraseContent(
                    room.getCurrentState().get(EventTypes.MEMBER, NURSE_ID).getPosition(), null));
        }
        assertThat(getMembership(roomId)).isEqualTo(Membership.JOIN);

        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @ParameterizedTest
    @ValueSource(longs = {-600_000, 600_000})
    void deactivationEndsALostInviteWithAnyTimestamp(long clockOffsetMillis) {
        String roomId = createRoom("private_chat");
        MemoryStore backup = createBackup();
        north.nowMillis += clockOffsetMillis;
        inviteNurse(roomId);
        restoreBackup(backup);

        deactivateNurse();
        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @ParameterizedTest
    @CsvSource({"true, kick", "true, ban", "false, kick"})
    void canceledRemovalReturnsNoMembership(boolean joins, String removal) {
        String roomId = createRoom("private_chat");
        inviteNurse(roomId);
        if (joins) {
            getNurse().joinRoom(roomId).assertOk();
        }
        exchangeEvents();
        owner.put("/rooms/" + roomId + "/state/m.room.power_levels", "{'users':{}}")
                .assertOk();
        getModerator().changeMembership(roomId, removal, NURSE_ID).assertOk();

        deactivateNurse();
        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @ParameterizedTest
    @CsvSource({"0, east.test, LEAVE", "50, east.test, LEAVE", "0, north.test, LEAVE", "50, north.test, JOIN"})
    void leaveWaitsOnlyForMemberServersThatMayHoldALostRedaction(
            int level, String uncomparedServerName, Membership expected) {
        String roomId = createPrivateRoomWithNurse();
        owner.put(
                        "/rooms/" + roomId + "/state/m.room.power_levels",
                        "{'invite':50,'users':{'%s':%d}}".formatted(NURSE_ID, level))
                .assertOk();
        exchangeEvents();
        restoreBackup(createBackup());
        deactivateNurse();
        exchangeEvents();
        assertThat(getMembership(roomId)).isEqualTo(Membership.JOIN);

        areRoomsCompared = true;
        uncomparedServerNames = List.of(uncomparedServerName);
        startServer(south.store);
        exchangeEvents();

        assertThat(getMembership(roomId)).isEqualTo(expected);
        healAndSweep();
        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void deactivationInEitherOfTwoDivergedStoresHolds(boolean isInBackup, boolean isConcurrentlyReactivated) {
        String roomId = createPrivateRoomWithNurse();
        suspendNurse();
        MemoryStore suspended = createBackup();
        deactivateNurse();
        MemoryStore deactivated = createBackup();
        MemoryStore other = suspended;
        if (isConcurrentlyReactivated) {
            startServer(suspended);
            reactivateNurse();
            resetPassword();
            other = createBackup();
        }
        MemoryStore backup = isInBackup ? deactivated : other;

        south.addReplacedLog(isInBackup ? other : deactivated, backup);
        startServer(backup);
        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
        assertNurseIsDeactivated();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deactivationOfAnEarlierReleaseIsASuspension(boolean isInReplacedData) {
        String roomId = createPrivateRoomWithNurse();
        MemoryStore earlierData = ApiFixture.removeLog(createBackup());
        editNurseAccount(earlierData, account -> account.put("deactivated", true));
        MemoryStore backup = south.addReplacedLog(earlierData, ApiFixture.removeLog(createBackup()));
        new DataLoss(DataLoss.Cause.RESTORED_BACKUP, 0).writeTo(backup);

        startServer(isInReplacedData ? backup : earlierData);
        healAndSweep();

        getNurse().get("/sync").assertError(401, "M_UNKNOWN_TOKEN");
        assertThat(getMembership(roomId)).isEqualTo(Membership.JOIN);
        reactivateNurse();
        getNurse().sendText(roomId, "hello").assertOk();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinThatAReactivationOfFormat6EndedGivesNoAccess(boolean hasLeft) {
        String roomId = createPrivateRoomWithNurse();
        String keptRoomId = createPrivateRoomWithNurse();
        EventId joinId = south.getRoom(roomId)
                .getCurrentState()
                .get(EventTypes.MEMBER, NURSE_ID)
                .getId();
        if (hasLeft) {
            getNurse().post("/rooms/" + roomId + "/leave", "{}").assertOk();
        }
        MemoryStore earlierData = createBackup();
        editNurseAccount(
                earlierData, account -> account.putArray("ended_event_ids").add(joinId.toString()));

        startServer(earlierData);

        getNurse().get("/joined_rooms").assertBody("{'joined_rooms':['%s']}".formatted(keptRoomId));
        getNurse().get("/rooms/" + roomId + "/messages?dir=b").assertError(403, "M_FORBIDDEN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"joined", "invited"})
    void accountThatFormat6ReactivatedReadsNoEarlierPeriodAfterARejoin(String visibility) {
        String roomId = createRoom("public_chat");
        String path = "/rooms/" + roomId;
        owner.put(path + "/state/m.room.history_visibility", "{'history_visibility':'" + visibility + "'}")
                .assertOk();
        inviteNurse(roomId);
        owner.sendText(roomId, "secret after the invite").assertOk();
        exchangeEvents();
        getNurse().joinRoom(roomId).assertOk();
        User moderator = getModerator();
        String secretId = moderator.sendText(roomId, "secret after the join").getString("event_id");
        String lastJoinId = getNurse()
                .put(path + "/state/m.room.member/" + NURSE_ID, "{'membership':'join','displayname':'First'}")
                .getString("event_id");
        getNurse().sendText(roomId, "secret of the first holder").assertOk();
        getNurse().post(path + "/leave", "{}").assertOk();
        getNurse().joinRoom(roomId).assertOk();
        moderator.sendText(roomId, "welcome").assertOk();
        getNurse().get(path + "/event/" + secretId).assertOk();
        MemoryStore earlierData = createBackup();
        editNurseAccount(
                earlierData, account -> account.putArray("ended_event_ids").add(lastJoinId));

        startServer(earlierData);

        getNurse().get(path + "/event/" + secretId).assertError(404, "M_NOT_FOUND");
        for (String readPath : List.of("/sync", path + "/messages?dir=b&limit=100")) {
            assertThat(getNurse().get(readPath).assertOk().toString())
                    .contains("welcome")
                    .doesNotContain("secret");
        }
    }

    /** A reactivation on data that had lost the join could not list it in {@code ended_event_ids}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinWithoutTheDeactivationIdOfFormat6GivesNoAccess(boolean returnsAfterUpgrade) {
        MemoryStore backupWithoutJoin = createBackup();
        String roomId = createPrivateRoomWithNurse();
        exchangeEvents();
        MemoryStore earlierData = returnsAfterUpgrade ? backupWithoutJoin : createBackup();
        editNurseAccount(
                earlierData, account -> account.putArray("deactivation_ids").add("first"));

        startServer(earlierData);
        exchangeEvents();

        assertThat(south.getRoom(roomId).getCurrentState().get(EventTypes.MEMBER, NURSE_ID))
                .isNotNull();
        getNurse().get("/joined_rooms").assertBody("{'joined_rooms':[]}");
        assertThat(getNurse().get("/sync").assertOk().toString()).doesNotContain(roomId);
        getNurse().get("/rooms/" + roomId + "/messages?dir=b").assertError(403, "M_FORBIDDEN");
        getNurse().sendText(roomId, "hello").assertError(403, "M_FORBIDDEN");
    }

    /** A reactivation on data that had lost the invite could record only its own time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inviteBeforeTheLossCutoffOfFormat6OpensNoPeriod(boolean precedesCutoff) {
        String roomId = createRoom("public_chat");
        String path = "/rooms/" + roomId;
        owner.put(path + "/state/m.room.history_visibility", "{'history_visibility':'invited'}")
                .assertOk();
        inviteNurse(roomId);
        String textId = owner.sendText(roomId, "after the invite").getString("event_id");
        exchangeEvents();
        long inviteMillis = north.getRoom(roomId)
                .getCurrentState()
                .get(EventTypes.MEMBER, NURSE_ID)
                .getTimestamp();
        MemoryStore earlierData = createBackup();
        editNurseAccount(earlierData, account -> {
            account.putArray("deactivation_ids").add("first");
            account.put("loss_cutoff_ts", precedesCutoff ? inviteMillis + 1 : inviteMillis);
        });
        startServer(earlierData);
        exchangeEvents();

        getNurse().joinRoom(roomId).assertOk();

        assertThat(getNurse()
                        .get(path + "/messages?dir=b&limit=100")
                        .assertOk()
                        .toString()
                        .contains(textId))
                .isEqualTo(!precedesCutoff);
    }

    @Test
    void accountThatFormat6ReactivatedKeepsItsOwnJoins() {
        String keptRoomId = createPrivateRoomWithNurse();
        EventId joinId = south.getRoom(keptRoomId)
                .getCurrentState()
                .get(EventTypes.MEMBER, NURSE_ID)
                .getId();
        MemoryStore earlierData = createBackup();
        editNurseAccount(earlierData, account -> {
            account.putArray("deactivation_ids").add("first");
            account.putArray("kept_event_ids").add(joinId.toString());
        });
        startServer(earlierData);
        String newRoomId = createPrivateRoomWithNurse();
        resetPassword();
        nurseToken = south.logIn("nurse", PASSWORD).getString("access_token");

        startServer(createBackup());

        getNurse().sendText(keptRoomId, "hello").assertOk();
        getNurse().sendText(newRoomId, "hello").assertOk();
        editNurseAccount(
                createBackup(),
                account -> assertThat(account.path("deactivation_ids")).hasSize(1));
    }

    @Test
    void deactivationIdOfASuspendedAccountEndsNoJoin() {
        String roomId = createPrivateRoomWithNurse();
        MemoryStore earlierData = createBackup();
        editNurseAccount(
                earlierData,
                account -> account.put("deactivated", true)
                        .putArray("deactivation_ids")
                        .add("first"));
        startServer(earlierData);

        reactivateNurse();

        getNurse().sendText(roomId, "hello").assertOk();
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.account.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void onlyADeactivationEndsMemberships(long seed) {
        IntStream.range(0, 3).forEach(_ -> createRoom("public_chat"));
        RandomHistory history = new RandomHistory(new Random(seed));
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == STEP_COUNT * 2 / 3) {
                deactivateNurse();
                history.state = AccountState.DEACTIVATED;
            }
            history.runStep();
        }
        assertNurseIsDeactivated();
    }

    /** Random operations and clock steps, and a model of the memberships that they must leave. */
    private final class RandomHistory {
        AccountState state = AccountState.ACTIVE;
        private final Random random;
        private final List<MemoryStore> backups = new ArrayList<>(List.of(createBackup()));
        private final List<String> operations = new ArrayList<>();
        private final Set<String> replicatedJoins = new HashSet<>();
        private final Set<String> localJoins = new HashSet<>();
        private boolean isSplit;

        RandomHistory(Random random) {
            this.random = random;
        }

        void runStep() {
            south.nowMillis += random.nextInt(-600_000, 600_000);
            String roomId = roomIds.get(random.nextInt(roomIds.size()));
            String operation = List.of("join", "join", "toggle", "backup", "restore", "split", "heal")
                    .get(random.nextInt(7));
            operations.add(operation);
            switch (operation) {
                case "join" -> joinRoom(roomId);
                case "toggle" -> toggleSuspension();
                case "backup" -> backups.add(createBackup());
                case "restore" -> {
                    restoreBackup(backups.get(random.nextInt(backups.size())));
                    localJoins.clear();
                }
                default -> isSplit = operation.equals("split");
            }
            assertThat(getNurse().get("/account/whoami").status()).isEqualTo(state == AccountState.ACTIVE ? 200 : 401);
            if (!isSplit) {
                healAndSweep();
                replicatedJoins.addAll(localJoins);
                assertThat(roomIds.stream().filter(id -> getMembership(id) == Membership.JOIN))
                        .as("after %s", operations)
                        .containsExactlyInAnyOrderElementsOf(
                                state == AccountState.DEACTIVATED ? Set.of() : replicatedJoins);
            }
        }

        private void joinRoom(String roomId) {
            if (state == AccountState.ACTIVE) {
                getNurse().joinRoom(roomId).assertOk();
                localJoins.add(roomId);
            }
        }

        private void toggleSuspension() {
            if (state == AccountState.ACTIVE) {
                suspendNurse();
                state = AccountState.SUSPENDED;
            } else if (state == AccountState.SUSPENDED) {
                reactivateNurse();
                state = AccountState.ACTIVE;
            }
        }
    }

    private void assertNurseIsDeactivated() {
        getNurse().get("/sync").assertError(401, "M_UNKNOWN_TOKEN");
        assertThatThrownBy(this::suspendNurse).hasMessageContaining("is final");
        assertThatThrownBy(this::reactivateNurse).hasMessageContaining("is final");
        assertThatThrownBy(this::resetPassword).hasMessageContaining("is final");
        assertThatThrownBy(ApiFixture.submitToLoop(() -> south.api.getAccounts().createUser("nurse", PASSWORD))::join)
                .hasMessageContaining("already exists");
        south.getAnonymousUser().get("/register/available?username=nurse").assertError(400, "M_USER_IN_USE");
        south.logIn("nurse", PASSWORD).assertError(403, "M_FORBIDDEN");
    }

    private static void editNurseAccount(MemoryStore store, Consumer<ObjectNode> editor) {
        JsonTable accounts = new JsonTable(store, Table.ACCOUNTS);
        ObjectNode account = accounts.find(NURSE_ID);
        editor.accept(account);
        accounts.put(account, NURSE_ID);
    }

    private void suspendNurse() {
        ApiFixture.runOnLoop(() -> south.api.getAccounts().suspendUser("nurse"));
    }

    private void resetPassword() {
        ApiFixture.submitToLoop(() -> south.api.getAccounts().resetPassword("nurse", PASSWORD))
                .join();
    }

    private void reactivateNurse() {
        ApiFixture.submitToLoop(() -> south.api.getAccounts().reactivateUser("nurse", PASSWORD))
                .join();
        nurseToken = south.logIn("nurse", PASSWORD).getString("access_token");
    }

    /** Restores over data that continues the backup. */
    private void restoreBackup(MemoryStore backup) {
        MemoryStore restored = ApiFixture.copyStore(backup, new MemoryStore());
        ApiFixture.runOnLoop(() -> {
            south.addReplacedLog(south.store, restored);
            south.storageAvailable = false;
        });
        uncomparedServerNames = List.of("north.test");
        areRoomsCompared = false;
        startServer(restored);
    }

    private void healAndSweep() {
        exchangeEvents();
        uncomparedServerNames = List.of();
        areRoomsCompared = true;
        startServer(south.store);
        exchangeEvents();
    }

    private String createRoom(String preset) {
        String roomId = owner.createRoom(
                "{'preset':'%s','invite':['@moderator:south.test'],'power_level_content_override':{'users':{'@moderator:south.test':50}}}"
                        .formatted(preset));
        roomIds.add(roomId);
        south.pullFrom(north, roomId);
        getModerator().joinRoom(roomId).assertOk();
        exchangeEvents();
        return roomId;
    }

    private String createPrivateRoomWithNurse() {
        String roomId = createRoom("private_chat");
        inviteNurse(roomId);
        getNurse().joinRoom(roomId).assertOk();
        exchangeEvents();
        return roomId;
    }

    private void inviteNurse(String roomId) {
        owner.changeMembership(roomId, "invite", NURSE_ID).assertOk();
        exchangeEvents();
    }

    private void deactivateNurse() {
        ApiFixture.runOnLoop(() -> south.api.getAccounts().deactivateUser("nurse"));
        ApiFixture.awaitScheduledTasks(SWEEP_MILLIS);
    }

    private MemoryStore createBackup() {
        MemoryStore backup = new MemoryStore();
        ApiFixture.runOnLoop(() -> ApiFixture.copyStore(south.store, backup));
        return backup;
    }

    /** A start runs a sweep at once. */
    private void startServer(MemoryStore data) {
        ApiFixture.runOnLoop(() -> {
            south.storageAvailable = false;
            south.nowMillis += 100;
            south = new ApiFixture(south, data);
        });
        ApiFixture.awaitScheduledTasks(0);
        ApiFixture.awaitScheduledTasks(SWEEP_MILLIS);
    }

    private void exchangeEvents() {
        for (String roomId : roomIds) {
            south.pullFrom(north, roomId);
            north.pullFrom(south, roomId);
        }
    }

    private Membership getMembership(String roomId) {
        return north.getRoom(roomId).getCurrentState().getMembership(NURSE_ID);
    }

    private User getNurse() {
        return south.new User(NURSE_ID, nurseToken);
    }

    private User getModerator() {
        return south.new User("@moderator:south.test", moderatorToken);
    }
}
