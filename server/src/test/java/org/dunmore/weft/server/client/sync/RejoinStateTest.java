package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A client may discard the state of a room that it has left. {@link SyncClient} keeps it, and so cannot check this. */
class RejoinStateTest extends TwoServerRoom {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejoinCarriesTheFullState(boolean isKicked) {
        SyncClient client = new SyncClient(alice, room);
        (isKicked ? creator : alice).setMembership(room, alice, "leave");
        client.catchUp();
        assertThat(client.section).isEqualTo("leave");

        alice.joinRoom(room);
        client.syncOnce();

        List<JsonNode> events =
                new ArrayList<>(client.lastRoom.at("/state/events").values());
        events.addAll(client.lastRoom.at("/timeline/events").values());
        assertThat(TestUser.listIds(events))
                .containsAll(TestUser.listIds(alice.get(room, "/state").assertOk()));
    }
}
