package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

/** A heal restores a join after its user has acted on its absence. North demotes the moderator of south in a split. */
class ReturningMembershipTest {
    private final ApiFixture north = new ApiFixture("north.test");
    private final ApiFixture south = new ApiFixture("south.test");
    private final ApiFixture west = new ApiFixture("west.test");
    private final User owner = north.registerUser("owner");
    private final User moderator = south.registerUser("moderator");
    private final User member = west.registerUser("member");
    private final String roomId = owner.createRoom(
            "{'preset':'public_chat','power_level_content_override':{'users':{'@moderator:south.test':50}}}");
    private final String roomPath = "/rooms/" + roomId;

    ReturningMembershipTest() {
        south.pullFrom(north, roomId);
        moderator.joinRoom(roomId).assertOk();
        west.pullFrom(south, roomId);
        west.registerUser("colleague").joinRoom(roomId).assertOk();
        member.put("/profile/" + member.id + "/displayname", "{'displayname':'Old Name'}")
                .assertOk();
        member.joinRoom(roomId).assertOk();
    }

    @Test
    void leaveAfterACanceledRejoinHolds() {
        member.post(roomPath + "/leave", "{}").assertOk();
        demoteModeratorInASplit();
        moderator
                .put(roomPath + "/state/m.room.join_rules", "{'join_rule':'invite'}")
                .assertOk();
        member.joinRoom(roomId).assertOk();
        west.pullFrom(south, roomId);
        member.post(roomPath + "/leave", "{}").assertOk();

        healAndRestart();

        assertThat(west.getRoom(roomId).getCurrentState().getMembership(member.id))
                .isEqualTo(Membership.LEAVE);
    }

    @Test
    void canceledKickReturnsTheUserWithTheCurrentProfile() {
        demoteModeratorInASplit();
        moderator.changeMembership(roomId, "kick", member.id).assertOk();
        west.pullFrom(south, roomId);
        member.put("/profile/" + member.id + "/displayname", "{'displayname':'New Name'}")
                .assertOk();

        healAndRestart();

        member.get(roomPath + "/state/m.room.member/" + member.id)
                .assertBody("{'membership':'join','displayname':'New Name'}");
    }

    @Test
    void suspendedProfileUpdateResumesWithoutARestart() {
        demoteModeratorInASplit();
        moderator.changeMembership(roomId, "kick", member.id).assertOk();
        west.pullFrom(south, roomId);
        member.put("/profile/" + member.id + "/displayname", "{'displayname':'New Name'}")
                .assertOk();
        ApiFixture.awaitScheduledTasks(600);

        west.pullFrom(north, roomId);
        // The state listener schedules the poll within the first wait.
        ApiFixture.awaitScheduledTasks(100);
        ApiFixture.awaitScheduledTasks(600);

        member.get(roomPath + "/state/m.room.member/" + member.id)
                .assertBody("{'membership':'join','displayname':'New Name'}");
    }

    private void demoteModeratorInASplit() {
        north.pullFrom(west, roomId);
        south.pullFrom(west, roomId);
        owner.put(roomPath + "/state/m.room.power_levels", "{'users':{}}").assertOk();
    }

    /** A start checks the stored leaves and profile changes at once. */
    private void healAndRestart() {
        west.pullFrom(north, roomId);
        ApiFixture.runOnLoop(west::restartServer);
        ApiFixture.awaitScheduledTasks(600);
    }
}
