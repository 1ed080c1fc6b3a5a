package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ban from the other side of a split replaces an earlier join than the user's latest. */
class ConcurrentRejoinTest extends TwoServerRoom {
    private final TestUser nurse = east.getUser("nurse");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laggingClientReceivesTheEventsBetweenItsLatestJoinAndTheBan(boolean rejoins) {
        nurse.joinRoom(room);
        healServers();
        if (rejoins) {
            nurse.setMembership(room, nurse, "leave");
            nurse.joinRoom(room);
        }
        SyncClient client = new SyncClient(nurse, room);
        bob.sendText(room, "question");
        nurse.sendText(room, "answer");
        creator.setMembership(room, nurse, "ban");
        healServers();

        client.catchUp();

        assertThat(client.section).isEqualTo("leave");
        assertThat(client.getTexts()).containsSubsequence("question", "answer");
    }
}
