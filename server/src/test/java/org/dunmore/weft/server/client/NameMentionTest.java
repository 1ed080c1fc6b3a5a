package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mentions by clients that send no {@code m.mentions}. */
class NameMentionTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture remoteServer = new ApiFixture("b.test");
    private final User amal = remoteServer.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1 | Joseph Okello | JOSEPH okello: come | ""
            0 | Joseph Okello | Okello: come        | ""
            1 | Joseph Okello | come,\\nBo          | ""
            0 | Joseph Okello | the boat            | ""
            1 | Joseph Okello | @room evacuate      | ""
            0 | Joseph Okello | the room            | ""
            1 | Юсуф          | где юсуф?           | ""
            1 | Zoë           | ask zoë             | ""
            0 | Joseph Okello | @room, bo           | ,'m.mentions':{}
            """)
    void nameHighlightsUnlessTheEventHasMentions(int highlightCount, String name, String text, String properties) {
        server.pullFrom(remoteServer, roomId);
        bo.joinRoom(roomId).assertOk();
        setDisplayName(name);
        bo.put("/pushrules/global/room/" + roomId, "{'actions':[]}").assertOk();
        remoteServer.pullFrom(server, roomId);
        amal.put(
                        "/rooms/" + roomId + "/send/m.room.message/1",
                        "{'msgtype':'m.text','body':'" + text + "'" + properties + "}")
                .assertOk();
        server.pullFrom(remoteServer, roomId);
        setDisplayName("Other");

        assertThat(bo.get("/sync")
                        .assertOk()
                        .at("/rooms/join/" + roomId + "/unread_notifications/highlight_count")
                        .intValue())
                .isEqualTo(highlightCount);
    }

    private void setDisplayName(String name) {
        bo.put(
                        "/rooms/" + roomId + "/state/m.room.member/" + bo.id,
                        "{'membership':'join','displayname':'" + name + "'}")
                .assertOk();
    }
}
