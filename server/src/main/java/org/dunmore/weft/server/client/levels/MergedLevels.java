package org.dunmore.weft.server.client.levels;

import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.storage.CommitGate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The synthetic power levels events, which stand for levels that a merge has produced and that no stored event has. */
public final class MergedLevels {
    private static final int MAX_EVENTS_PER_ROOM = 64;

    /** The served events by room and ID, and under the room alone their IDs, oldest first. */
    private final JsonTable table;

    private final CommitGate commitGate;

    /** {@code lastEventId} names the power levels event of the merged state, which gives the sender and the timestamp */
    public record MergedEvent(EventId id, EventId lastEventId, ObjectNode content) {}

    public MergedLevels(KeyValueStore store, CommitGate commitGate) {
        table = new JsonTable(store, Table.MERGED_LEVELS);
        this.commitGate = commitGate;
    }

    public static boolean isLevelsKey(String type, @Nullable String stateKey) {
        return type.equals(EventTypes.POWER_LEVELS) && "".equals(stateKey);
    }

    /** Returns whether {@code event}, an event of {@code state}, is served with other levels than that state has. */
    public static boolean needsMergedEvent(Room room, RoomState state, StateEvent event) {
        return isLevelsKey(event.getType(), event.getStateKey())
                && LevelDocument.storesDeltas(room)
                && !state.hasSameLevels(room.getState(event.getFrontierAfter()));
    }

    public static ObjectNode addRevision(ObjectNode content, EventId eventId) {
        return content.put(LevelDocument.REVISION, eventId.toString());
    }

    /** Returns the event for the levels of {@code state}, and stores it for {@link #findEvent}. {@code idFunction} hashes its seed. */
    public MergedEvent createEvent(
            Room room, RoomState state, StateEvent lastEvent, Function<String, EventId> idFunction) {
        String seed = Stream.concat(Stream.of(lastEvent), state.listLevelWinners(RoomState.EMPTY).stream())
                .map(StateEvent::getId)
                .distinct()
                .sorted()
                .map(EventId::toString)
                .collect(Collectors.joining());
        MergedEvent event = new MergedEvent(
                idFunction.apply(seed),
                lastEvent.getId(),
                LevelDocument.expandContent(JsonFields.createObject(), state));
        if (commitGate.isStorageAvailable()
                && !table.contains(room.getId().toString(), event.id().toString())) {
            storeEvent(room.getId().toString(), event);
        }
        return event;
    }

    public @Nullable MergedEvent findEvent(Room room, EventId id) {
        ObjectNode row = table.find(room.getId().toString(), id.toString());
        return row == null
                ? null
                : new MergedEvent(
                        id, EventId.parse(row.get("last_event_id").stringValue()), row.withObjectProperty("content"));
    }

    private void storeEvent(String roomId, MergedEvent event) {
        table.put(
                JsonFields.createObject()
                        .put("last_event_id", event.lastEventId().toString())
                        .set("content", event.content()),
                roomId,
                event.id().toString());
        ObjectNode index = Objects.requireNonNullElseGet(table.find(roomId), JsonFields::createObject);
        ArrayNode eventIds = index.withArrayProperty("event_ids").add(event.id().toString());
        if (eventIds.size() > MAX_EVENTS_PER_ROOM) {
            table.delete(roomId, eventIds.remove(0).stringValue());
        }
        table.put(index, roomId);
    }
}
