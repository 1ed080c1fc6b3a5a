package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.gateway.StrippedState;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Which memberships the deactivations of a user on South end, through restores, splits and heals. */
class ReactivationTest {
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
    private volatile boolean isRecovering;

    /** Whether a member has confirmed the rooms, so that a recovery waits only for servers outside them. */
    private volatile boolean areRoomsCompared;

    /** Limits {@code mayLackEvents(null)} to a reactivation, because a denied request would wait for the recovery. */
    private volatile boolean isReactivating;

    private volatile boolean isLossSuspected;

    ReactivationTest() {
        south.gateway.recovery = new FinishedRecovery() {
            @Override
            public boolean isLossSuspected() {
                return isLossSuspected;
            }

            @Override
            public boolean mayLackEvents(@Nullable RoomId roomId) {
                return isRecovering && (roomId != null || isReactivating);
            }

            @Override
            public boolean isRecovering(RoomId roomId) {
                return isRecovering && !areRoomsCompared;
            }
        };
    }

    @AfterEach
    void stopSweeps() {
        ApiFixture.runOnLoop(() -> south.storageAvailable = false);
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.reactivation.seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void accountHasExactlyTheMembershipsThatFollowItsLastDeactivation(long seed) {
        IntStream.range(0, 3).forEach(_ -> createRoom("public_chat"));
        RandomHistory history = new RandomHistory(new Random(seed));
        for (int step = 0; step < STEP_COUNT; step++) {
            history.runStep();
        }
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
        reactivateNurse();
        owner.sendText(roomId, "secret").assertOk();

        exchangeEvents();
        assertNoAccess(roomId);
        healAndSweep();
        assertNoAccess(roomId);
        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roomIsHiddenWhileItsLeaveWaitsForTheRecovery(boolean isKicked) {
        String roomId = createRoom("private_chat");
        inviteNurse(roomId);
        getNurse().joinRoom(roomId).assertOk();
        MemoryStore backup = createBackup();
        deactivateNurse();
        reactivateNurse();
        restoreBackup(backup);
        getModerator().sendText(roomId, "secret").assertOk();
        if (isKicked) {
            getModerator().changeMembership(roomId, "kick", NURSE_ID).assertOk();
        }

        assertNoAccess(roomId);
        healAndSweep();
        assertNoAccess(roomId);
        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"createRoom", "initial_state", "state", "profile", "erasure"})
    void laterMembershipOutlastsASweep(String change) {
        deactivateNurse();
        reactivateNurse();
        String roomId = getNurse()
                .createRoom(
                        change.equals("initial_state")
                                ? "{'initial_state':[{'type':'m.room.member','state_key':'%s','content':{'membership':'join'}}]}"
                                        .formatted(NURSE_ID)
                                : "{}");
        Room room = south.getRoom(roomId);
        switch (change) {
            case "state" ->
                getNurse()
                        .put("/rooms/" + roomId + "/state/m.room.member/" + NURSE_ID, "{'membership':'join'}")
                        .assertOk();
            case "profile" ->
                getNurse()
                        .put("/profile/" + NURSE_ID + "/displayname", "{'displayname':'Nurse'}")
                        .assertOk();
            case "erasure" ->
                ApiFixture.runOnLoop(() -> room.eraseContent(
                        room.getCurrentState().get(EventTypes.MEMBER, NURSE_ID).getPosition(), null));
            default -> {}
        }
        startServer(south.store);

        getNurse().sendText(roomId, "hello").assertOk();
    }

    @Test
    void joinOfALostReactivationIsKeptAfterABackwardClockStep() {
        String roomId = createRoom("public_chat");
        deactivateNurse();
        MemoryStore snapshot = createBackup();
        south.nowMillis -= 86_400_000;
        reactivateNurse();
        getNurse().joinRoom(roomId).assertOk();
        exchangeEvents();

        startServer(snapshot);
        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.JOIN);
    }

    @Test
    void restoreReturnsNoEarlierInviteFromAnotherServer() {
        RoomId roomId = RoomId.parse("!" + "A".repeat(43));
        Runnable addInvite = () -> south.gateway.addInvite(
                NURSE_ID,
                roomId,
                EventId.parse("$" + "A".repeat(43)),
                StrippedState.createMemberBody(owner.id, NURSE_ID, Membership.INVITE));
        ApiFixture.runOnLoop(addInvite);
        MemoryStore backup = createBackup();
        deactivateNurse();
        reactivateNurse();

        ApiFixture.runOnLoop(addInvite);
        restoreBackup(backup);

        assertThat(getNurse().get("/sync").assertOk().at("/rooms/invite")).isEmpty();
    }

    @Test
    void inviteThatWasLostAtTheReactivationIsEnded() {
        String roomId = createRoom("private_chat");
        MemoryStore backup = createBackup();
        inviteNurse(roomId);
        restoreBackup(backup);
        deactivateNurse();
        reactivateNurse();

        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @Test
    void lostInviteThatArrivesAfterTheRecoveryIsEnded() {
        assertLateInviteIsEnded(() -> toggleNurse(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deactivationAfterTheRecoveryEndsALostInvite(boolean restartsBeforeReactivation) {
        assertLateInviteIsEnded(() -> {
            isRecovering = false;
            isLossSuspected = true;
            deactivateNurse();
            isLossSuspected = !restartsBeforeReactivation;
            startServer(south.store);
            reactivateNurse();
        });
    }

    @Test
    void deactivationAfterTheRecoveryAndARestartEndsALostInvite() {
        assertLateInviteIsEnded(() -> {
            finishRecoveryAndRestart();
            toggleNurse(2);
        });
    }

    @Test
    void inviteWithASlowClockIsKeptLongAfterALoss() {
        restoreBackup(createBackup());
        south.nowMillis -= 86_400_000;
        finishRecoveryAndRestart();
        south.nowMillis += 86_400_000;

        String roomId = inviteWithASlowClock(false);

        getNurse().joinRoom(roomId).assertOk();
    }

    /** A server suspects a loss until the end of the run in which it recovers. */
    private void finishRecoveryAndRestart() {
        isLossSuspected = true;
        startServer(south.store);
        isLossSuspected = false;
        isRecovering = false;
        startServer(south.store);
    }

    @Test
    void lostInviteOfAnUnfollowedRoomIsEnded() {
        assertLateInviteIsEnded(createUnfollowedRoom(), () -> toggleNurse(2));
    }

    @Test
    void lostInviteIsEndedInARoomThatIsJoinedAfterTheReactivation() {
        String roomId = createUnfollowedRoom();
        owner.changeMembership(roomId, "invite", "@moderator:south.test").assertOk();
        exchangeEvents();

        assertLateInviteIsEnded(roomId, () -> {
            toggleNurse(2);
            isRecovering = false;
            startServer(south.store);
            getModerator().joinRoom(roomId).assertOk();
        });
    }

    @Test
    @ExpectedToFail("only its timestamp shows that a lost invite precedes the reactivation")
    void lostInviteWithAFastClockIsEnded() {
        String roomId = createRoom("private_chat");
        MemoryStore backup = createBackup();
        north.nowMillis += 600_000;
        owner.changeMembership(roomId, "invite", NURSE_ID).assertOk();
        restoreBackup(backup);
        toggleNurse(2);

        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @Test
    void inviteWithAFastClockIsKeptDuringTheRecovery() {
        String roomId = createRoom("private_chat");
        restoreBackup(createBackup());
        toggleNurse(2);
        north.nowMillis += 600_000;

        inviteNurse(roomId);

        getNurse().joinRoom(roomId).assertOk();
    }

    /** A recovery fetches no room in which the server has only an invite. */
    private void assertLateInviteIsEnded(Runnable changeHolder) {
        assertLateInviteIsEnded(createRoom("private_chat"), changeHolder);
    }

    private void assertLateInviteIsEnded(String roomId, Runnable changeHolder) {
        MemoryStore backup = createBackup();
        inviteNurse(roomId);
        restoreBackup(backup);
        changeHolder.run();
        isRecovering = false;
        startServer(south.store);

        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @Test
    void lostInviteThatIsDeliveredAgainIsDeclinedAfterAJoinAttempt() {
        String roomId = owner.createRoom("{'preset':'private_chat','invite':['%s']}".formatted(NURSE_ID));
        restoreBackup(createBackup());
        toggleNurse(2);
        healAndSweep();
        Room room = north.getRoom(roomId);
        ApiFixture.runOnLoop(() -> south.gateway.addInvite(
                NURSE_ID,
                room.getId(),
                room.getCurrentState().get(EventTypes.MEMBER, NURSE_ID).getId(),
                StrippedState.createMemberBody(owner.id, NURSE_ID, Membership.INVITE)));

        roomIds.add(roomId);
        exchangeEvents();
        assertThat(getNurse().joinRoom(roomId).status()).isEqualTo(403);
        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
        assertNoAccess(roomId);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -86_400_000})
    void inviteAfterAReactivationInARecoveryIsKept(long clockStepMillis) {
        String roomId = createRoom("private_chat");
        restoreBackup(createBackup());
        deactivateNurse();
        reactivateNurse();
        south.nowMillis += clockStepMillis;
        healAndSweep();
        north.nowMillis = south.nowMillis;

        inviteNurse(roomId);
        healAndSweep();

        getNurse().joinRoom(roomId).assertOk();
    }

    @Test
    @ExpectedToFail("South receives the same as in lostInviteThatArrivesAfterTheRecoveryIsEnded")
    void inviteWithASlowClockIsKeptAfterTheRecovery() {
        assertInviteWithASlowClockIsKept(true);
    }

    @Test
    @ExpectedToFail("during a recovery only the timestamp tells a new invite from a lost one")
    void inviteWithASlowClockIsKeptDuringTheRecovery() {
        assertInviteWithASlowClockIsKept(false);
    }

    private void assertInviteWithASlowClockIsKept(boolean hasRecoveryEnded) {
        String roomId = createRoom("private_chat");
        south.nowMillis += 600_000;
        restoreBackup(createBackup());
        deactivateNurse();
        reactivateNurse();
        if (hasRecoveryEnded) {
            healAndSweep();
        }

        inviteNurse(roomId);
        healAndSweep();

        getNurse().joinRoom(roomId).assertOk();
    }

    @Test
    @ExpectedToFail("only a decline exempts a repeated invite, and the decline waits for the recovery")
    void repeatedInviteWithASlowClockIsKeptDuringTheRecovery() {
        String roomId = createRoom("private_chat");
        south.nowMillis += 600_000;
        restoreBackup(createBackup());
        toggleNurse(2);
        inviteNurse(roomId);
        startServer(south.store);
        exchangeEvents();

        owner.post("/rooms/" + roomId + "/invite", "{'user_id':'%s','reason':'again'}".formatted(NURSE_ID))
                .assertOk();
        exchangeEvents();

        getNurse().joinRoom(roomId).assertOk();
    }

    @Test
    void repeatedInviteWithASlowClockIsKept() {
        String roomId = inviteWithASlowClock(true);
        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);

        inviteNurse(roomId);
        healAndSweep();

        getNurse().joinRoom(roomId).assertOk();
    }

    @Test
    void inviteWithASlowClockIsKeptWithoutALoss() {
        String roomId = inviteWithASlowClock(false);

        getNurse().joinRoom(roomId).assertOk();
    }

    private String inviteWithASlowClock(boolean isRestored) {
        String roomId = createRoom("private_chat");
        south.nowMillis += 600_000;
        if (isRestored) {
            restoreBackup(createBackup());
        }
        toggleNurse(2);
        healAndSweep();
        inviteNurse(roomId);
        healAndSweep();
        return roomId;
    }

    @Test
    void leaveWaitsForEachServerThatMayHoldALostRedaction() {
        String roomId = createPrivateRoomWithNurse();
        restoreBackup(createBackup());
        areRoomsCompared = true;

        deactivateNurse();
        exchangeEvents();
        assertThat(getMembership(roomId)).isEqualTo(Membership.JOIN);

        healAndSweep();
        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @Test
    @ExpectedToFail("the leave would undo a lost redaction or invite, which only an uncompared server may hold")
    void leaveWaitsForNoServerOutsideTheRoom() {
        assertLeaveIsWrittenAfterTheRoomsComparison(createPrivateRoomWithNurse());
    }

    private void assertLeaveIsWrittenAfterTheRoomsComparison(String roomId) {
        restoreBackup(createBackup());
        areRoomsCompared = true;

        deactivateNurse();

        assertThat(south.getRoom(roomId).getCurrentState().getMembership(NURSE_ID))
                .isEqualTo(Membership.LEAVE);
    }

    @Test
    void deactivationOfDivergedDataKeepsTheEndedInvitesOfTheBackup() {
        String roomId = createRoom("private_chat");
        MemoryStore olderBackup = createBackup();
        inviteNurse(roomId);
        owner.put("/rooms/" + roomId + "/state/m.room.power_levels", "{'users':{}}")
                .assertOk();
        getModerator().changeMembership(roomId, "kick", NURSE_ID).assertOk();
        deactivateNurse();
        reactivateNurse();
        MemoryStore backup = createBackup();
        startServer(olderBackup);
        deactivateNurse();
        copyDivergedChanges(backup);
        startServer(backup);

        JsonNode account = new JsonTable(backup, Table.ACCOUNTS).find(NURSE_ID);
        assertThat(account.path("deactivation_ids")).hasSize(2);
        assertThat(account.path("ended_event_ids")).hasSize(1);
        reactivateNurse();
        exchangeEvents();
        assertNoAccess(roomId);
    }

    @Test
    void earlierRoomHasAnEmptyHistory() {
        String roomId = createPrivateRoomWithNurse();
        getNurse().sendText(roomId, "secret").assertOk();
        deactivateNurse();
        reactivateNurse();

        JsonNode page = getNurse().get("/rooms/" + roomId + "/messages?dir=b").assertOk();

        assertThat(page.propertyNames()).containsExactlyInAnyOrder("start", "chunk");
        assertNoAccess(roomId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"leave", "kick", "invite"})
    void lateRemovalGivesNoMessageToTheNextHolder(String change) {
        String roomId = createPrivateRoomWithNurse();
        restoreBackup(createBackup());
        deactivateNurse();
        getModerator().sendText(roomId, "secret").assertOk();
        if (change.equals("kick")) {
            getModerator().changeMembership(roomId, "kick", NURSE_ID).assertOk();
        }
        healAndSweep();
        reactivateNurse();
        if (change.equals("invite")) {
            inviteNurse(roomId);
            getNurse().post("/rooms/" + roomId + "/leave", "{}").assertOk();
        }

        assertNoAccess(roomId);
    }

    @Test
    void hiddenRoomThatIsJoinedAgainSyncsWithItsState() {
        String roomId = createRoom("public_chat");
        getNurse().joinRoom(roomId).assertOk();
        restoreBackup(createBackup());
        deactivateNurse();
        reactivateNurse();
        String token = getNurse().get("/sync").assertOk().path("next_batch").stringValue();

        getNurse().joinRoom(roomId).assertOk();

        assertThat(getNurse()
                        .get("/sync?since=" + token)
                        .assertOk()
                        .at("/rooms/join")
                        .toString())
                .contains(EventTypes.CREATE);
    }

    @Test
    void userSearchOmitsAHiddenRoom() {
        createPrivateRoomWithNurse();
        String query = "{'search_term':'owner'}";
        assertThat(getNurse().post("/user_directory/search", query).assertOk().path("results"))
                .hasSize(1);
        restoreBackup(createBackup());
        deactivateNurse();
        reactivateNurse();

        assertThat(getNurse().post("/user_directory/search", query).assertOk().path("results"))
                .isEmpty();
    }

    @Test
    void restoreKeepsTheJoinsOfDataThatLackedTheDeactivation() {
        assertJoinWithoutIdIsKept(true);
    }

    @Test
    @ExpectedToFail("only the replaced data tells a join without the last ID from an earlier holder's")
    void restoreKeepsTheJoinsOfLostDataThatLackedTheDeactivation() {
        assertJoinWithoutIdIsKept(false);
    }

    @Test
    void lostJoinWithAFastClockIsEnded() {
        String roomId = createRoom("private_chat");
        MemoryStore backup = createBackup();
        inviteNurse(roomId);
        south.eventClockOffsetMillis = 600_000;
        getNurse().joinRoom(roomId).assertOk();
        exchangeEvents();
        restoreBackup(backup);
        toggleNurse(2);
        startServer(south.store);

        healAndSweep();

        assertNoAccess(roomId);
    }

    private void assertJoinWithoutIdIsKept(boolean isReplacedDataReadable) {
        String roomId = createRoom("public_chat");
        String olderToken = nurseToken;
        MemoryStore olderBackup = createBackup();
        deactivateNurse();
        reactivateNurse();
        MemoryStore backup = createBackup();
        startServer(olderBackup);
        south.new User(NURSE_ID, olderToken).joinRoom(roomId).assertOk();
        exchangeEvents();

        if (isReplacedDataReadable) {
            copyDivergedChanges(backup);
        }
        startServer(backup);
        healAndSweep();

        getNurse().sendText(roomId, "hello").assertOk();
        deactivateNurse();
        exchangeEvents();
        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @Test
    void restoreKeepsTheJoinsOfAnActiveUserWhomTheBackupShowsAsDeactivated() {
        String earlierRoomId = createPrivateRoomWithNurse();
        String roomId = createRoom("public_chat");
        MemoryStore olderBackup = createBackup();
        restoreBackup(olderBackup);
        deactivateNurse();
        MemoryStore backup = createBackup();
        startServer(olderBackup);
        getNurse().joinRoom(roomId).assertOk();
        exchangeEvents();

        copyDivergedChanges(backup);
        startServer(backup);
        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.JOIN);
        assertThat(getMembership(earlierRoomId)).isEqualTo(Membership.LEAVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreKeepsAReactivatedAccountOfDivergedData(boolean backupHasDeactivation) {
        MemoryStore olderBackup = createBackup();
        if (backupHasDeactivation) {
            deactivateNurse();
            reactivateNurse();
        }
        String earlierRoomId = createPrivateRoomWithNurse();
        String earlierToken = nurseToken;
        MemoryStore backup = createBackup();
        startServer(olderBackup);
        deactivateNurse();
        reactivateNurse();
        String roomId = createPrivateRoomWithNurse();
        healAndSweep();

        assertThat(copyDivergedChanges(backup)).containsExactly(NURSE_ID);
        startServer(backup);
        healAndSweep();

        assertThat(south.new User(NURSE_ID, earlierToken).get("/account/whoami").status())
                .isEqualTo(401);
        assertThat(south.logIn("nurse", PASSWORD).status()).isEqualTo(403);
        reactivateNurse();
        getNurse().sendText(roomId, "hello").assertOk();
        assertThat(getMembership(earlierRoomId)).isEqualTo(Membership.LEAVE);
    }

    /** The number of deactivations and reactivations is 0 for an active account, 1 for a deactivated one, and so on. */
    @ParameterizedTest
    @CsvSource({"2, 0", "2, 1", "2, 2", "1, 2", "2, 3"})
    void restoreOverOlderDataActivatesNoAccountAndEndsNoRoom(int olderChangeCount, int backupChangeCount) {
        assertRestoreOverOlderDataIsSafe(olderChangeCount, backupChangeCount);
    }

    @Test
    void deactivationOfOlderDataEndsNoRoomOfARecreatedAccount() {
        assertRestoreOverOlderDataIsSafe(1, 0, this::recreateNurse);
    }

    @Test
    void restoreKeepsTheRoomsOfABackupWithASlowClock() {
        assertRestoreOverOlderDataIsSafe(2, 0, () -> south.eventClockOffsetMillis = -600_000);
    }

    @Test
    void restoreKeepsARoomOfTheBackupAfterALostProfileChange() {
        MemoryStore firstBackup = createBackup();
        String firstToken = nurseToken;
        toggleNurse(2);
        MemoryStore olderData = createBackup();
        startServer(firstBackup);
        nurseToken = firstToken;
        String roomId = createPrivateRoomWithNurse();
        MemoryStore backup = createBackup();
        getNurse()
                .put(
                        "/rooms/" + roomId + "/state/m.room.member/" + NURSE_ID,
                        "{'membership':'join','displayname':'Ward nurse'}")
                .assertOk();
        exchangeEvents();
        startServer(olderData);

        assertThat(copyDivergedChanges(backup)).containsExactly(NURSE_ID);
        startServer(backup);
        healAndSweep();
        reactivateNurse();

        getNurse().sendText(roomId, "hello").assertOk();
        deactivateNurse();
        exchangeEvents();
        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    @Test
    void recreatedAccountKeepsItsRoomsAfterAPasswordReset() {
        assertRestoreOverOlderDataIsSafe(1, 0, () -> {
            recreateNurse();
            resetNursePassword();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deactivationOfNewerDataEndsTheRoomsOfTheBackup(boolean isRecreated) {
        MemoryStore olderBackup = createBackup();
        String roomId = createPrivateRoomWithNurse();
        MemoryStore backup = createBackup();
        startServer(olderBackup);
        if (isRecreated) {
            recreateNurse();
        }
        deactivateNurse();

        assertRestoreEndsRoom(backup, roomId);
    }

    @Test
    void passwordResetIsNoCreationOfTheAccount() {
        MemoryStore olderBackup = createBackup();
        deactivateNurse();
        MemoryStore replacedData = createBackup();
        startServer(olderBackup);
        resetNursePassword();
        String roomId = createPrivateRoomWithNurse();
        MemoryStore backup = createBackup();
        startServer(replacedData);

        assertRestoreEndsRoom(backup, roomId);
    }

    @Test
    void copiedDeactivationPrecedesARecreatedAccount() {
        MemoryStore olderBackup = createBackup();
        deactivateNurse();
        assertThat(copyDivergedChanges(olderBackup)).isEmpty();
        recreateNurse();
        MemoryStore backup = createBackup();
        startServer(olderBackup);

        assertThat(copyDivergedChanges(backup)).containsExactly(NURSE_ID);
    }

    private void assertRestoreEndsRoom(MemoryStore backup, String roomId) {
        assertThat(copyDivergedChanges(backup)).isEmpty();
        startServer(backup);
        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.LEAVE);
    }

    /** Creates the account on data that lacks it, as on an empty disk. */
    private void recreateNurse() {
        MemoryStore data = createBackup();
        new JsonTable(data, Table.ACCOUNTS).delete(NURSE_ID);
        startServer(data);
        ApiFixture.submitToLoop(() -> south.api.getAccounts().createUser("nurse", PASSWORD))
                .join();
        logInNurse();
    }

    private void resetNursePassword() {
        ApiFixture.submitToLoop(() -> south.api.getAccounts().resetPassword("nurse", PASSWORD))
                .join();
        logInNurse();
    }

    @Test
    void restoreKeepsTheRoomsOfABackupThatLacksTheLastDeactivation() {
        String endedRoomId = createPrivateRoomWithNurse();
        toggleNurse(2);

        assertRestoreOverOlderDataIsSafe(2, 0);

        assertThat(getNurse().sendText(endedRoomId, "hello").status()).isEqualTo(403);
    }

    @Test
    @ExpectedToFail("a reactivation of format 5 leaves no record in the account")
    void deactivationOfOlderFormat5DataEndsNoRoomOfAReactivatedAccount() {
        MemoryStore olderData = createBackup();
        new JsonTable(olderData, Table.ACCOUNTS)
                .put(JsonFields.createObject().put("user_id", NURSE_ID).put("deactivated", true), NURSE_ID);
        String roomId = createPrivateRoomWithNurse();
        MemoryStore backup = createBackup();

        Accounts.copyDeactivations(olderData, backup, () -> new RoomRegistry(backup, south.identity, () -> 0));
        startServer(backup);
        healAndSweep();

        assertThat(getMembership(roomId)).isEqualTo(Membership.JOIN);
    }

    private void assertRestoreOverOlderDataIsSafe(int olderChangeCount, int backupChangeCount) {
        assertRestoreOverOlderDataIsSafe(olderChangeCount, backupChangeCount, () -> {});
    }

    private void assertRestoreOverOlderDataIsSafe(
            int olderChangeCount, int backupChangeCount, Runnable prepareAccount) {
        String roomId = createRoom("public_chat");
        String firstToken = nurseToken;
        MemoryStore firstBackup = createBackup();
        toggleNurse(olderChangeCount);
        MemoryStore olderData = createBackup();
        startServer(firstBackup);
        nurseToken = firstToken;
        prepareAccount.run();
        toggleNurse(backupChangeCount);
        boolean isActive = backupChangeCount % 2 == 0;
        if (isActive) {
            getNurse().joinRoom(roomId).assertOk();
            exchangeEvents();
        }
        MemoryStore backup = createBackup();
        startServer(olderData);

        List<String> unconfirmedUserIds = copyDivergedChanges(backup);
        startServer(backup);
        healAndSweep();

        assertThat(south.logIn("nurse", PASSWORD).status()).isEqualTo(403);
        assertThat(getMembership(roomId)).isEqualTo(isActive ? Membership.JOIN : Membership.NONE);
        assertThat(unconfirmedUserIds).containsExactly(NURSE_ID);
        reactivateNurse();
        assertThat(getNurse().sendText(roomId, "hello").status()).isEqualTo(isActive ? 200 : 403);
    }

    private void toggleNurse(int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            if (index % 2 == 0) {
                deactivateNurse();
            } else {
                reactivateNurse();
            }
        }
    }

    @Test
    void inviteOfTheBackupAdmitsNoNextHolderAfterARepeatedDeactivation() {
        assertInviteOfTheBackupIsEnded(true);
    }

    @Test
    void inviteOfTheBackupAdmitsNoNextHolderAfterOnlyAReactivation() {
        assertInviteOfTheBackupIsEnded(false);
    }

    @Test
    void inviteOfOlderDataAdmitsNoHolderOfTheBackup() {
        String roomId = createRoom("private_chat");
        MemoryStore backup = createBackup();
        toggleNurse(2);
        inviteNurse(roomId);

        copyDivergedChanges(backup);
        startServer(backup);
        reactivateNurse();
        exchangeEvents();

        assertNoAccess(roomId);
        healAndSweep();
        inviteNurse(roomId);
        getNurse().joinRoom(roomId).assertOk();
    }

    @Test
    @ExpectedToFail("the stores are those of restoreOverOlderDataActivatesNoAccountAndEndsNoRoom")
    void roomOfTheBackupAdmitsNoNextHolderAfterOnlyAReactivation() {
        String roomId = createRoom("private_chat");
        MemoryStore olderBackup = createBackup();
        getModerator().changeMembership(roomId, "invite", NURSE_ID).assertOk();
        getNurse().joinRoom(roomId).assertOk();
        MemoryStore backup = createBackup();
        startServer(olderBackup);
        toggleNurse(2);

        copyDivergedChanges(backup);
        startServer(backup);
        reactivateNurse();

        assertNoAccess(roomId);
    }

    private void assertInviteOfTheBackupIsEnded(boolean repeatsDeactivation) {
        String roomId = createRoom("private_chat");
        MemoryStore olderBackup = createBackup();
        inviteNurse(roomId);
        MemoryStore backup = createBackup();
        startServer(olderBackup);
        toggleNurse(2);

        assertThat(copyDivergedChanges(backup)).containsExactly(NURSE_ID);
        startServer(backup);
        assertThat(south.logIn("nurse", PASSWORD).status()).isEqualTo(403);
        if (repeatsDeactivation) {
            deactivateNurse();
        }
        reactivateNurse();

        assertNoAccess(roomId);
    }

    @Test
    void secondRestoreKeepsTheJoinsThatTheFirstKept() {
        String roomId = createRoom("public_chat");
        String olderToken = nurseToken;
        MemoryStore olderBackup = createBackup();
        toggleNurse(2);
        MemoryStore firstBackup = createBackup();
        MemoryStore secondBackup = createBackup();
        startServer(olderBackup);
        south.new User(NURSE_ID, olderToken).joinRoom(roomId).assertOk();
        exchangeEvents();

        copyDivergedChanges(firstBackup);
        startServer(firstBackup);
        assertThat(copyDivergedChanges(secondBackup)).isEmpty();
        startServer(secondBackup);
        healAndSweep();

        getNurse().sendText(roomId, "hello").assertOk();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasedEarlierJoinGivesNoHistoryToTheNextHolder(boolean isErasedAfterReactivation) {
        String roomId = createPrivateRoomWithNurse();
        owner.put("/rooms/" + roomId + "/state/m.room.history_visibility", "{'history_visibility':'joined'}")
                .assertOk();
        owner.sendText(roomId, "secret").assertOk();
        exchangeEvents();
        Room room = south.getRoom(roomId);
        int joinPosition =
                room.getCurrentState().get(EventTypes.MEMBER, NURSE_ID).getPosition();
        getNurse()
                .put("/rooms/" + roomId + "/state/m.room.member/" + NURSE_ID, "{'membership':'join','displayname':'N'}")
                .assertOk();
        if (!isErasedAfterReactivation) {
            ApiFixture.runOnLoop(() -> room.eraseContent(joinPosition, null));
        }
        deactivateNurse();
        reactivateNurse();
        if (isErasedAfterReactivation) {
            ApiFixture.runOnLoop(() -> room.eraseContent(joinPosition, null));
        }
        getModerator().changeMembership(roomId, "invite", NURSE_ID).assertOk();
        getNurse().joinRoom(roomId).assertOk();
        getModerator().sendText(roomId, "welcome").assertOk();

        assertThat(getNurse()
                        .get("/rooms/" + roomId + "/messages?dir=b&limit=100")
                        .assertOk()
                        .toString())
                .contains("welcome")
                .doesNotContain("secret");
    }

    @Test
    void erasedJoinThatReturnsAfterAReactivationIsEnded() {
        assertErasedJoinIsEnded(false);
    }

    @Test
    void erasedJoinThatReturnsAfterARestartIsEnded() {
        assertErasedJoinIsEnded(true);
    }

    private void assertErasedJoinIsEnded(boolean restarts) {
        String roomId = createRoom("private_chat");
        MemoryStore backup = createBackup();
        inviteNurse(roomId);
        getNurse().joinRoom(roomId).assertOk();
        exchangeEvents();
        restoreBackup(backup);
        deactivateNurse();
        reactivateNurse();
        if (restarts) {
            startServer(south.store);
        }

        exchangeEvents();
        Room room = south.getRoom(roomId);
        ApiFixture.runOnLoop(() -> room.eraseContent(
                room.getCurrentState().get(EventTypes.MEMBER, NURSE_ID).getPosition(), null));

        assertNoAccess(roomId);
    }

    /** Random operations, and a model of the memberships that they must and may leave. */
    private final class RandomHistory {
        private final Random random;
        private final List<MemoryStore> backups = new ArrayList<>(List.of(createBackup()));
        private final List<String> operations = new ArrayList<>();
        private final Set<String> permittedJoins = new HashSet<>();
        private final Set<String> permittedInvites = new HashSet<>();

        /** The joins of the present holder that North has, and those that a restore can still remove. */
        private final Set<String> replicatedJoins = new HashSet<>();

        private final Set<String> localJoins = new HashSet<>();

        private boolean isActive = true;
        private boolean isSplit;

        RandomHistory(Random random) {
            this.random = random;
        }

        void runStep() {
            north.nowMillis += 1000;
            south.nowMillis += 1000;
            int roomIndex = random.nextInt(roomIds.size());
            String operation = List.of(
                            "join", "join", "invite", "toggle", "toggle", "backup", "restore", "split", "heal")
                    .get(random.nextInt(9));
            operations.add(operation + roomIndex);
            switch (operation) {
                case "join" -> joinRoom(roomIds.get(roomIndex));
                case "invite" -> inviteToRoom(roomIds.get(roomIndex));
                case "toggle" -> toggleActivation();
                case "backup" -> backups.add(createBackup());
                case "restore" -> {
                    restoreBackup(backups.get(random.nextInt(backups.size())));
                    localJoins.clear();
                }
                default -> isSplit = operation.equals("split");
            }
            if (!isSplit) {
                healAndSweep();
                replicatedJoins.addAll(localJoins);
                assertRooms(
                        roomIds.stream()
                                .filter(roomId -> getMembership(roomId) == Membership.JOIN)
                                .toList(),
                        replicatedJoins,
                        permittedJoins);
            }
            if (isActive) {
                JsonNode rooms = getNurse().get("/sync").assertOk().path("rooms");
                assertRooms(
                        List.copyOf(rooms.path("join").propertyNames()),
                        isRecovering ? localJoins : replicatedJoins,
                        permittedJoins);
                assertRooms(List.copyOf(rooms.path("invite").propertyNames()), Set.of(), permittedInvites);
            }
        }

        private void joinRoom(String roomId) {
            if (isActive) {
                getNurse().joinRoom(roomId).assertOk();
                permittedJoins.add(roomId);
                localJoins.add(roomId);
            }
        }

        private void inviteToRoom(String roomId) {
            if (isActive && !isSplit && getMembership(roomId) != Membership.JOIN) {
                inviteNurse(roomId);
                permittedInvites.add(roomId);
            }
        }

        private void toggleActivation() {
            if (isActive) {
                deactivateNurse();
                List.of(permittedJoins, replicatedJoins, localJoins).forEach(Set::clear);
            } else {
                reactivateNurse();
                permittedInvites.clear();
            }
            isActive = !isActive;
        }

        private void assertRooms(List<String> actual, Set<String> required, Set<String> permitted) {
            assertThat(actual).as("after %s", operations).containsAll(required).isSubsetOf(permitted);
        }
    }

    private void assertNoAccess(String roomId) {
        User nurse = getNurse();
        assertThat(nurse.get("/sync").assertOk().path("rooms").toString()).doesNotContain(roomId);
        assertThat(nurse.get("/joined_rooms").assertOk().path("joined_rooms")).isEmpty();
        ApiFixture.Reply page = nurse.get("/rooms/" + roomId + "/messages?dir=b");
        StateEvent member = south.getRoom(roomId).getCurrentState().get(EventTypes.MEMBER, NURSE_ID);
        boolean hasJoined = Stream.iterate(member, Objects::nonNull, StateEvent::getReplacedEvent)
                .anyMatch(event -> event.getMembership() == Membership.JOIN);
        assertThat(page.status()).isIn(hasJoined ? List.of(200, 403) : List.of(403));
        assertThat(page.body().path("chunk")).isEmpty();
        assertThat(nurse.get("/rooms/" + roomId + "/state").status()).isEqualTo(403);
        assertThat(nurse.sendText(roomId, "hello").status()).isEqualTo(403);
        assertThat(nurse.joinRoom(roomId).status()).isEqualTo(403);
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

    private String createUnfollowedRoom() {
        String roomId = createRoom("private_chat");
        getModerator().post("/rooms/" + roomId + "/leave", "{}").assertOk();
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

    private void reactivateNurse() {
        isReactivating = true;
        ApiFixture.submitToLoop(() -> south.api.getAccounts().reactivateUser("nurse", PASSWORD))
                .join();
        isReactivating = false;
        logInNurse();
    }

    private void logInNurse() {
        nurseToken = south.logIn("nurse", PASSWORD).getString("access_token");
    }

    private MemoryStore createBackup() {
        MemoryStore backup = new MemoryStore();
        ApiFixture.runOnLoop(() -> ApiFixture.copyStore(south.store, backup));
        return backup;
    }

    /** Restores over data that continues the backup. No leave may be written before the other server has answered. */
    private void restoreBackup(MemoryStore backup) {
        MemoryStore restored = ApiFixture.copyStore(backup, new MemoryStore());
        ApiFixture.runOnLoop(() -> {
            Accounts.markDeactivationsUnconfirmed(restored);
            Accounts.copyCredentials(south.store, restored);
            south.storageAvailable = false;
        });
        isRecovering = true;
        startServer(restored);
        for (String roomId : roomIds) {
            Room room = south.getRoom(roomId);
            assertThat(room.getEvent(room.getLength() - 1).getTimestamp()).isLessThan(south.nowMillis);
        }
    }

    /** Applies to {@code backup} the steps of a restore over the running server's data, which does not continue it. */
    private List<String> copyDivergedChanges(MemoryStore backup) {
        List<String> unconfirmedUserIds = new ArrayList<>();
        Supplier<RoomRegistry> backupRooms = () -> new RoomRegistry(backup, south.identity, () -> 0);
        ApiFixture.runOnLoop(() -> {
            Accounts.markDeactivationsUnconfirmed(backup);
            unconfirmedUserIds.addAll(Accounts.copyDeactivations(south.store, backup, backupRooms));
            Accounts.keepCurrentMemberships(south.store, () -> south.rooms, backup, backupRooms);
            Accounts.endInvites(unconfirmedUserIds, south.store, () -> south.rooms, backup);
        });
        return unconfirmedUserIds;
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

    private void healAndSweep() {
        exchangeEvents();
        isRecovering = false;
        startServer(south.store);
        exchangeEvents();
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
