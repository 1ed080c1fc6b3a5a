package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The creator seals Bob before his message arrives, and Carol concurrently seals him after it. */
class ConcurrentSealTest extends TwoServerRoom {
    private final String sealKey = "user:" + bob.id();
    private EventId messageId;

    ConcurrentSealTest() {
        super(RoomVersion.WEFT_2);
    }

    @BeforeEach
    void sendMessage() {
        creator.setLevel(room, carol, 50);
        creator.setLevel(room, alice, 50);
        healServers();
        messageId = bob.sendText(room, "message");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachSealHoldsWhicheverWins(boolean isEastDeeper) {
        sealOnBothSides(creator, isEastDeeper);
        SyncClient client = new SyncClient(carol, room);
        healServers();
        client.catchUp();
        assertThat(client.timeline)
                .anyMatch(event -> event.path("redacts").asString("").equals(messageId.toString()));
        west.restartServer(west.copyStore());
        assertThat(List.of(alice, carol)).allMatch(user -> user.readTexts(room).isEmpty());

        creator.setSeal(room, sealKey, false);
        healServers();
        assertThat(List.of(alice, carol)).allMatch(user -> user.readTexts(room).contains("message"));
    }

    @Test
    void canceledSealHidesNothing() {
        TestServer thirdSide = west.forkServer();
        thirdSide.getUser("creator").setLevel(room, alice, 0);
        sealOnBothSides(alice, true);
        east.pullFrom(west, room);
        assertThat(carol.readTexts(room)).isEmpty();
        east.pullFrom(thirdSide, room);
        assertThat(carol.readTexts(room)).containsExactly("message");
    }

    private void sealOnBothSides(TestUser westModerator, boolean isEastDeeper) {
        for (int index = 0; index < 3; index++) {
            (isEastDeeper ? carol : westModerator).setState(room, "m.room.topic", "", "{'topic':'" + index + "'}");
        }
        westModerator.setSeal(room, sealKey, true);
        carol.setSeal(room, sealKey, true);
    }
}
