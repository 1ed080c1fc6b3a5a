package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A moderator seals Bob before his message arrives, and Carol concurrently seals him after it. */
@ParameterizedClass
@EnumSource(RoomVersion.class)
class ConcurrentSealTest extends TwoServerRoom {
    private final String sealKey = "user:" + bob.id();
    private EventId messageId;

    ConcurrentSealTest(RoomVersion version) {
        super(version);
    }

    @BeforeEach
    void sendMessage() {
        creator.setState(
                room, EventTypes.POWER_LEVELS, "", "{'users':{'%s':50,'%s':50}}".formatted(carol.id(), alice.id()));
        healServers();
        messageId = bob.sendText(room, "message");
    }

    @ParameterizedTest
    @CsvSource({"creator, false", "creator, true", "alice, false", "alice, true"})
    void eachSealHoldsWhicheverWins(String westModerator, boolean isEastDeeper) {
        sealOnBothSides(west.getUser(westModerator), isEastDeeper);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void canceledSealHidesNothing(boolean isEastLater) {
        (isEastLater ? east : west).wallMillis += 60_000;
        TestServer thirdSide = west.forkServer();
        thirdSide
                .getUser("creator")
                .setState(
                        room,
                        EventTypes.POWER_LEVELS,
                        "",
                        "{'users':{'%s':50,'%s':0}}".formatted(carol.id(), alice.id()));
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
        (isEastDeeper ? east : west).wallMillis += 10_000;
        westModerator.setSeal(room, sealKey, true);
        carol.setSeal(room, sealKey, true);
    }
}
