package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** After a heal of four sides, org.dunmore.weft.2 reads a level of 75 for a member who has 30. */
@Tag("slow")
class InheritedLevelTest extends UpgradeFixture {
    private final ApiFixture south = federation.addServer("d.test");
    private final User deputy = south.registerUser("deputy");
    private final User bystander = west.registerUser("bystander");

    @Test
    void banThatResolutionWouldCancelIsRefused() {
        String roomId = healFourSides("org.dunmore.weft.2");

        var response = bystander.changeMembership(roomId, "ban", member.id);

        assertThat(response.status()).isEqualTo(403);
        assertThat(response.body().path("error").asString("")).contains("org.dunmore.weft.2", "upgrade the room");
        member.sendText(roomId, "text").assertOk();
        assertBanSurvivesMerge(roomId, guest);
    }

    @Test
    void banIsAcceptedAfterAHigherUserHasSetTheLevel() {
        String roomId = healFourSides("org.dunmore.weft.2");
        setLevel(creator, roomId, member, 0);

        assertBanSurvivesMerge(roomId, bystander);
    }

    @Test
    void banIsAcceptedInTheDefaultVersion() {
        assertBanSurvivesMerge(healFourSides(DEFAULT_VERSION), bystander);
    }

    private void assertBanSurvivesMerge(String roomId, User sender) {
        federation.exchangeEvents();
        federation.isolateServers();
        sender.changeMembership(roomId, "ban", member.id).assertOk();
        putState(sender.equals(guest) ? creator : guest, roomId, TOPIC, "{'topic':'concurrent'}");
        setLevel(guest, roomId, moderator, 40);
        federation.healSplit();
        federation.awaitQuiescence();
        assertThat(readValue(roomId, "m.room.member/" + member.id, "/membership"))
                .isEqualTo("ban");
    }

    private String healFourSides(String version) {
        String roomId = federation.createRoom(
                creator, """
                {'room_version':'%s','power_level_content_override':{'events':{'m.room.power_levels':50},'users':{
                '@admin:c.test':100,'@guest:b.test':100,'@deputy:d.test':75,'@bystander:a.test':60,'@moderator:b.test':50}}}""".formatted(version), member, moderator, admin, guest, deputy, bystander);
        federation.isolateServers();
        setLevel(deputy, roomId, member, 75);
        setLevel(guest, roomId, member, 10);
        setLevel(moderator, roomId, member, 20);
        admin.changeMembership(roomId, "ban", deputy.id).assertOk();
        creator.changeMembership(roomId, "ban", admin.id).assertOk();
        east.pullFrom(south, roomId);
        east.pullFrom(north, roomId);
        setLevel(moderator, roomId, member, 30);
        federation.healSplit();
        federation.awaitQuiescence();
        return roomId;
    }
}
