package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page for a kicked user omits what is concurrent with the kick. The client learns of that gap if it becomes readable. */
class RejoinBetweenPagesTest extends TwoServerRoom {
    private final TestUser nurse = east.getUser("nurse");
    private final SyncClient client = readFirstPageAfterKick();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timelineIsLimitedOnceAfterARejoin(boolean leavesAgain) {
        nurse.joinRoom(room);
        if (leavesAgain) {
            nurse.setMembership(room, nurse, "leave");
        }
        client.fillsGaps = true;
        client.syncOnce();
        assertThat(client.limitedCount).isOne();
        assertThat(TestUser.listTexts(client.gapEvents)).contains("concurrent");

        client.catchUp();
        assertThat(client.limitedCount).isOne();
        assertThat(client.getTexts()).contains("last");
    }

    @Test
    void timelineIsNotLimitedWithoutARejoin() {
        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
        assertThat(client.limitedCount).isZero();
        assertThat(client.getTexts()).contains("last").doesNotContain("concurrent");
    }

    private SyncClient readFirstPageAfterKick() {
        nurse.joinRoom(room);
        creator.setMembership(room, alice, "leave");
        healServers();
        SyncClient newClient = new SyncClient(nurse, room);
        newClient.limitedCount = 0;
        bob.sendText(room, "concurrent");
        for (int index = 0; index < 300; index++) {
            creator.sendText(room, "x".repeat(10_000));
        }
        creator.sendText(room, "last");
        creator.setMembership(room, nurse, "leave");
        healServers();
        newClient.syncOnce();
        assertThat(newClient.section).isEqualTo("join");
        assertThat(newClient.getTexts()).doesNotContain("concurrent");
        return newClient;
    }
}
