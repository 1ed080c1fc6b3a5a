package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.server.moderation.RevocationMerges;
import org.junit.jupiter.api.Test;

/** The {@link RevocationMerges} in a room of registers. */
class RegisterHealTest extends RevocationMerges {
    RegisterHealTest() {
        super(RoomVersion.WEFT_2);
    }

    @Test
    void keepsConcurrentEditsWithoutWritingAnEvent() {
        int eventCount = listStateEvents(west).size();
        setLevel(northAdmin, moderator, 0);
        setLevel(creator, bystander, 50);
        setLevel(eastAdmin, member, 50);
        eastAdmin.setMembership(room, bystander, "ban");
        setLevel(creator, bystander, 80);
        settleServers();
        restartServers();

        assertThat(List.of(moderator, bystander, member)).map(this::getLevel).containsExactly(0L, 80L, 50L);
        assertThat(getMembership(bystander)).isEqualTo(Membership.JOIN);
        assertThat(servers)
                .allSatisfy(server -> assertThat(listStateEvents(server)).hasSize(eventCount + 5));
    }

    @Test
    void banOfThePromoterCancelsARedactionOnAThirdSide() {
        EventId reportId = creator.sendText(room, "report");
        exchangeEvents();
        setLevel(northAdmin, member, 50);
        east.pullFrom(north, room);
        member.redactEvent(room, reportId);
        assertThat(eastAdmin.readTexts(room)).doesNotContain("report");

        creator.setMembership(room, northAdmin, "ban");
        settleServers();

        assertThat(eastAdmin.readTexts(room)).contains("report");
    }
}
