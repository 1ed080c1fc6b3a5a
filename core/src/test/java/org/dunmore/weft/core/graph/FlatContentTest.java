package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlatContentTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true  | {"msgtype":"m.text","body":"a {brace} in the text"}
            true  | {"msgtype":"m.text","body":"text","count":1}
            false | {"msgtype":"m.text","body":"text","m.relates_to":{}}
            false | {"msgtype":"m.text","body":"text","m.relates_to":{},"format":"html"}
            false | {"body":"text","m.relates_to":{},"format":"html","msgtype":"m.text"}
            """)
    void rowAndRoomRecordNestedObjects(boolean expectedFlat, String content) {
        TestServer server = new TestServer("origin.test");
        RoomId roomId = server.createPublicRoom();
        EventBody body = new EventBody(server.getUserId(), EventTypes.MESSAGE, null, content.getBytes(UTF_8));
        int position = server.rooms.authorEvent(server.getRoom(roomId), body).getPosition();
        server.restartServer(server.store);

        Room room = server.getRoom(roomId);
        assertThat(room.getEvent(position).isFlatMessage()).isEqualTo(expectedFlat);
        assertThat(room.getEvent(position).getBody().content()).isEqualTo(body.content());
        assertThat(room.getStructuredEndPosition()).isEqualTo(expectedFlat ? 0 : position + 1);
    }
}
