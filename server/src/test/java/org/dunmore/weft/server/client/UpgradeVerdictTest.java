package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A later decision in a replacement changes no verdict on a change of the old room. */
@Tag("slow")
class UpgradeVerdictTest extends UpgradeFixture {
    private static final String JOIN_RULES = "m.room.join_rules";
    private static final String RECEIPT = "org.dunmore.weft.change_receipt";

    private final String roomId = createRoom(DEFAULT_VERSION, 100);

    @Test
    void laterDemotionRevivesNoRefusedBan() {
        String newId = upgradeWithRefusedBan();
        putState(member, newId, TOPIC, "{'topic':'kept'}");
        setLevel(creator, newId, member, 0);
        federation.awaitQuiescence();

        assertThat(readValue(newId, "m.room.member/" + member.id, "/membership"))
                .isEqualTo("join");
        assertThat(readValue(newId, TOPIC, "/topic")).isEqualTo("kept");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterDemotionOfItsSenderCancelsNoReopening(boolean upgradesAgain) {
        putState(creator, roomId, JOIN_RULES, "{'join_rule':'public'}");
        federation.splitOff(east, north);
        putState(admin, roomId, JOIN_RULES, "{'join_rule':'invite'}");
        federation.exchangeEvents();
        putState(moderator, roomId, JOIN_RULES, "{'join_rule':'public'}");
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        federation.awaitQuiescence();
        String lastId = upgradesAgain ? upgradeAndMove(newId) : newId;
        setLevel(creator, lastId, moderator, 0);
        federation.awaitQuiescence();

        assertThat(readValue(lastId, JOIN_RULES, "/join_rule")).isEqualTo("public");
    }

    @ParameterizedTest
    @ValueSource(strings = {"threshold", "promotion", "ban", "kick", "demotion"})
    void revokedDecisionRefusesNoBan(String decision) {
        User helper = addHelper();
        String newId = upgradeConcurrentlyWithBanAndDemotion(helper);
        switch (decision) {
            case "threshold" -> setThreshold(helper, newId, "ban", 75);
            case "promotion" -> setLevel(helper, newId, member, 50);
            case "demotion" -> setLevel(helper, newId, moderator, 0);
            default -> helper.changeMembership(newId, decision, moderator.id).assertOk();
        }
        federation.splitOff(north);
        federation.awaitQuiescence();
        assertThat(readMembership(newId, member)).isEqualTo("join");
        federation.healSplit();

        awaitMembership(newId, member, "ban");
    }

    @ParameterizedTest
    @ValueSource(strings = {"revoked", "canceled", "restricted"})
    void earlierDecisionBindsInPlaceOfAnUndoneOne(String variant) {
        User helper = addHelper();
        if (variant.equals("canceled")) {
            federation.splitOff(east);
        } else {
            federation.isolateServers();
            setLevel(admin, roomId, helper, 0);
        }
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, helper, "join");
        setThreshold(creator, newId, "ban", variant.equals("restricted") ? 60 : 40);
        if (variant.equals("canceled")) {
            federation.awaitQuiescence();
            federation.isolateServers();
            setLevel(admin, newId, helper, 0);
        }
        setThreshold(helper, newId, "ban", 75);
        federation.splitOff(north);
        federation.awaitQuiescence();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readMembership(newId, member)).isEqualTo(variant.equals("restricted") ? "join" : "ban");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revokedLoweringOfAThresholdPermitsNoBan(boolean isBanCopiedFirst) {
        User helper = addHelper();
        String newId = upgradeConcurrentlyWithBanAndDemotion(helper);
        setThreshold(creator, newId, "ban", 75);
        setThreshold(helper, newId, "ban", 50);
        federation.splitOff(isBanCopiedFirst ? north : east);
        federation.awaitQuiescence();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readValue(newId, "m.room.power_levels", "/ban")).isEqualTo("75");
        assertThat(readMembership(newId, member)).isEqualTo("join");
    }

    @Test
    void refusedBanDoesNotRevokeTheBanThatRefusesIt() {
        federation.splitOff(north);
        admin.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, member, "join");
        setLevel(creator, newId, member, 150);
        member.changeMembership(newId, "ban", admin.id).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readMembership(newId, member)).isEqualTo("join");
        assertThat(readMembership(newId, admin)).isEqualTo("ban");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unbanRevivesNoInviteThatNeededNoCopy(boolean upgradesAgain) {
        User invitee = west.registerUser("invitee");
        federation.splitOff(east);
        moderator.changeMembership(roomId, "invite", invitee.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        creator.changeMembership(newId, "invite", invitee.id).assertOk();
        invitee.joinRoom(newId).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();
        String lastId = upgradesAgain ? upgradeAndMove(newId) : newId;
        creator.changeMembership(lastId, "ban", invitee.id).assertOk();
        creator.changeMembership(lastId, "unban", invitee.id).assertOk();
        federation.awaitQuiescence();

        assertThat(readMembership(lastId, invitee)).isEqualTo("leave");
    }

    @Test
    void clientCannotRedactAReceiptOrACancellation() {
        federation.splitOff(north);
        setLevel(admin, roomId, moderator, 0);
        admin.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        setLevel(creator, newId, member, 100);
        awaitMembership(newId, moderator, "join");
        putState(creator, newId, RECEIPT + "/text", "{'body':'text'}");
        federation.exchangeEvents();
        redactState(moderator, newId, RECEIPT + "/text");
        federation.healSplit();
        federation.awaitQuiescence();

        for (String type : List.of(RECEIPT, "org.dunmore.weft.redaction_cancellation")) {
            assertThat(listRecords(newId, type)).as(type).isNotEmpty().allSatisfy(event -> {
                String eventId = event.get("event_id").stringValue();
                creator.put("/rooms/" + newId + "/redact/" + eventId + "/" + eventId, "{}")
                        .assertError(403, "M_FORBIDDEN");
            });
        }
    }

    @Test
    @ExpectedToFail(value = "an erased receipt has no mark", withExceptions = AssertionError.class)
    void erasureOfItsReceiptsRevivesNoRefusedBan() {
        String newId = upgradeWithRefusedBan();
        ApiFixture.runOnLoop(() -> {
            for (ApiFixture server : List.of(west, east, north)) {
                Room room = server.getRoom(newId);
                IntStream.range(0, room.getLength())
                        .filter(position -> room.getEvent(position).isState()
                                && room.getEvent(position).getType().equals(RECEIPT))
                        .forEach(position -> room.eraseContent(position, null));
            }
        });
        setLevel(creator, newId, member, 0);
        federation.awaitQuiescence();

        assertThat(readMembership(newId, member)).isEqualTo("join");
    }

    @Test
    @ExpectedToFail(value = "the strict merger refuses the second revocation", withExceptions = AssertionError.class)
    void decisionThatARestoredModeratorRevokesRefusesNoInvite() {
        User helper = addHelper();
        User invitee = west.registerUser("invitee");
        setLevel(creator, roomId, moderator, 60);
        setLevel(creator, roomId, member, 50);
        creator.changeMembership(roomId, "invite", guest.id).assertOk();
        federation.exchangeEvents();
        guest.joinRoom(roomId).assertOk();
        federation.exchangeEvents();
        federation.isolateServers();
        setLevel(admin, roomId, helper, 0);
        setLevel(moderator, roomId, member, 0);
        guest.changeMembership(roomId, "invite", invitee.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        List.of(helper, member).forEach(user -> awaitMembership(newId, user, "join"));
        helper.changeMembership(newId, "ban", moderator.id).assertOk();
        member.changeMembership(newId, "ban", guest.id).assertOk();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readMembership(newId, invitee)).isEqualTo("invite");
    }

    /** Returns a replacement whose server lacks the moderator's ban of the member, and the demotion of {@code helper}. */
    private String upgradeConcurrentlyWithBanAndDemotion(User helper) {
        federation.isolateServers();
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        setLevel(admin, roomId, helper, 0);
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, helper, "join");
        return newId;
    }

    /** Returns a replacement that has promoted the member, and has refused a concurrent ban of that user. */
    private String upgradeWithRefusedBan() {
        federation.splitOff(east);
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        setLevel(creator, newId, member, 50);
        federation.healSplit();
        federation.awaitQuiescence();
        return newId;
    }

    private List<JsonNode> listRecords(String readRoomId, String type) {
        return creator.get("/rooms/" + readRoomId + "/messages?dir=b&limit=100")
                .assertOk()
                .get("chunk")
                .valueStream()
                .filter(event -> event.get("type").stringValue().equals(type)
                        && !event.get("state_key").stringValue().equals("text"))
                .toList();
    }

    /** Returns a new member on the creator's server, who outranks the moderator and may change the levels. */
    private User addHelper() {
        User helper = west.registerUser("helper");
        creator.changeMembership(roomId, "invite", helper.id).assertOk();
        helper.joinRoom(roomId).assertOk();
        setLevel(creator, roomId, helper, 75);
        federation.exchangeEvents();
        return helper;
    }

    private String readMembership(String readRoomId, User user) {
        return readValue(readRoomId, "m.room.member/" + user.id, "/membership");
    }

    @Test
    void laterClosingRemovesNoUserWhoHadRejoinedTheOldRoom() {
        putState(creator, roomId, JOIN_RULES, "{'join_rule':'public'}");
        federation.exchangeEvents();
        guest.joinRoom(roomId).assertOk();
        federation.splitOff(east);
        guest.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        guest.joinRoom(roomId).assertOk();
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        federation.awaitQuiescence();
        putState(creator, newId, JOIN_RULES, "{'join_rule':'invite'}");
        federation.awaitQuiescence();

        assertThat(readValue(newId, "m.room.member/" + guest.id, "/membership")).isEqualTo("join");
    }
}
