package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.List;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A copy has no more effect than its original. */
@Tag("slow")
class UpgradeCopyTest extends UpgradeFixture {
    private static final String RETENTION = "m.room.retention";
    private static final String LIFETIME = "{'max_lifetime':2000}";

    private final String roomId = federation.createRoom(creator, """
            {'topic':'original','power_level_content_override':{'state_default':0,
            'users':{'@moderator:b.test':50,'@admin:c.test':100}}}""", member, moderator, admin);

    @Test
    void retentionPolicyIsCopiedOnlyIfItCounts() {
        List.of(west, east).forEach(this::enableRetention);

        putState(moderator, roomId, RETENTION, LIFETIME);
        federation.exchangeEvents();
        String countingId = upgradeRoom(creator, roomId);
        awaitValue(countingId, RETENTION, "/max_lifetime", "2000");

        awaitMembership(countingId, member, "join");
        putState(member, countingId, RETENTION, "{'max_lifetime':1}");
        String lastId = upgradeAndMove(countingId);
        assertThat(getState(creator, lastId, RETENTION).has("max_lifetime")).isFalse();
    }

    @Test
    void retentionPolicyThatThisServerIgnoresIsNotCopied() {
        putState(creator, roomId, RETENTION, LIFETIME);
        String newId = upgradeAndMove(roomId);
        federation.awaitQuiescence();
        assertThat(getState(creator, newId, RETENTION).has("max_lifetime")).isFalse();
    }

    @Test
    void fileIsCitedOnlyOnceItsOriginalCitationIsVerified() {
        west.gateway.unverifiedFileIds.add("secret");
        putState(moderator, roomId, "m.room.avatar", "{'url':'mxc://a.test/secret','info':{'w':8}}");
        federation.exchangeEvents();
        String newId = upgradeRoom(creator, roomId);
        assertThat(getState(creator, newId, "m.room.avatar").toString())
                .contains("info")
                .doesNotContain("secret");

        ApiFixture.runOnLoop(west.gateway.unverifiedFileIds::clear);
        awaitValue(newId, "m.room.avatar", "/url", "mxc://a.test/secret");
    }

    @Test
    void pinsAreNotCopied() {
        String eventId = creator.sendText(roomId, "pinned").getString("event_id");
        putState(creator, roomId, "m.room.pinned_events", "{'pinned':['%s']}".formatted(eventId));
        creator.get("/rooms/" + upgradeRoom(creator, roomId) + "/state/m.room.pinned_events")
                .assertError(404, "M_NOT_FOUND");
    }

    @Test
    void encryptionIsNeverUndone() {
        federation.splitOff(north);
        setLevel(admin, roomId, moderator, -1);
        enableEncryption();
        federation.exchangeEvents();
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        awaitLevel(newId, moderator, "-1");
        federation.awaitQuiescence();
        awaitValue(newId, EventTypes.ENCRYPTION, "/algorithm", "m.megolm.v1.aes-sha2");
        awaitValue(upgradeRoom(creator, newId), EventTypes.ENCRYPTION, "/algorithm", "m.megolm.v1.aes-sha2");
    }

    @Test
    void reasonOfAnAcceptedInviteIsNotCopied() {
        creator.post("/rooms/" + roomId + "/invite", "{'user_id':'%s','reason':'secret'}".formatted(guest.id))
                .assertOk();
        federation.exchangeEvents();
        guest.joinRoom(roomId).assertOk();
        federation.splitOff(east);
        String newId = upgradeRoom(creator, roomId);

        awaitMembership(newId, guest, "invite");
        assertThat(readValue(newId, "m.room.member/" + guest.id, "/reason")).isEmpty();
    }

    private void enableEncryption() {
        ApiFixture.runOnLoop(() -> east.rooms.authorEvent(
                east.getRoom(roomId),
                new EventBody(
                        moderator.id,
                        EventTypes.ENCRYPTION,
                        "",
                        "{\"algorithm\":\"m.megolm.v1.aes-sha2\"}".getBytes(UTF_8))));
    }

    @Test
    void replacementOfARoomWhoseEncryptionEventIsErasedIsEncrypted() {
        enableEncryption();
        eraseState(roomId, EventTypes.ENCRYPTION, "");

        awaitValue(upgradeRoom(creator, roomId), EventTypes.ENCRYPTION, "/algorithm", "m.megolm.v1.aes-sha2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", DEFAULT_VERSION})
    void upgradeRepeatsNoRedactedTextOfTheLevels(String version) {
        String oldId = createRoom(version, 100);
        ObjectNode levels = (ObjectNode) RoomUpgradeTest.getState(creator, oldId, EventTypes.POWER_LEVELS);
        putState(
                creator,
                oldId,
                EventTypes.POWER_LEVELS,
                levels.put("reason", "secret").put("kick", 60).toString());
        redactState(creator, oldId, EventTypes.POWER_LEVELS);

        for (String id : List.of(oldId, upgradeAndMove(oldId))) {
            assertThat(member.get("/rooms/" + id + "/messages?dir=b&limit=100")
                            .assertOk()
                            .toString())
                    .doesNotContain("secret");
        }
    }

    @Test
    void levelsThatExceedOneEventAreCopied() {
        for (int batch = 0; batch < 3; batch++) {
            ObjectNode levels = (ObjectNode) RoomUpgradeTest.getState(creator, roomId, EventTypes.POWER_LEVELS);
            for (int index = 0; index < 100; index++) {
                levels.withObjectProperty("users").put("@%d-%0230d:d.test".formatted(batch, index), 10);
            }
            putState(creator, roomId, EventTypes.POWER_LEVELS, levels.toString());
        }
        federation.splitOff(north);
        setLevel(admin, roomId, moderator, 25);
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(RoomUpgradeTest.getState(creator, newId, EventTypes.POWER_LEVELS)
                        .get("users"))
                .hasSizeGreaterThan(300)
                .isEqualTo(RoomUpgradeTest.getState(creator, roomId, EventTypes.POWER_LEVELS)
                        .get("users"));
    }

    @Test
    void closingTheOldRoomCancelsNoConcurrentRedaction() {
        assertRedactionOutlastsUpgrade(createRoom("org.dunmore.weft.2", 100), 25);
    }

    @Test
    void closingARoomWhereEverybodyMayRedactCancelsNoRedaction() {
        assertRedactionOutlastsUpgrade(roomId, 0);
    }

    @Test
    void closingARoomOfWeft2WhereEverybodyMayRedactCancelsNoRedaction() {
        assertRedactionOutlastsUpgrade(createRoom("org.dunmore.weft.2", 100), 0);
    }

    private void assertRedactionOutlastsUpgrade(String roomId, int redactLevel) {
        ObjectNode levels = (ObjectNode) getState(creator, roomId, EventTypes.POWER_LEVELS);
        levels.put("redact", redactLevel).withObjectProperty("users").put(moderator.id, redactLevel);
        putState(creator, roomId, EventTypes.POWER_LEVELS, levels.toString());
        String eventId = member.sendText(roomId, "secret").getString("event_id");
        federation.splitOff(east);
        moderator.put("/rooms/" + roomId + "/redact/" + eventId + "/1", "{}").assertOk();
        upgradeRoom(creator, roomId);
        federation.healSplit();

        member.sendText(roomId, "closed").assertError(403, "M_FORBIDDEN");
        assertThat(RoomUpgradeTest.listBodies(member, roomId)).doesNotContain("secret");
    }

    /** Stores the row with which the node, which these servers lack, records that this release has seen a policy of the room. */
    private void enableRetention(ApiFixture server) {
        ApiFixture.runOnLoop(() -> server.rooms.addTypeListener(
                RETENTION, (room, _) -> server.store.put(Table.RETENTION.createKey(room.getNumber()), new byte[0])));
    }
}
