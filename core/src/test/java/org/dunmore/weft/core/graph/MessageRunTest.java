package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An import reuses the verdict on a sender's message across the state events of a pack that do not affect it. */
class MessageRunTest {
    private final TestServer receiver = new TestServer("receiver.test");
    private final TestServer origin = new TestServer("origin.test");
    private final RoomId roomId = receiver.rooms
            .createRoom(receiver.getUserId(), "{\"room_version\":\"org.dunmore.weft.3\"}".getBytes(UTF_8))
            .getId();
    private final EventBody message = TestServer.createMessage(origin.getUserId(), "text");
    private final EventBody topic = createState("m.room.topic", "", "{\"topic\":\"water\"}");

    @BeforeEach
    void joinAsModerator() {
        receiver.joinRoom(roomId);
        receiver.setState(roomId, EventTypes.JOIN_RULES, "", "{\"join_rule\":\"public\"}");
        receiver.setState(roomId, EventTypes.POWER_LEVELS, "", formatLevels(100));
        origin.pullFrom(receiver, roomId, 10);
        origin.joinRoom(roomId);
        receiver.pullFrom(origin, roomId, 10);
    }

    @Test
    void messageAfterALeaveIsRejectedUntilTheNextJoin() {
        EventBody leave = createState(EventTypes.MEMBER, origin.getUserId(), "{\"membership\":\"leave\"}");
        EventBody join = createState(EventTypes.MEMBER, origin.getUserId(), "{\"membership\":\"join\"}");
        assertThat(importChain(message, topic, message, leave, message, join, message))
                .containsExactly(true, true, true, true, false, true, true);
    }

    @Test
    void messageAfterADemotionIsRejected() {
        EventBody demotion = createState(EventTypes.POWER_LEVELS, "", formatLevels(0));
        assertThat(importChain(message, topic, message, demotion, message))
                .containsExactly(true, true, true, true, false);
    }

    @Test
    void keyOfARejectedStateEventIsNotFoundAfterwards() {
        String userId = "@other:origin.test";
        assertThat(importChain(createState(EventTypes.MEMBER, userId, "{\"membership\":\"join\"}")))
                .containsExactly(false);
        assertThat(receiver.getRoom(roomId).getStateGraph().findUser(userId)).isNull();
    }

    private String formatLevels(int originLevel) {
        return "{\"events_default\":10,\"users\":{\"%s\":%d}}".formatted(origin.getUserId(), originLevel);
    }

    private EventBody createState(String type, String stateKey, String content) {
        return new EventBody(origin.getUserId(), type, stateKey, content.getBytes(UTF_8));
    }

    /** Imports {@code bodies} as one pack, and returns whether each was accepted. */
    private List<Boolean> importChain(EventBody... bodies) {
        Room room = receiver.getRoom(roomId);
        List<Event> events = new ArrayList<>();
        EventId previous = room.getTipIds().getFirst();
        for (EventBody body : bodies) {
            events.add(origin.craftEvent(roomId, events.size() + 2, previous, body));
            previous = events.getLast().id();
        }
        receiver.importPack(roomId, origin.craftPack(events, events));
        return events.stream()
                .map(event -> room.getEvent(room.findPosition(event.id())).isAccepted())
                .toList();
    }
}
