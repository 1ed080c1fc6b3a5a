package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.listBodies;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.requestUpgrade;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A replacement follows the resolved state of the old room. The creator, a moderator and an administrator have a server each. */
@Tag("slow")
class UpgradeReconciliationTest extends UpgradeFixture {
    private final String roomId = createRoom("org.dunmore.weft.2", 100);

    @Test
    void copiesAreUndoneWhenAThirdSideCancelsTheirOriginals() {
        federation.isolateServers();
        admin.changeMembership(roomId, "ban", moderator.id).assertOk();
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        setLevel(moderator, roomId, guest, 50);
        putState(moderator, roomId, TOPIC, "{'topic':'changed'}");
        String newId = upgradeRoom(creator, roomId);

        federation.splitOff(north);
        awaitMembership(newId, member, "ban");
        awaitLevel(newId, guest, "50");
        awaitValue(newId, TOPIC, "/topic", "changed");

        federation.healSplit();
        awaitMembership(newId, moderator, "ban");
        awaitMembership(newId, member, "join");
        awaitLevel(newId, guest, "");
        awaitValue(newId, TOPIC, "/topic", "original");
    }

    @Test
    void addressesReturnFromACanceledUpgrade() {
        creator.put("/rooms/" + roomId + "/state/m.room.history_visibility", "{'history_visibility':'world_readable'}")
                .assertOk();
        federation.exchangeEvents();
        moderator
                .put("/directory/room/#camp:b.test", "{'room_id':'%s'}".formatted(roomId))
                .assertOk();
        moderator
                .put("/directory/list/room/" + roomId, "{'visibility':'public'}")
                .assertOk();
        federation.splitOff(west);
        creator.changeMembership(roomId, "ban", admin.id).assertOk();
        awaitAddresses(upgradeRoom(admin, roomId));
        ApiFixture.runOnLoop(east::restartServer);
        federation.healSplit();
        awaitAddresses(roomId);
        awaitAddresses(upgradeRoom(creator, roomId));
    }

    @Test
    void demotionThatChangedNothingIsNotRepeatedWithoutLocalRecords() {
        federation.splitOff(north);
        setLevel(admin, roomId, moderator, 0);
        String newId = upgradeRoom(creator, roomId);
        setLevel(creator, newId, moderator, 0);
        federation.healSplit();
        awaitMembership(newId, admin, "join");
        federation.runBackgroundWork();
        setLevel(creator, newId, moderator, 75);
        federation.exchangeEvents();

        List.of(west, north).forEach(RoomUpgradeTest::restartWithoutFinishedSteps);
        federation.runBackgroundWork();
        awaitLevel(newId, moderator, "75");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void canceledUpgradeReopensTheRoomUnlessAUserHasClosedIt(boolean isClosedByUser) {
        federation.splitOff(north);
        setLevel(creator, roomId, admin, 50);
        if (isClosedByUser) {
            closeRoomManually(creator);
        }
        upgradeRoom(admin, roomId);
        federation.healSplit();
        if (!isClosedByUser) {
            awaitValue(roomId, EventTypes.POWER_LEVELS, "/events/" + EventTypes.REDACTION, "0");
            awaitValue(roomId, EventTypes.POWER_LEVELS, "/events_default", "0");
            member.sendText(roomId, "reopened").assertOk();
            federation.runBackgroundWork();
            closeRoomManually(admin);
        }

        federation.runBackgroundWork();
        member.sendText(roomId, "closed").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void markOnAnotherLevelDoesNotExemptAGrantFromALaterBan() {
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, admin, "join");
        awaitMembership(newId, moderator, "join");
        federation.splitOff(north);
        admin.post("/rooms/" + newId + "/leave", "{}").assertOk();
        setLevel(admin, roomId, member, 100);
        ApiFixture.runOnLoop(() -> {
            String content = "{'users':{'%s':1},'org.dunmore.weft.copy_of':{'event_id':'%s','replaces':'%s'}}"
                    .formatted(member.id, getLevelsId(north, roomId), getLevelsId(east, newId));
            east.rooms.authorEvent(
                    east.getRoom(newId),
                    new EventBody(
                            moderator.id,
                            EventTypes.POWER_LEVELS,
                            "",
                            content.replace('\'', '"').getBytes(UTF_8)));
        });
        federation.exchangeEvents();
        creator.changeMembership(newId, "ban", admin.id).assertOk();

        federation.healSplit();
        federation.runBackgroundWork();
        awaitLevel(newId, member, "");
    }

    @Test
    void intermediateLevelIsNotCopied() {
        federation.splitOff(north);
        setLevel(creator, roomId, moderator, 20);
        String newId = upgradeRoom(creator, roomId);
        setLevel(admin, roomId, moderator, 10);
        setLevel(admin, roomId, moderator, 75);
        setLevel(admin, roomId, guest, 5);
        federation.healSplit();
        awaitLevel(newId, guest, "5");
        awaitLevel(newId, moderator, "20");
    }

    @Test
    void concurrentKickAndInviteLeaveTheUserInvited() {
        federation.splitOff(north);
        admin.changeMembership(roomId, "kick", member.id).assertOk();
        admin.changeMembership(roomId, "invite", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, member, "join");
        federation.healSplit();
        awaitMembership(newId, member, "invite");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void banInTheReplacementUndoesOnlyConcurrentCopies(boolean isConcurrent) {
        String newId = upgradeRoom(creator, roomId);
        List.of(admin, moderator).forEach(user -> awaitMembership(newId, user, "join"));
        federation.splitOff(north);
        setLevel(moderator, roomId, guest, 50);
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        awaitLevel(newId, guest, "50");
        awaitMembership(newId, member, "ban");
        if (!isConcurrent) {
            federation.healSplit();
        }
        admin.changeMembership(newId, "ban", moderator.id).assertOk();
        federation.healSplit();
        federation.runBackgroundWork();
        awaitLevel(newId, guest, isConcurrent ? "" : "50");
        awaitMembership(newId, member, isConcurrent ? "join" : "ban");
    }

    @Test
    void forgedMarkDoesNotAdmitARefusedPromotion() {
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, admin, "join");
        // Nobody else can repeat the demotion in the old room.
        creator.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        setLevel(creator, newId, admin, 50);
        federation.exchangeEvents();
        setLevel(admin, roomId, guest, 100);
        String grantId = getState(admin, roomId, EventTypes.POWER_LEVELS)
                .get("org.dunmore.weft.revision")
                .stringValue();
        authorMarkedLevel(
                newId,
                guest,
                "{\"event_id\":\"%s\",\"replaces\":%s}"
                        .formatted(
                                grantId,
                                getState(admin, newId, EventTypes.POWER_LEVELS).get("org.dunmore.weft.revision")));
        federation.runBackgroundWork();
        assertThat(readValue(newId, EventTypes.POWER_LEVELS, "/users/" + guest.id))
                .isIn("", "1");
    }

    @Test
    void editThatKeepsTheMarkOfACopyStays() {
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, admin, "join");
        setLevel(creator, roomId, guest, 10);
        awaitLevel(newId, guest, "10");
        federation.exchangeEvents();
        authorMarkedLevel(
                newId,
                moderator,
                getState(admin, newId, EventTypes.POWER_LEVELS)
                        .get("org.dunmore.weft.copy_of")
                        .toString());
        federation.runBackgroundWork();
        awaitLevel(newId, moderator, "1");
    }

    /** Sets the level of {@code target} to 1, as a server would that does not remove a client's {@code mark}. */
    private void authorMarkedLevel(String id, User target, String mark) {
        byte[] content = "{\"users\":{\"%s\":1},\"org.dunmore.weft.copy_of\":%s}"
                .formatted(target.id, mark)
                .getBytes(UTF_8);
        ApiFixture.runOnLoop(() -> north.rooms.authorEvent(
                north.getRoom(id), new EventBody(admin.id, EventTypes.POWER_LEVELS, "", content)));
    }

    @Test
    void guestOfABrieflyPublicRoomIsMoved() {
        federation.splitOff(east);
        putState(moderator, roomId, EventTypes.JOIN_RULES, "{'join_rule':'public'}");
        guest.joinRoom(roomId).assertOk();
        putState(moderator, roomId, EventTypes.JOIN_RULES, "{'join_rule':'invite'}");
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        awaitMembership(newId, guest, "join");
    }

    @Test
    void memberWhoseMoveAMergeCancelsIsMovedAgain() {
        federation.splitOff(east);
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, admin, "join");
        federation.splitOff(west);
        putState(creator, newId, EventTypes.JOIN_RULES, "{'join_rule':'private'}");
        putState(creator, newId, EventTypes.JOIN_RULES, "{'join_rule':'invite'}");
        federation.awaitAssertions(
                () -> assertThat(RandomUpgradesTest.listJoinedRooms(moderator)).contains(newId));
        federation.healSplit();
        awaitMembership(newId, moderator, "join");
    }

    @Test
    void concurrentLevelsDoNotReopenARoomOfVersion12() {
        String oldId = createRoom("12", 150);
        federation.splitOff(north);
        setLevel(admin, oldId, moderator, 10);
        upgradeRoom(creator, oldId);
        federation.healSplit();
        awaitLevel(oldId, moderator, "10");
        awaitValue(oldId, EventTypes.POWER_LEVELS, "/events_default", "50");

        putState(creator, oldId, EventTypes.POWER_LEVELS, "{'events_default':0}");
        federation.runBackgroundWork();
        member.sendText(oldId, "reopened by the creator").assertOk();
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", "org.dunmore.weft.2"})
    void administratorUpgradesARoomWhoseCreatorHasLeft(String version) {
        String oldId = createRoom(version, 150);
        requestUpgrade(admin, oldId).assertError(403, "M_FORBIDDEN");
        String forgedId = admin.createRoom(
                "{'preset':'public_chat','creation_content':{'predecessor':{'room_id':'%s'}}}".formatted(oldId));
        putState(admin, oldId, "org.dunmore.weft.tombstone", "{'replacement_room':'%s'}".formatted(forgedId));
        creator.post("/rooms/" + oldId + "/leave", "{}").assertOk();
        federation.runBackgroundWork();
        requestUpgrade(moderator, oldId).assertError(403, "M_FORBIDDEN");

        String newId = upgradeRoom(admin, oldId);

        federation.awaitAssertions(() ->
                assertThat(RandomUpgradesTest.listJoinedRooms(member)).containsExactlyInAnyOrder(roomId, oldId, newId));
        assertThat(upgradeRoom(admin, oldId)).isEqualTo(newId).isNotEqualTo(forgedId);
        assertThat(listBodies(member, oldId)).contains("This room continues in " + newId);
        member.sendText(oldId, "closed").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void laterRedactionReachesTheCopies() {
        String topicId = moderator
                .put("/rooms/" + roomId + "/state/" + TOPIC, "{'topic':'secret'}")
                .getString("event_id");
        String banId = moderator
                .put("/rooms/" + roomId + "/state/m.room.member/" + guest.id, "{'membership':'ban','reason':'secret'}")
                .getString("event_id");
        federation.exchangeEvents();
        String middleId = upgradeRoom(creator, roomId);
        String lastId = upgradeRoom(creator, middleId);
        awaitValue(lastId, TOPIC, "/topic", "secret");
        awaitMembership(lastId, moderator, "join");

        moderator.put("/rooms/" + roomId + "/redact/" + topicId + "/1", "{}").assertOk();
        moderator.put("/rooms/" + roomId + "/redact/" + banId + "/2", "{}").assertOk();

        for (String newId : List.of(middleId, lastId)) {
            federation.awaitAssertions(() -> assertThat(creator.get("/rooms/" + newId + "/messages?dir=b&limit=100")
                            .assertOk()
                            .toString())
                    .doesNotContain("secret"));
            awaitMembership(newId, guest, "ban");
        }
    }

    @Test
    void noticeOfAnOverriddenChangeSurvivesARestart() {
        federation.splitOff(east);
        setLevel(creator, roomId, member, 1);
        setLevel(moderator, roomId, member, 30);
        federation.healSplit();
        ApiFixture.runOnLoop(east::restartServer);
        federation.awaitAssertions(() -> assertThat(RandomUpgradesTest.listJoinedRooms(moderator).stream()
                        .flatMap(id -> listBodies(moderator, id).stream()))
                .singleElement()
                .asString()
                .contains("was overridden"));
    }

    @ParameterizedTest
    @MethodSource("org.dunmore.weft.server.client.RandomUpgradesTest#listSeeds")
    void untouchedEntriesEqualTheResolvedStateAfterAThreeWaySplit(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<User> users = List.of(creator, admin, moderator, member, guest);
        federation.isolateServers();
        for (int step = 0; step < 24; step++) {
            int senderIndex = random.nextInt(3);
            requestRandomChange(
                    random, users.get(senderIndex), users.get(random.nextInt(senderIndex + 1, users.size())));
        }
        String newId = upgradeRoom(creator, roomId);
        federation.splitOff(random.nextInt(3) == 0 ? east : north);
        federation.runBackgroundWork();
        federation.healSplit();

        federation.awaitAssertions(() -> assertThat(readEntries(newId, users)).isEqualTo(readEntries(roomId, users)));
        federation.awaitAssertions(() -> {
            String path = "/rooms/" + newId + "/messages?dir=b&limit=1";
            List<String> lastIds = creator.get(path).assertOk().findValuesAsString("event_id");
            federation.runBackgroundWork();
            assertThat(creator.get(path).assertOk().findValuesAsString("event_id"))
                    .as("the last event of an idle room")
                    .isEqualTo(lastIds);
        });
        assertThat(readEntries(newId, users)).isEqualTo(readEntries(roomId, users));
    }

    /** The server refuses a change for which an earlier one has removed the right. */
    private void requestRandomChange(SplittableRandom random, User sender, User target) {
        String statePath = "/rooms/" + roomId + "/state/";
        Reply reply = switch (random.nextInt(9)) {
            case 0, 1, 2 ->
                sender.changeMembership(
                        roomId, List.of("ban", "kick", "unban", "invite").get(random.nextInt(4)), target.id);
            case 3 -> target.joinRoom(roomId);
            case 4 ->
                sender.put(statePath + "x.setting/" + random.nextInt(2), "{'value':%d}".formatted(random.nextInt(100)));
            case 5 ->
                sender.put(
                        statePath + EventTypes.JOIN_RULES,
                        "{'join_rule':'%s'}".formatted(random.nextBoolean() ? "public" : "invite"));
            default -> {
                ObjectNode levels = (ObjectNode) getState(sender, roomId, EventTypes.POWER_LEVELS);
                if (random.nextInt(4) == 0) {
                    levels.put("ban", 25 * random.nextInt(1, 4));
                } else {
                    levels.withObjectProperty("users").put(target.id, 25 * random.nextInt(4));
                }
                yield sender.put(statePath + EventTypes.POWER_LEVELS, levels.toString());
            }
        };
        assertThat(reply.status()).isLessThan(500);
    }

    private Map<String, Object> readEntries(String id, List<User> users) {
        Map<String, Object> entries = new TreeMap<>();
        users.forEach(user -> entries.put(
                user.id,
                readValue(id, "m.room.member/" + user.id, "/membership").replace("leave", "")));
        List.of("x.setting/0", "x.setting/1").forEach(key -> entries.put(key, readValue(id, key, "/value")));
        entries.put("join_rule", readValue(id, EventTypes.JOIN_RULES, "/join_rule"));
        ObjectNode levels = (ObjectNode) getState(creator, id, EventTypes.POWER_LEVELS);
        if (id.equals(roomId)) {
            // These entries close the old room.
            levels.put("events_default", 0).withObjectProperty("events").remove(EventTypes.REDACTION);
        }
        entries.put("levels", LevelDocument.parseContent(levels));
        return entries;
    }

    private void closeRoomManually(User user) {
        ObjectNode levels = (ObjectNode) getState(user, roomId, EventTypes.POWER_LEVELS);
        putState(
                user,
                roomId,
                EventTypes.POWER_LEVELS,
                levels.put("events_default", 50).toString());
    }

    private static EventId getLevelsId(ApiFixture server, String id) {
        return requireNonNull(server.getRoom(id).getCurrentState().get(EventTypes.POWER_LEVELS, ""))
                .getId();
    }

    private void awaitAddresses(String expectedId) {
        federation.awaitAssertions(() -> {
            assertThat(moderator.get("/directory/room/#camp:b.test").getString("room_id"))
                    .isEqualTo(expectedId);
            assertThat(moderator.get("/publicRooms").assertOk().findValuesAsString("room_id"))
                    .containsExactly(expectedId);
        });
    }
}
