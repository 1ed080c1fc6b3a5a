package org.dunmore.weft.server.client.common;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The content of a power levels event as clients know it, as a map from each entry to its level. */
public record LevelDocument(Map<Entry, Long> levels) {
    public static final String USERS = "users";
    public static final String EVENTS = "events";

    private static final List<String> SECTIONS = List.of(USERS, EVENTS, "notifications");
    private static final List<String> PROPERTIES =
            List.of("users_default", "events_default", "state_default", "ban", "kick", "redact", "invite");

    /** {@code section} is empty for a top-level property. */
    public record Entry(String section, String name) {}

    /** Ignores the values that are not levels. */
    public static LevelDocument parseContent(JsonNode content) {
        Map<Entry, Long> levels = new LinkedHashMap<>();
        BiConsumer<Entry, JsonNode> collector = (entry, value) -> {
            if (value.isInt() || value.isLong()) {
                levels.put(entry, value.longValue());
            }
        };
        PROPERTIES.forEach(name -> collector.accept(new Entry("", name), content.path(name)));
        for (String section : SECTIONS) {
            content.path(section).forEachEntry((name, value) -> collector.accept(new Entry(section, name), value));
        }
        return new LevelDocument(levels);
    }

    /** Returns the content for all levels of {@code state}, without the creators. */
    public static ObjectNode readContent(Room room, RoomState state) {
        StateEvent event = state.get(EventTypes.POWER_LEVELS, "");
        return event == null
                ? JsonFields.createObject()
                : Contents.parseContent(room.getEvent(event.getPosition()).getBody());
    }

    public static LevelDocument readLevels(Room room, int frontier) {
        return parseContent(readContent(room, room.getState(frontier)));
    }

    public @Nullable Long findLevel(Entry entry) {
        return levels.get(entry);
    }

    /** Returns the entries that {@code other} adds, changes or removes. */
    public List<Entry> listDifferences(LevelDocument other) {
        return Stream.concat(levels.keySet().stream(), other.levels.keySet().stream())
                .filter(entry -> !Objects.equals(findLevel(entry), other.findLevel(entry)))
                .distinct()
                .toList();
    }

    /** Sets {@code entry} in {@code content} to its level in this document, or removes it if it has none. */
    public void copyEntry(Entry entry, ObjectNode content) {
        ObjectNode section = entry.section().isEmpty() ? content : content.withObjectProperty(entry.section());
        Long level = findLevel(entry);
        if (level == null) {
            section.remove(entry.name());
        } else {
            section.put(entry.name(), level);
        }
    }
}
