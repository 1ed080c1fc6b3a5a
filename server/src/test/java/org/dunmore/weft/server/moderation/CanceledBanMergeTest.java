package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Merges in a frozen room version in which a change of the power levels loses its key to the creator's. */
class CanceledBanMergeTest extends ThreeServerRoom {
    CanceledBanMergeTest() {
        super(RoomVersion.WEFT_1);
    }

    @Test
    void demotionIsRepeatedIfTheBanOfItsSenderIsCanceled() {
        writeDemotionsAndConcurrentBan();
        settleServers();
        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);

        assertThat(getLevel(moderator)).as("level of the demoted moderator").isZero();
    }

    @Test
    @ExpectedToFail(
            value = "a ban counts as effective if the merged state authorizes it",
            withExceptions = AssertionError.class)
    void demotionCancelsARedactionIfTheBanOfItsSenderIsCanceled() {
        EventId messageId = member.sendText(room, "report");
        writeDemotionsAndConcurrentBan();
        moderator.redactEvent(room, messageId);
        exchangeEvents();
        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);

        assertThat(creator.readTexts(room)).contains("report");
    }

    @Test
    @ExpectedToFail(
            value = "a lowered threshold that lost its key counts as a raised one",
            withExceptions = AssertionError.class)
    void banReturnsWithAPromotionThatNeededALostThreshold() {
        assertBanReturnsWithItsSendersPromotion(75);
    }

    @Test
    void banReturnsWithAPromotionThatNeededNoLostThreshold() {
        assertBanReturnsWithItsSendersPromotion(50);
    }

    @Test
    void demotionWithoutABanOfItsSenderIsRepeatedAndCancelsARedaction() {
        EventId messageId = member.sendText(room, "report");
        writeDemotions();
        setLevel(creator, member, 10);
        moderator.redactEvent(room, messageId);
        settleServers();

        assertThat(getLevel(moderator)).isZero();
        assertThat(creator.readTexts(room)).contains("report");
    }

    /** An administrator changes the threshold of the power levels from {@code initialThreshold} to 50. */
    private void assertBanReturnsWithItsSendersPromotion(int initialThreshold) {
        editLevels(
                creator,
                content -> content.withObjectProperty("events").put(EventTypes.POWER_LEVELS, initialThreshold));
        exchangeEvents();
        editLevels(eastAdmin, content -> content.withObjectProperty("events").put(EventTypes.POWER_LEVELS, 50));
        setLevel(moderator, member, 50);
        north.pullFrom(east, room);
        member.setMembership(room, bystander, "ban");
        setLevel(creator, westAdmin, 91);
        TestServer.healServers(room, west, north);
        creator.setState(room, "m.room.topic", "", "{'topic':'partial heal'}");
        setLevel(creator, westAdmin, 92);
        settleServers();
        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);

        setLevel(creator, member, 50);
        settleServers();

        assertThat(getMembership(bystander)).isEqualTo(Membership.BAN);
    }

    /** The demotion of {@link #westAdmin} cancels their ban of {@link #bystander}, who demotes {@link #moderator}. */
    private void writeDemotionsAndConcurrentBan() {
        writeDemotions();
        westAdmin.setMembership(room, bystander, "ban");
        setLevel(creator, member, 10);
    }

    private void writeDemotions() {
        setLevel(creator, bystander, 75);
        exchangeEvents();
        setLevel(northAdmin, westAdmin, 0);
        setLevel(bystander, moderator, 0);
    }
}
