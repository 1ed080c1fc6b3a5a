package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A repair of a revocation that was lifted on another side does not cancel the reinstated user's moderation. */
class SupersededRepairTest extends ThreeServerRoom {
    private final EventId spamId = sendSpam();

    SupersededRepairTest() {
        super(RoomVersion.MATRIX_12);
    }

    @Test
    void keepsTheBanAndRedactionOfAReinstatedModerator() {
        reinstateModerator();
        moderator.setMembership(room, bystander, "ban");
        repairAndHeal();

        assertThat(getLevel(moderator)).isEqualTo(50);
        assertThat(getMembership(bystander)).isEqualTo(Membership.BAN);
        assertThat(creator.readTexts(room)).doesNotContain("spam");
    }

    @Test
    void cancelsTheRedactionIfTheReinstatementIsCanceled() {
        reinstateModerator();
        creator.setMembership(room, eastAdmin, "ban");
        repairAndHeal();

        assertThat(getLevel(moderator)).isZero();
        assertThat(creator.readTexts(room)).contains("spam");
    }

    @Test
    void keepsTheRedactionOfAModeratorWhoRejoinedAfterAnUnban() {
        moderator.setMembership(room, moderator, "leave");
        exchangeEvents();
        creator.setMembership(room, moderator, "ban");
        east.pullFrom(west, room);
        eastAdmin.setMembership(room, moderator, "leave");
        moderator.joinRoom(room);
        moderator.redactEvent(room, spamId);
        northAdmin.setMembership(room, moderator, "leave");
        repairAndHeal();

        assertThat(creator.readTexts(room)).doesNotContain("spam");
    }

    @Test
    @ExpectedToFail(
            value = "the replay takes a repair for a new demotion, and only revocations and grants are written again",
            withExceptions = AssertionError.class)
    void keepsTheTopicOfAReinstatedModerator() {
        reinstateModerator();
        moderator.setState(room, "m.room.topic", "", "{}");
        repairAndHeal();

        assertThat(getState().get("m.room.topic", "")).isNotNull();
    }

    private EventId sendSpam() {
        EventId id = bystander.sendText(room, "spam");
        exchangeEvents();
        return id;
    }

    private void reinstateModerator() {
        setLevel(creator, eastAdmin, 90);
        setLevel(creator, northAdmin, 90);
        exchangeEvents();
        setLevel(westAdmin, moderator, 0);
        north.wallMillis += 60_000;
        east.pullFrom(west, room);
        setLevel(eastAdmin, moderator, 50);
        moderator.redactEvent(room, spamId);
        setLevel(northAdmin, member, 1);
    }

    private void repairAndHeal() {
        west.pullFrom(north, room);
        west.wallMillis += 120_000;
        int length = west.getRoom(room).getLength();
        west.runTasks();
        assertThat(west.getRoom(room).getLength())
                .as("the length after the repair")
                .isGreaterThan(length);
        settleServers();
    }
}
