package org.dunmore.weft.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;

/** Creates events whose links are placeholders, because {@link StateGraph} takes ancestry from frontiers. */
final class TestEvents {
    private static final ServerKey ORIGIN = new ServerKey(new byte[ServerKey.BYTES]);
    private static final EventId ROOM_REFERENCE = new EventId(1, 1, 1, 1);

    private TestEvents() {}

    /** Single quotes in {@code content} stand for double quotes. */
    static EventBody createBody(String sender, String type, String stateKey, String content) {
        return new EventBody(sender, type, stateKey, content.replace('\'', '"').getBytes(UTF_8));
    }

    static EventBody createRootBody(String sender, RoomVersion version) {
        return createBody(sender, EventTypes.CREATE, "", "{'room_version':'" + version.getIdentifier() + "'}");
    }

    static EventBody createMemberBody(String sender, String target, String membership) {
        return createBody(sender, EventTypes.MEMBER, target, "{'membership':'" + membership + "'}");
    }

    static Event createEvent(long idWord, boolean isRoot, long timestamp, EventBody body) {
        return createEvent(Event.CURRENT_FORMAT, idWord, isRoot, timestamp, body);
    }

    static Event createEvent(int format, long idWord, boolean isRoot, long timestamp, EventBody body) {
        EventId room = isRoot ? EventId.ZERO : ROOM_REFERENCE;
        return new Event(
                new EventId(idWord, 0, 0, 1), format, room, ORIGIN, 1, EventId.ZERO, new EventId[0], timestamp, body);
    }
}
