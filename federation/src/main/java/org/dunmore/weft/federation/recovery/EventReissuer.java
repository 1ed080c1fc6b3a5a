package org.dunmore.weft.federation.recovery;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends the salvaged events of local users in one room again, as new events. They follow an event that no member has, so no
 * server can accept them as they are.
 */
public final class EventReissuer {
    private static final Pattern EVENT_ID = Pattern.compile("\\$[\\w-]{43}");

    private final NodeContext context;
    private final Room room;
    private int reissuedCount;
    private int droppedCount;

    EventReissuer(NodeContext context, Room room) {
        this.context = context;
        this.room = room;
    }

    /** Returns up to {@code maxCount} IDs of the room's events that were sent again, after {@code previousId} if there is one. */
    public static List<EventId> listFormerIds(
            KeyValueStore store, RoomId roomId, @Nullable EventId previousId, int maxCount) {
        int prefixLength = createKey(roomId, "").length;
        return store
                .listKeys(
                        createKey(roomId, previousId == null ? "" : previousId + " "), createKey(roomId, "~"), maxCount)
                .stream()
                .map(key -> EventId.parse(
                        new String(key, prefixLength, key.length - prefixLength, StandardCharsets.ISO_8859_1)))
                .toList();
    }

    /** Another server's event is left to its origin, and one without content or sender needs no replacement. */
    void reissueEvent(SalvagedEvent salvaged) {
        EventBody body = salvaged.event().body();
        byte[] key = createKey(room.getId(), salvaged.event().id().toString());
        if (!Identifiers.isUserOfServer(body.sender(), context.getServerName())
                || context.store().get(key) != null) {
            return;
        }
        if (body.erasure() != null && body.content().length == 0) {
            // Its erasure event is dropped too, so this row repeats the erasure if the event returns.
            context.store().put(key, salvaged.event().id().toBytes());
            return;
        }
        StoredEvent event = replacesSameState(salvaged) ? authorCopy(body) : null;
        if (event == null) {
            droppedCount++;
        } else {
            reissuedCount++;
            context.store().put(key, event.getId().toBytes());
        }
    }

    void reportLoss() {
        new DamageReport(
                        context.scheduler().getWallMillis(),
                        DamageReport.Outcome.LOST,
                        room.getId().toString(),
                        "has lost events that no member holds. Of its local users' later events, " + reissuedCount
                                + " were sent again with new IDs, and " + droppedCount
                                + " conflict with the room's state and are lost")
                .writeTo(context.store());
    }

    /** The copy must not undo a change that the original did not follow. */
    private boolean replacesSameState(SalvagedEvent salvaged) {
        EventBody body = salvaged.event().body();
        String stateKey = body.stateKey();
        StateEvent current = stateKey == null ? null : room.getCurrentState().get(body.type(), stateKey);
        return current == null
                || current.getId()
                        .toString()
                        .equals(translateId(salvaged.replacedId().toString()));
    }

    private @Nullable StoredEvent authorCopy(EventBody body) {
        // Replies, edits and redactions name their target. This charset keeps all other bytes.
        String content = EVENT_ID.matcher(new String(body.content(), StandardCharsets.ISO_8859_1))
                .replaceAll(match -> Matcher.quoteReplacement(translateId(match.group())));
        try {
            return context.rooms()
                    .authorEvent(
                            room,
                            new EventBody(
                                    body.sender(),
                                    body.type(),
                                    body.stateKey(),
                                    content.getBytes(StandardCharsets.ISO_8859_1)));
        } catch (UnauthorizedException | MalformedDataException _) {
            return null;
        }
    }

    private String translateId(String eventId) {
        byte[] newId = context.store().get(createKey(room.getId(), eventId));
        return newId == null ? eventId : EventId.read(new ByteReader(newId)).toString();
    }

    private static byte[] createKey(RoomId roomId, String formerEventId) {
        ByteWriter key = Table.REISSUED_EVENTS.startKey();
        roomId.write(key);
        return key.writeBytes(formerEventId.getBytes(StandardCharsets.ISO_8859_1))
                .toByteArray();
    }
}
