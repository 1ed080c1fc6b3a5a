package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UrgentMessagesTest {
    private static final String URGENT_CONTENT = "{'body':'go','org.dunmore.weft.urgent':true}";

    private final TestServer origin = new TestServer("a.test");
    private final TestServer peer = new TestServer("b.test");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true  | {'org.dunmore.weft.urgent':true}
            true  | {'msgtype':'m.text','body':'a.b','org.dunmore.weft.urgent':true,'c':'d'}
            true  | {'body':'','org.dunmore.weft.urgent':true,'msgtype':'m.text'}
            false | {'msgtype':'m.text','body':'org.dunmore.weft.urgent'}
            false | {'org.dunmore.weft.urgent':'true'}
            false | {'m.new_content':{'org.dunmore.weft.urgent':true}}
            false | {}
            """)
    void onlyTheTopLevelPropertyMarksAMessage(boolean isUrgent, String content) {
        RoomId roomId = origin.createPublicRoom();
        int position = sendContent(origin, origin.getUserId(), roomId, content);
        peer.pullFrom(origin, roomId, 100);
        peer.restartServer(peer.store);
        for (TestServer server : List.of(origin, peer)) {
            assertThat(server.getRoom(roomId).getUrgentPosition()).isEqualTo(isUrgent ? position : -1);
        }
    }

    @Test
    void senderWithoutTheLevelGainsNoPriority() {
        RoomId roomId = origin.createPublicRoom();
        peer.pullFrom(origin, roomId, 100);
        peer.joinRoom(roomId);
        sendContent(peer, peer.getUserId(), roomId, URGENT_CONTENT);
        origin.pullFrom(peer, roomId, 100);
        Room room = origin.getRoom(roomId);
        assertThat(room.getUrgentPosition()).isEqualTo(-1);
        assertThat(origin.rooms.getUrgentMessages().listEntries(room, 10)).isEmpty();
    }

    @Test
    void floodOfRoomsDisplacesOnlyItsSendersOldestRooms() {
        RoomId orderRoomId = createUrgentRoom(origin, "@lead:a.test");
        RoomId remoteRoomId = createUrgentRoom(peer, "@lead:b.test");
        origin.pullFrom(peer, remoteRoomId, 100);
        List<RoomId> floodRoomIds = Stream.generate(() -> createUrgentRoom(origin, "@flood:a.test"))
                .limit(2 * UrgentMessages.MAX_ROOMS_PER_SERVER)
                .toList();
        List<RoomId> expectedIds = Stream.concat(
                        Stream.of(orderRoomId, remoteRoomId),
                        floodRoomIds.stream().skip(UrgentMessages.MAX_ROOMS_PER_SERVER + 1))
                .toList();
        assertThat(listUrgentRoomIds()).isEqualTo(expectedIds);
        origin.restartServer(origin.store);
        assertThat(listUrgentRoomIds()).isEqualTo(expectedIds);
        assertThat(origin.rooms.getUrgentMessages().listRooms()).hasSize(floodRoomIds.size() + 2);
    }

    private List<RoomId> listUrgentRoomIds() {
        return origin.rooms.getRooms().stream()
                .filter(room -> room.getUrgentPosition() >= 0)
                .map(Room::getId)
                .toList();
    }

    private static RoomId createUrgentRoom(TestServer server, String creator) {
        Room room = server.rooms.createRoom(creator, "{}".getBytes(UTF_8));
        server.rooms.authorEvent(
                room, new EventBody(creator, EventTypes.MEMBER, creator, "{\"membership\":\"join\"}".getBytes(UTF_8)));
        sendContent(server, creator, room.getId(), URGENT_CONTENT);
        return room.getId();
    }

    private static int sendContent(TestServer server, String sender, RoomId roomId, String content) {
        EventBody body = new EventBody(
                sender, EventTypes.MESSAGE, null, content.replace('\'', '"').getBytes(UTF_8));
        return server.rooms.authorEvent(server.getRoom(roomId), body).getPosition();
    }
}
