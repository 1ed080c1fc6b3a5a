package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation that the merge cancels does not cancel its target's redactions. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"MATRIX_12", "WEFT_1"})
class CanceledRevocationTest extends ThreeServerRoom {
    private final EventId spamId = member.sendText(room, "spam");

    CanceledRevocationTest(RoomVersion version) {
        super(version);
        exchangeEvents();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ban", "leave"})
    void redactionSurvivesARemovalThatAPromotionCancels(String membership) {
        moderator.setMembership(room, bystander, membership);
        setLevel(northAdmin, bystander, 50);
        bystander.redactEvent(room, spamId);

        assertRedactionHolds();
    }

    @Test
    void redactionSurvivesADemotionThatAPromotionCancels() {
        promoteBystander();
        setLevel(eastAdmin, bystander, 0);
        setLevel(northAdmin, bystander, 80);
        bystander.redactEvent(room, spamId);

        assertRedactionHolds();
    }

    @Test
    void redactionSurvivesABanThatARaisedThresholdCancels() {
        promoteBystander();
        eastAdmin.setMembership(room, bystander, "ban");
        editLevels(northAdmin, content -> content.put("ban", 80));
        bystander.redactEvent(room, spamId);

        assertRedactionHolds();
    }

    @Test
    void redactionSurvivesABanUnderACanceledPromotion() {
        promoteBystander();
        setLevel(eastAdmin, member, 60);
        member.setMembership(room, bystander, "ban");
        creator.setMembership(room, eastAdmin, "ban");
        bystander.redactEvent(room, spamId);

        assertRedactionHolds();
    }

    @Test
    void redactionSurvivesABanWhoseSendersJoinIsDropped() {
        eastAdmin.setMembership(room, eastAdmin, "leave");
        promoteBystander();
        creator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        east.wallMillis += 60_000;
        eastAdmin.joinRoom(room);
        eastAdmin.setMembership(room, bystander, "ban");
        bystander.redactEvent(room, spamId);

        assertRedactionHolds();
    }

    @Test
    void redactionSurvivesABanWhoseSendersDemotionIsLost() {
        promoteBystander();
        setLevel(northAdmin, eastAdmin, 0);
        bystander.redactEvent(room, spamId);
        eastAdmin.setMembership(room, bystander, "ban");
        setLevel(creator, member, 10);

        assertRedactionHolds();
    }

    @Test
    void redactionSurvivesABanWhoseSendersKickIsLost() {
        promoteBystander();
        northAdmin.setMembership(room, eastAdmin, "leave");
        bystander.redactEvent(room, spamId);
        east.wallMillis += 60_000;
        eastAdmin.setMembership(room, bystander, "ban");
        eastAdmin.setState(room, EventTypes.MEMBER, eastAdmin.id(), "{'membership':'join','displayname':'Admin'}");

        assertRedactionHolds();
    }

    private void promoteBystander() {
        setLevel(creator, bystander, 50);
        exchangeEvents();
    }

    private void assertRedactionHolds() {
        settleServers();
        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);
        assertThat(creator.readTexts(room)).doesNotContain("spam");
        assertThat(moderator.readTexts(room)).doesNotContain("spam");
    }
}
