package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.common.JsonFields;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Seals of one user in both an old room and its replacement. */
@Tag("slow")
class UpgradeSealTest extends UpgradeFixture {
    private final String roomId = createRoom(DEFAULT_VERSION, 150);
    private final String sealKey = EventTypes.SEAL + "/user:" + member.id;
    private String newId = "";
    private String sealedEventId = "";

    @Test
    void sealInTheReplacementHidesALaterMessage() {
        upgradeAndSeal();
        assertMessageStatus(404);
    }

    @Test
    void copyOfAConcurrentSealRevealsNoSealedMessage() {
        federation.splitOff(east);
        putState(moderator, roomId, sealKey, "{'sealed':true}");
        upgradeAndSeal();
        assertMessageStatus(404);
    }

    @Test
    void laterSealOfTheOldRoomRevealsNothingAndEndsWithALiftInTheReplacement() {
        upgradeAndSeal();
        assertMessageStatus(404);
        putState(creator, roomId, sealKey, "{'sealed':true,'reason':'spam'}");
        assertMessageStatus(404);

        putState(admin, newId, sealKey, "{'sealed':false}");
        assertMessageStatus(200);
        assertThat(readValue(newId, sealKey, "/sealed")).isEqualTo("false");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealedAdministratorCannotUpgrade(boolean isServerSealed) {
        String otherId = createRoom(DEFAULT_VERSION, 100);
        String key = "org.dunmore.weft.seal/"
                + (isServerSealed ? "server:" + Identifiers.getServerName(admin.id) : "user:" + admin.id);
        putState(creator, otherId, key, "{'sealed':true}");
        federation.awaitQuiescence();

        admin.post("/rooms/" + otherId + "/upgrade", "{'new_version':'" + DEFAULT_VERSION + "'}")
                .assertError(403, "M_FORBIDDEN");
        admin.put(
                        "/rooms/" + otherId + "/state/m.room.tombstone",
                        "{'replacement_room':'" + admin.createRoom("{}") + "'}")
                .assertError(403, "M_FORBIDDEN");

        putState(creator, otherId, key, "{'sealed':false}");
        federation.awaitQuiescence();
        admin.post("/rooms/" + otherId + "/upgrade", "{'new_version':'" + DEFAULT_VERSION + "'}")
                .assertOk();
    }

    @ParameterizedTest
    @ValueSource(strings = {"user:@admin:c.test", "server:c.test"})
    void administratorWhoIsSealedInTheReplacementCannotEndTheUpgrade(String stateKey) {
        String oldId = createRoom(DEFAULT_VERSION, 100);
        String replacementId = upgradeAndMove(oldId);
        String tombstonePath = "/rooms/" + oldId + "/state/m.room.tombstone";
        putState(creator, replacementId, EventTypes.SEAL + "/" + stateKey, "{'sealed':true}");
        federation.awaitQuiescence();

        admin.put(tombstonePath, "{}").assertError(403, "M_FORBIDDEN");
        requestRedaction(admin, oldId, "m.room.tombstone").assertError(403, "M_FORBIDDEN");

        putState(creator, replacementId, EventTypes.SEAL + "/" + stateKey, "{'sealed':false}");
        federation.awaitQuiescence();
        admin.put(tombstonePath, "{}").assertOk();
    }

    @ParameterizedTest
    @ValueSource(strings = {"user:@admin:c.test", "server:c.test"})
    void upgradeCannotMakeASealedUserACreator(String stateKey) {
        putState(creator, roomId, EventTypes.SEAL + "/" + stateKey, "{'sealed':true}");
        String path = "/rooms/" + roomId + "/upgrade";
        String body = "{'new_version':'" + DEFAULT_VERSION + "','additional_creators':['%s']}";

        creator.post(path, body.formatted(admin.id)).assertError(403, "M_FORBIDDEN");
        creator.post(path, body.formatted(moderator.id)).assertOk();
    }

    @Test
    void operatorUpgradesInTheNameOfAnUnsealedMember() {
        String oldId = createRoom(DEFAULT_VERSION, 50);
        User secondUser = north.registerUser("second");
        creator.changeMembership(oldId, "invite", secondUser.id).assertOk();
        federation.awaitQuiescence();
        secondUser.post("/rooms/" + oldId + "/join", "{}").assertOk();
        RoomUpgradeTest.setLevel(creator, oldId, secondUser, 50);
        putState(creator, oldId, EventTypes.SEAL + "/user:" + admin.id, "{'sealed':true}");
        federation.awaitQuiescence();

        AtomicReference<CompletableFuture<ObjectNode>> report = new AtomicReference<>();
        JsonFields options = new JsonFields(JsonFields.createObject().put("force", true));
        ApiFixture.runOnLoop(
                () -> report.set(north.api.getUpgrades().upgradeAsOperator(north.getRoom(oldId), options)));
        federation.awaitAssertions(() -> assertThat(report.get()).isDone());

        assertThat(report.get())
                .isCompletedWithValueMatching(
                        result -> result.path("user_id").stringValue().equals(secondUser.id));
    }

    @Test
    void moderatorsAreToldOfAConcurrentSealOfTheUpgrader() {
        String otherId = createRoom(DEFAULT_VERSION, 100);
        federation.splitOff(north);
        putState(creator, otherId, "org.dunmore.weft.seal/user:" + admin.id, "{'sealed':true}");
        RoomUpgradeTest.upgradeRoom(admin, otherId);
        federation.healSplit();

        federation.awaitAssertions(
                () -> assertThat(listNotices(creator).toString()).contains("Your seal of user:" + admin.id));
    }

    @Test
    void clientCannotRedactASealReceipt() {
        newId = upgradeRoom(creator, roomId);
        putState(creator, newId, "org.dunmore.weft.seal_receipt/user:" + member.id, "{}");
        authorCopy(
                newId,
                "org.dunmore.weft.seal_receipt",
                "user:" + member.id,
                "'canceled':false",
                Json.MAPPER.createObjectNode());

        requestRedaction(creator, newId, "org.dunmore.weft.seal_receipt/user:" + member.id)
                .assertError(403, "M_FORBIDDEN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", "org.dunmore.weft.2", DEFAULT_VERSION})
    void copyOfAConcurrentSealRevealsNothingThatAnAutomaticSealHides(String version) {
        federation.splitOff(east);
        putState(moderator, roomId, sealKey, "{'sealed':true}");
        newId = creator.post("/rooms/" + roomId + "/upgrade", "{'new_version':'%s'}".formatted(version))
                .getString("replacement_room");
        federation.awaitQuiescence();
        federation.isolateServers();
        String ignoredId = admin.put("/rooms/" + newId + "/state/" + TOPIC, "{'topic':'ignored'}")
                .getString("event_id");
        putState(
                admin,
                newId,
                sealKey,
                "{'sealed':true,'automatic':true,'final':true,'ignored_event':'%s'}".formatted(ignoredId));
        sealedEventId = member.sendText(newId, "spam").getString("event_id");
        federation.splitOff(east);
        federation.awaitQuiescence();
        if (creator.get("/rooms/" + newId + "/event/" + sealedEventId).status() != 404) {
            throw new IllegalStateException("the automatic seal does not hide " + sealedEventId);
        }

        assertMessageStatus(404);
        String earlierEventId = sealedEventId;
        sealedEventId = member.sendText(newId, "spared by the automatic seal").getString("event_id");
        assertMessageStatus(404);

        putState(admin, newId, sealKey, "{'sealed':false}");
        assertMessageStatus(200);
        sealedEventId = earlierEventId;
        assertMessageStatus(200);
    }

    private void upgradeAndSeal() {
        newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, admin, "join");
        awaitMembership(newId, member, "join");
        federation.awaitQuiescence();
        federation.isolateServers();
        putState(admin, newId, sealKey, "{'sealed':true}");
        sealedEventId = member.sendText(newId, "spam").getString("event_id");
        federation.splitOff(east);
        federation.awaitQuiescence();
    }

    private void assertMessageStatus(int expectedStatus) {
        federation.healSplit();
        federation.awaitQuiescence();
        assertThat(creator.get("/rooms/" + newId + "/event/" + sealedEventId).status())
                .isEqualTo(expectedStatus);
    }
}
