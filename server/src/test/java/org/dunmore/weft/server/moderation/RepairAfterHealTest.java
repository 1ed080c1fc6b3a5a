package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BiConsumer;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** A revocation that lost its key stays outside the lineage for ever, but its repairs undo no later change. */
class RepairAfterHealTest extends ThreeServerRoom {
    RepairAfterHealTest() {
        super(RoomVersion.MATRIX_12);
    }

    @Test
    void keepsASelfDemotionAfterARestoredPromotion() {
        setLevel(westAdmin, moderator, 0);
        setLevel(eastAdmin, member, 10);
        setLevel(northAdmin, bystander, 50);
        repairBeforeNorthHeals();
        assertThat(getLevel(bystander)).isEqualTo(50);
        setLevel(bystander, bystander, 0);
        exchangeEvents();
        restartServers();

        assertThat(getLevel(bystander)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsARaisedDefaultLevel(boolean isExplicit) {
        if (isExplicit) {
            setLevel(northAdmin, moderator, 0);
        } else {
            removeLevel(northAdmin, moderator);
        }
        removeLevel(eastAdmin, moderator);
        settleServers();
        setDefaultLevel(creator, 10);
        restartServers();

        assertThat(getLevel(moderator)).isEqualTo(10);
    }

    @Test
    void repeatsTheRemovalOfAnEntryAsARemoval() {
        removeLevel(northAdmin, moderator);
        setLevel(eastAdmin, member, 1);
        settleServers();
        assertThat(getLevel(moderator)).isZero();
        setDefaultLevel(creator, 10);
        restartServers();

        assertThat(getLevel(moderator)).isEqualTo(10);
    }

    @Test
    void keepsAnInviteWhoseSenderLostAnUnrelatedLevel() {
        northAdmin.setMembership(room, member, "leave");
        moderator.setMembership(room, member, "leave");
        settleServers();
        setLevel(creator, eastAdmin, 50);
        eastAdmin.setMembership(room, member, "invite");
        member.joinRoom(room);
        settleServers();

        assertThat(getMembership(member)).isEqualTo(Membership.JOIN);
    }

    @Test
    void keepsAnUnbanAfterTheErasureOfARepair() {
        setLevel(creator, northAdmin, 90);
        exchangeEvents();
        westAdmin.setMembership(room, member, "ban");
        north.pullFrom(west, room);
        north.wallMillis += 60_000;
        northAdmin.setMembership(room, member, "leave");
        moderator.setMembership(room, member, "leave");
        repairBeforeNorthHeals();
        member.joinRoom(room);
        exchangeEvents();
        eraseRepairs();
        restartServers();

        assertThat(getMembership(member)).isEqualTo(Membership.JOIN);
    }

    @Test
    void keepsARedactionAfterTheErasureOfASupersededRepair() {
        EventId spamId = member.sendText(room, "spam");
        setLevel(creator, bystander, 50);
        exchangeEvents();
        setLevel(westAdmin, bystander, 0);
        north.pullFrom(west, room);
        setLevel(northAdmin, bystander, 50);
        bystander.redactEvent(room, spamId);
        setLevel(eastAdmin, member, 1);
        repairBeforeNorthHeals();
        eraseRepairs();
        restartServers();

        assertThat(creator.readTexts(room)).doesNotContain("spam");
    }

    @Test
    void keepsAnAutomaticSealAfterARestoredLift() {
        String sealKey = "user:" + member.id();
        westAdmin.setSeal(room, sealKey, true);
        north.pullFrom(west, room);
        northAdmin.setSeal(room, sealKey, false);
        eastAdmin.setSeal(room, sealKey, false);
        repairBeforeNorthHeals();
        EventId sealId =
                creator.setState(room, EventTypes.SEAL, sealKey, "{'sealed':true,'automatic':true,'final':true}");
        restartServers();

        assertThat(getState().get(EventTypes.SEAL, sealKey).getId()).isEqualTo(sealId);
    }

    @Test
    void restoresNoCanceledGrantWhenItsSenderIsPromoted() {
        setLevel(westAdmin, moderator, 0);
        setLevel(eastAdmin, moderator, 51);
        setLevel(northAdmin, bystander, 60);
        setLevel(bystander, member, 55);
        creator.setMembership(room, northAdmin, "ban");
        repairBeforeNorthHeals();
        setLevel(creator, bystander, 60);
        restartServers();

        assertThat(getLevel(member)).isZero();
    }

    @Test
    void repairsADemotionIfTheLevelsHaveTheMaximumSize() {
        assertRepairBesidePadding((content, padding) -> content.put("padding", padding));
    }

    @Test
    @ExpectedToFail(
            value = "the marker of a repair must fit into the content with the current entries",
            withExceptions = AssertionError.class)
    void repairsADemotionIfTheEntriesHaveTheMaximumSize() {
        assertRepairBesidePadding(
                (content, padding) -> content.putObject("notifications").put(padding.substring(20), 0));
    }

    /** {@code padder} adds a text to the concurrent power levels, which then nearly reach the content limit. */
    private void assertRepairBesidePadding(BiConsumer<ObjectNode, String> padder) {
        setLevel(northAdmin, moderator, 0);
        Room stored = east.getRoom(room);
        int length = readContent(stored, getState().get(EventTypes.POWER_LEVELS, ""))
                .toString()
                .length();
        editLevels(eastAdmin, content -> padder.accept(content, "x".repeat(EventBody.MAX_CONTENT_BYTES - length - 20)));
        settleServers();

        assertThat(getLevel(moderator)).isZero();
    }

    private void repairBeforeNorthHeals() {
        west.pullFrom(east, room);
        int length = west.getRoom(room).getLength();
        west.runTasks();
        assertThat(west.getRoom(room).getLength())
                .as("the length after the repair")
                .isGreaterThan(length);
        settleServers();
    }
}
