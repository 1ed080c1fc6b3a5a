package org.dunmore.weft.core.auth;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The content of a power levels event in a room version with registers, which lists only the entries that it changes. */
public final class LevelDelta {
    /** The section of the integers at the top level of the content. */
    public static final String PROPERTIES = "";

    public static final String USERS = "users";
    public static final String EVENTS = "events";
    public static final String NOTIFICATIONS = "notifications";
    public static final List<String> PROPERTY_NAMES = List.of(LevelTableParser.PROPERTY_NAMES);

    /** One entry of the power levels. A null {@code level} removes it. */
    public record Entry(
            String section, String name, @Nullable Long level) {
        /** Returns whether it is the level of a user or the default one, and so no threshold. */
        public boolean isUserLevel() {
            return section.equals(USERS)
                    || (section.equals(PROPERTIES)
                            && name.equals(PROPERTY_NAMES.get(LevelTableParser.USERS_DEFAULT_INDEX)));
        }
    }

    private LevelDelta() {}

    /**
     * Returns the entries of {@code body}, whose content must be a JSON object, in a list that the caller may modify.
     *
     * @throws MalformedDataException with the broken rule as the message
     */
    public static List<Entry> parseEntries(EventBody body, PowerLevels rootLevels) {
        ObjectNode content = requireNonNull(Json.parseObject(body.content()));
        List<Entry> entries = new ArrayList<>();
        for (String name : PROPERTY_NAMES) {
            if (content.has(name)) {
                entries.add(new Entry(PROPERTIES, name, parseLevel(content.get(name), name)));
            }
        }
        for (String section : List.of(EVENTS, NOTIFICATIONS, USERS)) {
            for (Map.Entry<String, JsonNode> member : LevelTableParser.getEntries(content, section)) {
                if (section.equals(USERS)) {
                    LevelTableParser.requireListableUser(member.getKey(), rootLevels::isCreator);
                }
                entries.add(new Entry(section, member.getKey(), parseLevel(member.getValue(), section)));
            }
        }
        return entries;
    }

    /** Returns the levels that consist of {@code entries} and the creators of {@code rootLevels}. */
    public static PowerLevels createLevels(PowerLevels rootLevels, List<Entry> entries) {
        Map<String, Map<String, Long>> sections = new HashMap<>();
        for (Entry entry : entries) {
            if (entry.level != null) {
                sections.computeIfAbsent(entry.section, _ -> new HashMap<>()).put(entry.name, entry.level);
            }
        }
        Map<String, Long> properties = sections.getOrDefault(PROPERTIES, Map.of());
        return new PowerLevels(
                rootLevels,
                LevelTable.create(
                        PROPERTY_NAMES.stream()
                                .mapToLong(name -> properties.getOrDefault(name, LevelTable.ABSENT))
                                .toArray(),
                        sections.getOrDefault(EVENTS, Map.of()),
                        sections.getOrDefault(NOTIFICATIONS, Map.of()),
                        sections.getOrDefault(USERS, Map.of())));
    }

    private static @Nullable Long parseLevel(JsonNode value, String propertyName) {
        return value.isNull() ? null : LevelTableParser.parseLevel(value, propertyName);
    }
}
