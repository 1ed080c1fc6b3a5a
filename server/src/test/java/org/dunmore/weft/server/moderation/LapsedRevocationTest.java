package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A revocation that a heal canceled is not written again when a later change gives its sender the right to. */
@ParameterizedClass
@EnumSource(
        value = RoomVersion.class,
        names = {"MATRIX_12", "WEFT_1"})
class LapsedRevocationTest extends ThreeServerRoom {
    LapsedRevocationTest(RoomVersion version) {
        super(version);
    }

    @Test
    void banStaysCanceledAfterAPromotionOfItsSender() {
        setLevel(eastAdmin, member, 50);
        member.setMembership(room, bystander, "ban");
        creator.setMembership(room, eastAdmin, "ban");
        settleServers();

        setLevel(creator, member, 50);
        assertBystanderStaysJoined();
    }

    @Test
    void kickStaysCanceledAfterADemotionOfItsTarget() {
        moderator.setMembership(room, bystander, "leave");
        setLevel(creator, bystander, 50);
        settleServers();

        setLevel(creator, member, 1);
        setLevel(creator, bystander, 0);
        setLevel(creator, member, 2);
        assertBystanderStaysJoined();
    }

    @Test
    void banStaysCanceledAfterItsSenderReachesARaisedThreshold() {
        moderator.setMembership(room, bystander, "ban");
        editLevels(creator, content -> content.put("ban", 75));
        settleServers();

        setLevel(creator, moderator, 75);
        assertBystanderStaysJoined();
    }

    @Test
    void demotionStaysCanceledAfterAPromotionOfItsSender() {
        setLevel(eastAdmin, member, 70);
        setLevel(member, moderator, 0);
        creator.setMembership(room, eastAdmin, "ban");
        settleServers();

        setLevel(creator, member, 70);
        settleServers();
        restartServers();
        assertThat(getLevel(moderator)).isEqualTo(50);
    }

    @Test
    void banStaysCanceledAfterItsSenderJoinsAgain() {
        creator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        moderator.setMembership(room, moderator, "leave");
        exchangeEvents();
        eastAdmin.setMembership(room, moderator, "invite");
        moderator.joinRoom(room);
        moderator.setMembership(room, bystander, "ban");
        creator.setMembership(room, eastAdmin, "ban");
        settleServers();

        creator.setMembership(room, moderator, "invite");
        exchangeEvents();
        moderator.joinRoom(room);
        assertBystanderStaysJoined();
    }

    @Test
    void banIsRepairedIfThePromotionOfItsTargetWasUndoneBeforeTheHeal() {
        moderator.setMembership(room, bystander, "ban");
        setLevel(creator, bystander, 50);
        setLevel(creator, bystander, 0);
        settleServers();

        assertThat(getMembership(bystander)).isEqualTo(Membership.BAN);
    }

    @Test
    void banStaysCanceledAfterARepairedDemotionOfItsTarget() {
        moderator.setMembership(room, bystander, "ban");
        setLevel(creator, bystander, 50);
        settleServers();
        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);

        setLevel(northAdmin, bystander, 0);
        west.wallMillis += 60_000;
        setLevel(creator, member, 10);
        settleServers();
        assertThat(getLevel(bystander)).isZero();
        assertBystanderStaysJoined();
    }

    @Test
    void banStaysCanceledIfAThresholdCanceledThePromotionOfItsSender() {
        setLevel(eastAdmin, member, 50);
        member.setMembership(room, bystander, "ban");
        editLevels(creator, content -> content.withObjectProperty("events").put(EventTypes.POWER_LEVELS, 100));
        settleServers();

        setLevel(creator, member, 50);
        assertBystanderStaysJoined();
    }

    @Test
    void banStaysCanceledIfADroppedJoinCanceledThePromotionOfItsSender() {
        eastAdmin.setMembership(room, eastAdmin, "leave");
        exchangeEvents();
        creator.setState(room, EventTypes.JOIN_RULES, "", "{'join_rule':'invite'}");
        east.wallMillis += 60_000;
        eastAdmin.joinRoom(room);
        setLevel(eastAdmin, member, 50);
        member.setMembership(room, bystander, "ban");
        settleServers();

        setLevel(creator, member, 50);
        assertBystanderStaysJoined();
    }

    private void assertBystanderStaysJoined() {
        assertThat(getMembership(bystander)).as("the membership at the heal").isEqualTo(Membership.JOIN);
        settleServers();
        restartServers();
        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);
    }
}
