package org.dunmore.weft.server.client.render;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.fixture.EventFactory;
import org.dunmore.weft.server.client.fixture.SyncClient;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.TestUser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A member's server may give any kind of event the properties of any other kind. Every read must still succeed. */
class ArbitraryContentTest {
    private static final String MEMBER = "@user:s0.test";
    private static final List<String> TYPES = List.of(
            EventTypes.MESSAGE,
            EventTypes.REDACTION,
            EventTypes.MEMBER,
            EventTypes.SEAL,
            EventTypes.ERASURE,
            EventTypes.HISTORY_VISIBILITY,
            "m.reaction",
            "m.room.name");

    /** {@code %s} is the ID of an earlier event. */
    private static final List<String> PROPERTIES = List.of(
            "'m.relates_to':{'rel_type':'m.reference','event_id':'%s'}",
            "'m.relates_to':{'rel_type':'m.thread','event_id':'%s'}",
            "'m.relates_to':{'rel_type':'m.replace','event_id':'%s'},'m.new_content':{'body':'text'}",
            "'redacts':'%s'",
            "'sealed':true,'automatic':true,'ignored_event':'%s'",
            "'body':'text','name':'text','url':'mxc://s0.test/file'",
            "'membership':'join','displayname':[]",
            "'history_visibility':7");

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReadSucceeds(long seed) {
        Random random = new Random(seed);
        TestServer server = new TestServer("a.test");
        TestUser reader = server.getUser("reader");
        RoomId roomId = reader.createRoom();
        reader.setLevel(roomId, new TestUser(server, MEMBER), 50);
        List<EventId> eventIds = new ArrayList<>(List.of(reader.sendText(roomId, "text")));
        SyncClient client = new SyncClient(reader, roomId);
        client.catchUp();
        EventFactory factory = new EventFactory(roomId, 1);
        eventIds.add(factory.addEvent(0, server.wallMillis, new byte[0], eventIds));
        for (int index = 0; index < 60; index++) {
            eventIds.add(factory.addEvent(0, server.wallMillis + index, createBody(random, eventIds), List.of()));
        }
        server.importPack(roomId, factory.takePack());

        client.catchUp();
        client.assertStateIsCurrent();
        reader.get("/sync").assertOk();
        assertThat(reader.readHistory(roomId)).isNotEmpty();
        for (String path : List.of("/state", "/members", "/joined_members", "/threads")) {
            reader.get(roomId, path).assertOk();
        }
        reader.startRequest(
                        HttpMethod.POST,
                        "/search",
                        "{\"search_categories\":{\"room_events\":{\"search_term\":\"text\"}}}")
                .join()
                .assertOk();
        for (EventId eventId : eventIds) {
            for (String path : List.of("/event/", "/context/", "/relations/")) {
                assertThat(reader.get(roomId, path + eventId).status()).as(path).isIn(200, 404);
            }
        }
    }

    private static EventBody createBody(Random random, List<EventId> eventIds) {
        byte[] content = TestServer.toJson(random.ints(random.nextInt(4), 0, PROPERTIES.size())
                .distinct()
                .mapToObj(index -> PROPERTIES
                        .get(index)
                        .replace("%s", pickElement(random, eventIds).toString()))
                .collect(Collectors.joining(",", "{", "}")));
        String type = pickElement(random, TYPES);
        return switch (random.nextInt(5)) {
            case 0 -> new EventBody("", EventTypes.ERASURE, null, content);
            case 1 -> new EventBody("@unjoined:s0.test", type, null, content);
            case 2 ->
                new EventBody(MEMBER, type, pickElement(random, List.of("", MEMBER, "user:@other:b.test")), content);
            default -> new EventBody(MEMBER, type, null, content);
        };
    }

    private static <T> T pickElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
