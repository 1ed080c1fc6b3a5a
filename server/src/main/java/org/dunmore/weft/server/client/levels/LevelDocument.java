package org.dunmore.weft.server.client.levels;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The content of a power levels event as clients know it, as a map from each entry to its level. */
public record LevelDocument(Map<Entry, Long> levels) {
    public static final String USERS = "users";
    public static final String EVENTS = "events";

    static final String NOTIFICATIONS = "notifications";

    /** The property that names the served event, so that a client's edit of the content names its base. */
    static final String REVISION = "org.dunmore.weft.revision";

    private static final List<String> SECTIONS = List.of(USERS, EVENTS, NOTIFICATIONS);
    private static final Map<String, Long> PROPERTY_DEFAULTS = new TreeMap<>(Map.of(
            "users_default",
            0L,
            "events_default",
            0L,
            "state_default",
            50L,
            "ban",
            50L,
            "kick",
            50L,
            "redact",
            50L,
            "invite",
            0L));

    /** {@code section} is empty for a top-level property. */
    public record Entry(String section, String name) {}

    /** Ignores the values that are not levels. */
    public static LevelDocument parseContent(JsonNode content) {
        Map<Entry, Long> levels = new LinkedHashMap<>();
        BiConsumer<Entry, JsonNode> collector = (entry, value) -> {
            if (isLevel(value)) {
                levels.put(entry, value.longValue());
            }
        };
        PROPERTY_DEFAULTS.keySet().forEach(name -> collector.accept(new Entry("", name), content.path(name)));
        for (String section : SECTIONS) {
            content.path(section).forEachEntry((name, value) -> collector.accept(new Entry(section, name), value));
        }
        return new LevelDocument(levels);
    }

    /** Returns the content for all levels of {@code state}, without the creators. */
    public static ObjectNode readContent(Room room, RoomState state) {
        StateEvent event = state.get(EventTypes.POWER_LEVELS, "");
        if (event == null) {
            return JsonFields.createObject();
        }
        ObjectNode content =
                Contents.parseContent(room.getEvent(event.getPosition()).getBody());
        return storesDeltas(room) ? expandContent(content, state) : content;
    }

    /** Like {@link #readContent}, for an event that a server writes. It omits a user's text, which no redaction would reach there. */
    public static ObjectNode readNumericContent(Room room, RoomState state) {
        ObjectNode content = readContent(room, state);
        content.properties()
                .removeIf(property -> !SECTIONS.contains(property.getKey()) && !isLevel(property.getValue()));
        return content;
    }

    /** Returns whether the room's power levels events list only what they change. */
    public static boolean storesDeltas(Room room) {
        return room.getStateGraph().getRoomVersion().hasRegisters();
    }

    /** Replaces the entries of the delta {@code content} with all levels of {@code state}. */
    public static ObjectNode expandContent(ObjectNode content, RoomState state) {
        removeEntries(content).putObject(USERS);
        content.putObject(EVENTS);
        state.listCurrentLevels()
                .forEach(entry -> openSection(content, entry.section()).put(entry.name(), entry.level()));
        return content;
    }

    /** Returns the content of an event that changes the current levels of {@code room} to those of {@code content}. */
    public static ObjectNode encodeChange(Room room, ObjectNode content) {
        return storesDeltas(room)
                ? createDelta(
                        content, readLevels(room, room.getCurrentFrontier()).listDifferences(parseContent(content)))
                : content;
    }

    /** Returns a copy of {@code content} whose only entries are {@code entries}, with null for those that it lacks. */
    static ObjectNode createDelta(ObjectNode content, List<Entry> entries) {
        LevelDocument document = parseContent(content);
        ObjectNode delta = removeEntries(content.deepCopy());
        entries.forEach(entry -> openSection(delta, entry.section()).put(entry.name(), document.findLevel(entry)));
        return delta;
    }

    /** Returns the name of a section of {@code content} that is no object of integers, or of a property that is no integer. */
    static Optional<String> findMalformedProperty(ObjectNode content) {
        return Stream.concat(
                        PROPERTY_DEFAULTS.keySet().stream().filter(name -> !isLevel(content.path(name))),
                        SECTIONS.stream()
                                .filter(name -> !content.path(name).isObject()
                                        || !content.path(name).valueStream().allMatch(LevelDocument::isLevel)))
                .filter(content::has)
                .findFirst();
    }

    private static boolean isLevel(JsonNode value) {
        return value.isInt() || value.isLong();
    }

    private static ObjectNode removeEntries(ObjectNode content) {
        content.remove(REVISION);
        return content.remove(SECTIONS).remove(PROPERTY_DEFAULTS.keySet());
    }

    private static ObjectNode openSection(ObjectNode content, String section) {
        return section.isEmpty() ? content : content.withObjectProperty(section);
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

    /** Like {@link #listDifferences}, but an absent property equals its default: some clients add or omit those. */
    List<Entry> listEdits(LevelDocument edited) {
        return addDefaults().listDifferences(edited.addDefaults());
    }

    private LevelDocument addDefaults() {
        Map<Entry, Long> allLevels = new LinkedHashMap<>(levels);
        PROPERTY_DEFAULTS.forEach((name, level) -> allLevels.putIfAbsent(new Entry("", name), level));
        return new LevelDocument(allLevels);
    }

    /** Returns the level of an absent property. An absent entry of a section is below all levels. */
    public static long getDefaultLevel(Entry entry) {
        return entry.section().isEmpty() ? PROPERTY_DEFAULTS.getOrDefault(entry.name(), 0L) : -Long.MAX_VALUE;
    }

    /** Sets {@code entry} in {@code content} to {@code level}, or removes it if that is null. */
    public static void setEntry(ObjectNode content, Entry entry, @Nullable Long level) {
        ObjectNode section = openSection(content, entry.section());
        if (level == null) {
            section.remove(entry.name());
        } else {
            section.put(entry.name(), level);
        }
    }
}
