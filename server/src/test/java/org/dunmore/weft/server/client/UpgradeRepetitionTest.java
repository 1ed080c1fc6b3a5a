package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** What a replacement gets of the changes that its snapshot lacks, and who is told of the rest. */
@Tag("slow")
class UpgradeRepetitionTest extends UpgradeFixture {
    private final String roomId = createRoom(DEFAULT_VERSION, 150);

    @ParameterizedTest
    @ValueSource(strings = {"12", "org.dunmore.weft.1", "org.dunmore.weft.2", DEFAULT_VERSION})
    void restrictionsAreRepeatedInTheirSendersName(String version) {
        String oldId = createRoom(version, 150);
        String sealKey = EventTypes.SEAL + "/server:d.test";
        federation.splitOff(north);
        admin.changeMembership(oldId, "ban", guest.id).assertOk();
        admin.changeMembership(oldId, "kick", member.id).assertOk();
        setLevel(admin, oldId, moderator, 10);
        putState(admin, oldId, sealKey, "{'sealed':true}");
        String newId = upgradeRoom(creator, oldId);
        awaitMembership(newId, member, "join");
        federation.healSplit();

        awaitValue(newId, sealKey, "/sealed", "true");
        awaitMembership(newId, guest, "ban");
        awaitMembership(newId, member, "leave");
        awaitLevel(newId, moderator, "10");
        assertThat(Stream.of(
                                "m.room.member/" + guest.id,
                                "m.room.member/" + member.id,
                                EventTypes.POWER_LEVELS + "/",
                                sealKey)
                        .map(key -> readValue(newId, key + "?format=event", "/sender")))
                .containsOnly(admin.id);
        awaitRepetitionTimeout(newId);
        assertThat(listNotices(creator)).isEmpty();
    }

    @Test
    void liftedRestrictionsAreNotRepeatedAfterTheLossOfAllRecords() {
        federation.splitOff(north);
        admin.changeMembership(roomId, "ban", guest.id).assertOk();
        setLevel(admin, roomId, moderator, 0);
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        awaitLevel(newId, moderator, "0");
        creator.changeMembership(newId, "unban", guest.id).assertOk();
        setLevel(creator, newId, moderator, 50);
        federation.exchangeEvents();

        List.of(west, north).forEach(UpgradeRepetitionTest::restartWithoutRecords);
        awaitRepetitionTimeout(newId);

        awaitMembership(newId, guest, "leave");
        awaitLevel(newId, moderator, "50");
        assertThat(listNotices(creator)).isEmpty();
    }

    @Test
    void banThatAnEarlierReleaseHasCopiedAndAUserHasLiftedIsNotRepeated() {
        federation.splitOff(east);
        String banId = moderator
                .put("/rooms/" + roomId + "/state/m.room.member/" + member.id, "{'membership':'ban'}")
                .getString("event_id");
        String newId = upgradeRoom(creator, roomId);
        ObjectNode mark = Json.MAPPER
                .createObjectNode()
                .put("event_id", RoomId.parse(roomId).createEventId().toString());
        mark.putObject("basis").putArray(roomId).add(banId);
        authorCopy(newId, EventTypes.MEMBER, member.id, "'membership':'ban'", mark);
        creator.changeMembership(newId, "unban", member.id).assertOk();
        federation.healSplit();
        awaitMembership(newId, moderator, "join");
        awaitRepetitionTimeout(newId);

        awaitMembership(newId, member, "leave");
        assertThat(listNotices(creator)).isEmpty();
    }

    /** Release 0.5.0 writes a receipt for each change that it holds, but copies only those of its own users and, as the upgrader, all. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void banWithAReceiptOfAnEarlierReleaseIsRepeatedOrReported(boolean isReceiptOfUpgrader) {
        federation.splitOff(east);
        String banId = moderator
                .put("/rooms/" + roomId + "/state/m.room.member/" + guest.id, "{'membership':'ban'}")
                .getString("event_id");
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, admin, "join");
        ObjectNode content = Json.MAPPER.createObjectNode();
        content.putObject(UpgradeRecords.MARK_PROPERTY)
                .put("replaces", "")
                .putObject("basis")
                .putArray(roomId)
                .add(banId);
        ApiFixture server = isReceiptOfUpgrader ? west : north;
        ApiFixture.runOnLoop(() -> server.rooms.authorEvent(
                server.getRoom(newId),
                new EventBody(
                        (isReceiptOfUpgrader ? creator : admin).id,
                        UpgradeRecords.RECEIPT_TYPE,
                        Integer.toHexString((EventTypes.MEMBER + "/" + guest.id).hashCode()),
                        Json.MAPPER.writeValueAsBytes(content))));
        federation.exchangeEvents();
        federation.healSplit();
        awaitMembership(newId, moderator, "join");
        awaitRepetitionTimeout(newId);

        awaitMembership(newId, guest, isReceiptOfUpgrader ? "" : "ban");
        assertThat(listNoticeTexts(creator)).hasSize(isReceiptOfUpgrader ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moderatorsAreToldOnceOfABanThatItsSenderCannotRepeat(boolean hasSenderLeft) {
        federation.splitOff(east);
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        if (hasSenderLeft) {
            moderator.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        } else {
            setLevel(creator, newId, moderator, 0);
        }
        west.pullFrom(east, roomId);
        federation.healSplit();
        awaitRepetitionTimeout(newId);
        ApiFixture.runOnLoop(west::restartServer);
        setLevel(creator, newId, moderator, 50);
        awaitRepetitionTimeout(newId);

        awaitMembership(newId, member, "join");
        for (User recipient : List.of(creator, admin)) {
            assertThat(listNoticeTexts(recipient))
                    .singleElement()
                    .asString()
                    .contains("The ban of " + member.id + " by " + moderator.id, newId);
        }
        assertThat(listNotices(member)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noticeIsSentAgainIfOnlyItsRecordReturnsAfterARestore(boolean isUpgraded) {
        federation.splitOff(north);
        setLevel(admin, roomId, member, 30);
        if (isUpgraded) {
            upgradeRoom(creator, roomId);
        } else {
            setLevel(creator, roomId, member, 1);
        }
        north.gateway.mayLackRows = true;
        federation.healSplit();
        federation.awaitQuiescence();
        MemoryStore backup = north.copyStore();
        north.gateway.mayLackRows = false;
        ApiFixture.runOnLoop(north::restartServer);
        federation.awaitAssertions(() -> assertThat(listNotices(admin)).hasSize(1));

        ApiFixture restored = ApiFixture.submitToLoop(() -> {
                    ApiFixture server = new ApiFixture(north, backup);
                    server.addReplacedLog(north.store, server.store);
                    LogInbox.mergeRecords(server.gateway.replicatedStore);
                    return CompletableFuture.completedFuture(server);
                })
                .join();

        User restoredAdmin = restored.new User(admin.id, admin.accessToken);
        federation.awaitAssertions(() -> assertThat(listNotices(restoredAdmin)).hasSize(1));
    }

    @Test
    void serverThatReturnsAfterTheNoticeStillRepeatsItsBan() {
        federation.splitOff(east);
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        west.pullFrom(east, roomId);
        awaitRepetitionTimeout(newId);
        assertThat(listNotices(creator)).hasSize(1);

        federation.healSplit();
        awaitMembership(newId, member, "ban");
    }

    @Test
    void senderIsToldOfOtherConcurrentChanges() {
        federation.splitOff(north);
        putState(admin, roomId, TOPIC, "{'topic':'late'}");
        setLevel(admin, roomId, member, 30);
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        federation.awaitQuiescence();

        awaitValue(newId, TOPIC, "/topic", "original");
        awaitLevel(newId, member, "");
        assertThat(listNoticeTexts(admin))
                .singleElement()
                .asString()
                .contains("Your change of " + TOPIC, member.id + " to 30");
        assertThat(listNotices(creator)).isEmpty();
    }

    @Test
    void changesAfterTheUpgradeStayInTheirRoom() {
        String newId = upgradeAndMove(roomId);
        federation.awaitQuiescence();
        admin.changeMembership(roomId, "kick", moderator.id).assertOk();
        admin.changeMembership(roomId, "ban", member.id).assertOk();
        creator.changeMembership(newId, "ban", guest.id).assertOk();
        setLevel(creator, newId, admin, 0);
        federation.awaitQuiescence();

        List.of(moderator, member).forEach(user -> awaitMembership(newId, user, "join"));
        awaitMembership(roomId, guest, "");
        awaitLevel(roomId, admin, "100");
        assertThat(listNoticeTexts(admin))
                .singleElement()
                .asString()
                .contains("Your ban of " + member.id)
                .doesNotContain(moderator.id);
    }

    @Test
    void canceledOrLiftedBanIsNotRepeated() {
        federation.isolateServers();
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        List.of("ban", "unban")
                .forEach(action ->
                        admin.changeMembership(roomId, action, "@x:d.test").assertOk());
        setLevel(creator, roomId, moderator, 0);
        String newId = upgradeRoom(creator, roomId);
        setLevel(creator, newId, moderator, 50);
        federation.healSplit();
        awaitRepetitionTimeout(newId);

        awaitMembership(newId, member, "join");
        awaitValue(newId, "m.room.member/@x:d.test", "/membership", "");
        assertThat(listNotices(creator)).isEmpty();
    }

    @Test
    void moderatorsAreToldOfACopiedPromotionThatTheHealCancels() {
        federation.splitOff(north);
        admin.changeMembership(roomId, "ban", moderator.id).assertOk();
        setLevel(moderator, roomId, member, 25);
        federation.exchangeEvents();
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        awaitMembership(newId, moderator, "ban");
        federation.awaitQuiescence();

        awaitLevel(newId, member, "25");
        assertThat(listNoticeTexts(creator))
                .singleElement()
                .asString()
                .contains(member.id + " to 25", "still applies in the new one");
    }

    @Test
    void concurrentKickLiftsNoBanAndConcurrentInviteUndoesNoKick() {
        federation.splitOff(north);
        admin.changeMembership(roomId, "kick", member.id).assertOk();
        admin.changeMembership(roomId, "invite", guest.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        creator.changeMembership(newId, "ban", member.id).assertOk();
        List.of("invite", "kick")
                .forEach(action ->
                        creator.changeMembership(newId, action, guest.id).assertOk());
        federation.healSplit();
        awaitMembership(newId, admin, "join");
        federation.awaitQuiescence();

        awaitMembership(newId, member, "ban");
        awaitMembership(newId, guest, "leave");
    }

    @Test
    void markOfAnInviteSuppressesNoBan() {
        federation.splitOff(east);
        String banId = moderator
                .put("/rooms/" + roomId + "/state/m.room.member/" + guest.id, "{'membership':'ban'}")
                .getString("event_id");
        creator.changeMembership(roomId, "invite", guest.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        authorCopy(
                newId,
                EventTypes.MEMBER,
                guest.id,
                "'membership':'invite'",
                Json.MAPPER.createObjectNode().put("event_id", banId));
        federation.healSplit();

        awaitMembership(newId, guest, "ban");
    }

    /** The server of the earlier release has stopped between its two copies. */
    @Test
    void copyOfAnEarlierReleasePassesThroughALaterUpgrade() {
        String middleId = upgradeAndMove(roomId);
        String lastId = upgradeAndMove(middleId);
        ObjectNode mark = Json.MAPPER
                .createObjectNode()
                .put("event_id", RoomId.parse(roomId).createEventId().toString());

        authorCopy(middleId, EventTypes.MEMBER, member.id, "'membership':'ban'", mark);

        awaitMembership(lastId, member, "ban");
    }

    @Test
    void chainOfFortyUpgradesMovesItsMembersAndAConcurrentBan() {
        federation.splitOff(east);
        moderator.changeMembership(roomId, "ban", guest.id).assertOk();
        List<String> roomIds = new ArrayList<>(List.of(roomId));
        while (roomIds.size() <= 40) {
            roomIds.add(upgradeRoom(creator, roomIds.getLast()));
        }
        awaitMembership(roomIds.getLast(), member, "join");
        federation.healSplit();

        // A server fetches at most 32 replacements of one room in a day by itself.
        awaitMembership(roomIds.get(32), guest, "ban");
        federation.awaitQuiescence();
        awaitMembership(roomIds.get(33), moderator, "invite");
        ApiFixture.runOnLoop(east::restartServer);
        awaitMembership(roomIds.getLast(), guest, "ban");
        assertThat(getState(moderator, roomIds.getLast(), TOPIC).path("topic").stringValue())
                .isEqualTo("original");
    }

    private static void restartWithoutRecords(ApiFixture server) {
        ApiFixture.runOnLoop(() -> {
            List<byte[]> keys = new ArrayList<>();
            server.store.scanPrefix(Table.UPGRADE_LINKS.createKey(), (key, _) -> keys.add(key));
            keys.forEach(server.store::delete);
        });
        RoomUpgradeTest.restartWithoutFinishedSteps(server);
    }

    private static List<String> listNoticeTexts(User user) {
        return listNotices(user).stream()
                .map(notice -> notice.get("body").stringValue())
                .toList();
    }
}
