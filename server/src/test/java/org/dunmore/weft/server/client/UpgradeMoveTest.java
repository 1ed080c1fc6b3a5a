package org.dunmore.weft.server.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Declines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A move to a replacement continues the membership of the old room, once. */
class UpgradeMoveTest extends UpgradeFixture {
    private final String roomId = createRoom(DEFAULT_VERSION, 150);

    @Test
    void membersKeepTheirNamesOfTheOldRoom() {
        List.of(creator, moderator)
                .forEach(user -> putState(
                        user, roomId, "m.room.member/" + user.id, "{'membership':'join','displayname':'Night nurse'}"));
        String newId = upgradeAndMove(roomId);
        List.of(creator, moderator)
                .forEach(user -> awaitValue(newId, "m.room.member/" + user.id, "/displayname", "Night nurse"));
    }

    @Test
    void dataLossRepeatsNoMove() {
        moderator.put("/pushrules/global/room/" + roomId, "{'actions':[]}").assertOk();
        String newId = upgradeAndMove(roomId);
        moderator.delete("/pushrules/global/room/" + newId, "").assertOk();
        member.post("/rooms/" + newId + "/leave", "{}").assertOk();
        federation.exchangeEvents();
        creator.changeMembership(newId, "invite", member.id).assertOk();
        federation.exchangeEvents();

        List.of(east, west).forEach(RoomUpgradeTest::restartWithoutFinishedSteps);
        federation.awaitQuiescence();

        moderator.get("/pushrules/global/room/" + newId).assertError(404, "M_NOT_FOUND");
        awaitMembership(newId, member, "invite");
    }

    @Test
    void settingsThatFollowTheMoveAreNotCopiedAfterADataLoss() {
        String middleId = upgradeAndMove(roomId);
        String lastId = upgradeAndMove(middleId);
        federation.awaitQuiescence();
        String tagsPath = "/user/" + moderator.id + "/rooms/%s/tags";
        moderator.put(tagsPath.formatted(roomId) + "/m.lowpriority", "{}").assertOk();
        moderator.put("/pushrules/global/room/" + roomId, "{'actions':[]}").assertOk();
        RoomUpgradeTest.restartWithoutFinishedSteps(east);
        federation.awaitQuiescence();

        for (String newId : List.of(middleId, lastId)) {
            moderator.get(tagsPath.formatted(newId)).assertBody("{'tags':{}}");
            moderator.get("/pushrules/global/room/" + newId).assertError(404, "M_NOT_FOUND");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void settingsAreCopiedAgainIfADataLossRemovesOnlyTheirCopy(boolean isUpgradedTwice) {
        String tagsPath = "/user/" + moderator.id + "/rooms/%s/tags";
        moderator.put(tagsPath.formatted(roomId) + "/m.favourite", "{}").assertOk();
        moderator.put("/pushrules/global/room/" + roomId, "{'actions':[]}").assertOk();
        MemoryStore backup = new MemoryStore();
        ApiFixture.runOnLoop(() -> ApiFixture.copyStore(east.store, backup));
        String newId = upgradeAndMove(isUpgradedTwice ? upgradeAndMove(roomId) : roomId);
        federation.awaitQuiescence();

        ApiFixture.runOnLoop(() -> {
            List<byte[]> keys = new ArrayList<>();
            east.store.scanPrefix(Table.ACCOUNT_DATA.createKey(), (key, _) -> keys.add(key));
            keys.forEach(east.store::delete);
            backup.scanPrefix(Table.ACCOUNT_DATA.createKey(), (key, value) -> {
                east.store.put(key, value);
                return true;
            });
        });
        RoomUpgradeTest.restartWithoutFinishedSteps(east);
        federation.awaitQuiescence();

        federation.awaitAssertions(
                () -> moderator.get(tagsPath.formatted(newId)).assertBody("{'tags':{'m.favourite':{}}}"));
        moderator.get("/pushrules/global/room/" + newId).assertOk();
    }

    @Test
    void userWhoHasLeftOneOfTwoConcurrentReplacementsIsNotMovedToTheOther() {
        String oldId = createRoom(DEFAULT_VERSION, 100);
        federation.splitOff(north);
        String otherId = upgradeRoom(admin, oldId);
        String leftId = upgradeRoom(creator, oldId);
        awaitMembership(leftId, member, "join");
        member.post("/rooms/" + leftId + "/leave", "{}").assertOk();
        federation.healSplit();
        awaitMembership(otherId, creator, "join");
        federation.awaitQuiescence();

        assertThat(RandomUpgradesTest.listJoinedRooms(member)).doesNotContain(leftId, otherId);
    }

    /** The room IDs decide which replacement remains, so a user on each side removes the settings from the local one. */
    @Test
    void settingsThatAreRemovedFromAReplacementStayRemovedAfterAConcurrentUpgrade() {
        String oldId = createRoom(DEFAULT_VERSION, 100);
        ApiFixture.User colleague = north.registerUser("colleague");
        admin.changeMembership(oldId, "invite", colleague.id).assertOk();
        colleague.joinRoom(oldId).assertOk();
        String tagsPath = "/user/%s/rooms/%s/tags";
        String rulePath = "/pushrules/global/room/";
        for (ApiFixture.User user : List.of(member, colleague)) {
            user.put(tagsPath.formatted(user.id, oldId) + "/m.lowpriority", "{}")
                    .assertOk();
            user.put(rulePath + oldId, "{'actions':[]}").assertOk();
        }
        federation.splitOff(north);
        String westId = upgradeRoom(creator, oldId);
        String northId = upgradeRoom(admin, oldId);
        federation.awaitQuiescence();
        Map.of(member, westId, colleague, northId).forEach((user, localId) -> {
            user.delete(tagsPath.formatted(user.id, localId) + "/m.lowpriority", "")
                    .assertOk();
            user.delete(rulePath + localId, "").assertOk();
        });

        boolean isWestClosed = RoomId.parse(westId)
                        .createEventId()
                        .compareTo(RoomId.parse(northId).createEventId())
                > 0;
        ApiFixture.User user = isWestClosed ? colleague : member;
        String remainingId = isWestClosed ? northId : westId;

        // The other replacement is closed before the user is moved to it.
        for (String id : List.of(remainingId, oldId)) {
            (isWestClosed ? west : north).pullFrom(isWestClosed ? north : west, id);
        }
        federation.awaitAssertions(() -> (isWestClosed ? creator : admin)
                .get("/rooms/" + (isWestClosed ? westId : northId) + "/state/m.room.tombstone")
                .assertOk());
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(List.of(
                        user.get(tagsPath.formatted(user.id, remainingId))
                                .assertOk()
                                .at("/tags")
                                .size(),
                        user.get(rulePath + remainingId).status()))
                .as("the number of tags and the status of the push rule in the remaining room")
                .containsExactly(0, 404);
    }

    @Test
    void userWhoIsKickedAndInvitedBeforeTheMoveKeepsTheInvite() {
        federation.splitOff(east);
        String newId = upgradeRoom(creator, roomId);
        List.of("kick", "invite")
                .forEach(action ->
                        creator.changeMembership(newId, action, moderator.id).assertOk());
        federation.healSplit();
        federation.awaitQuiescence();
        awaitMembership(newId, moderator, "invite");
    }

    @Test
    void addressesAndSettingsMoveOnlyOnceTheServerLogIsComplete() {
        moderator
                .put("/directory/room/#camp:b.test", "{'room_id':'%s'}".formatted(roomId))
                .assertOk();
        east.gateway.mayLackRows = true;
        String newId = upgradeAndMove(roomId);
        federation.awaitQuiescence();
        // This row stands for one that a replica returns after the move.
        moderator
                .put("/user/" + moderator.id + "/rooms/" + roomId + "/tags/m.favourite", "{}")
                .assertOk();
        assertThat(moderator.get("/directory/room/#camp:b.test").getString("room_id"))
                .isEqualTo(roomId);

        completeServerLog(east);

        federation.awaitAssertions(() -> {
            assertThat(moderator.get("/directory/room/#camp:b.test").getString("room_id"))
                    .isEqualTo(newId);
            moderator
                    .get("/user/" + moderator.id + "/rooms/" + newId + "/tags")
                    .assertBody("{'tags':{'m.favourite':{}}}");
        });
    }

    @Test
    void deferredSettingsReachTheLastRoomForTheUpgraderAndAFormerMember() {
        List<ApiFixture.User> users = List.of(creator, member);
        users.forEach(user -> user.put("/user/" + user.id + "/rooms/" + roomId + "/tags/m.favourite", "{}")
                .assertOk());
        west.gateway.mayLackRows = true;
        String lastId = upgradeAndMove(upgradeAndMove(roomId));
        member.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        federation.awaitQuiescence();

        completeServerLog(west);

        federation.awaitAssertions(() -> users.forEach(user ->
                user.get("/user/" + user.id + "/rooms/" + lastId + "/tags").assertBody("{'tags':{'m.favourite':{}}}")));
    }

    @Test
    void aliasReturnsFromAnUpgradeThatADataLossHasRemoved() {
        creator.put("/directory/room/#camp:a.test", "{'room_id':'%s'}".formatted(roomId))
                .assertOk();
        MemoryStore backup = new MemoryStore();
        ApiFixture.runOnLoop(() -> ApiFixture.copyStore(west.store, backup));
        federation.splitOff(west);
        upgradeRoom(creator, roomId);
        federation.awaitQuiescence();
        ApiFixture.runOnLoop(() -> west.addReplacedLog(west.store, backup));

        ApiFixture restored = new ApiFixture(west, backup);
        completeServerLog(restored);

        federation.awaitAssertions(() -> assertThat(restored.getAnonymousUser()
                        .get("/directory/room/#camp:a.test")
                        .getString("room_id"))
                .isEqualTo(roomId));
    }

    private static void completeServerLog(ApiFixture server) {
        ApiFixture.runOnLoop(() -> {
            server.gateway.mayLackRows = false;
            server.gateway.completionListeners.forEach(Runnable::run);
        });
    }

    @Test
    @ExpectedToFail(value = "the invite to the old room stays beside its copy", withExceptions = AssertionError.class)
    void inviteeIsShownOneInvite() {
        creator.changeMembership(roomId, "invite", guest.id).assertOk();
        String newId = upgradeAndMove(roomId);
        federation.awaitQuiescence();

        assertThat(guest.get("/sync").assertOk().at("/rooms/invite").propertyNames())
                .containsExactly(newId);
    }

    @Test
    void nextUpgradeDoesNotRepeatAnInviteWhoseCopyIsDeclined() {
        creator.changeMembership(roomId, "invite", guest.id).assertOk();
        String middleId = upgradeAndMove(roomId);
        CertificateAuthority authority = new CertificateAuthority(SigningKey.generate());
        SigningKey key = SigningKey.generate();
        ServerIdentity signer =
                new ServerIdentity(authority.issueCertificate(east.serverName, key.getPublicKey(), 1), key);
        ApiFixture.runOnLoop(() -> {
            Room room = west.getRoom(middleId);
            StateEvent invite = requireNonNull(room.getCurrentState().get(EventTypes.MEMBER, guest.id));
            west.rooms.authorErasure(
                    room,
                    Decline.signDecline(signer, room.getId(), guest.id, invite.getId())
                            .createBody());
            assertThat(Declines.indexEvent(
                            west.store, authority.getTrustRoot(), room, room.getEvent(room.getLength() - 1)))
                    .isEqualTo(invite);
        });
        String lastId = upgradeRoom(creator, middleId);

        assertThat(readValue(lastId, "m.room.member/" + guest.id, "/membership"))
                .isEmpty();
    }

    @Test
    void spaceOfTheOldRoomGetsTheReplacement() {
        String spaceId = creator.createRoom("{'creation_content':{'type':'m.space'}}");
        putState(creator, spaceId, "m.space.child/" + roomId, "{'via':['a.test'],'suggested':true}");
        String newId = upgradeAndMove(roomId);
        awaitValue(spaceId, "m.space.child/" + newId, "/suggested", "true");
    }

    @Test
    void canceledUpgradeLeavesTheSpaceWithoutItsRoom() {
        String oldId = createRoom(DEFAULT_VERSION, 100);
        String spaceId = admin.createRoom("{'creation_content':{'type':'m.space'}}");
        putState(admin, spaceId, "m.space.child/" + oldId, "{'via':['a.test']}");
        federation.splitOff(north);
        RoomUpgradeTest.setLevel(creator, oldId, admin, 0);
        String childPath = "/rooms/" + spaceId + "/state/m.space.child/" + upgradeRoom(admin, oldId);
        federation.awaitAssertions(
                () -> assertThat(admin.get(childPath).assertOk().has("via")).isTrue());
        federation.healSplit();
        federation.awaitAssertions(
                () -> assertThat(admin.get(childPath).assertOk().has("via")).isFalse());
    }

    @Test
    void messagesBeforeTheMoveAreUnread() {
        federation.splitOff(east);
        String newId = upgradeRoom(creator, roomId);
        creator.put(
                        "/rooms/" + newId + "/send/m.room.message/1",
                        "{'msgtype':'m.text','body':'urgent','m.mentions':{'user_ids':['%s']}}".formatted(moderator.id))
                .assertOk();
        federation.healSplit();
        awaitMembership(newId, moderator, "join");

        federation.awaitAssertions(() -> {
            JsonNode counts = moderator
                    .get("/sync")
                    .assertOk()
                    .at("/rooms/join")
                    .path(newId)
                    .path("unread_notifications");
            assertThat(counts.path("highlight_count").intValue(0)).isEqualTo(1);
            assertThat(counts.path("notification_count").intValue(0)).isEqualTo(1);
        });
    }
}
