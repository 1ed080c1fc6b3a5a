package org.dunmore.weft.core.auth;

import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Identifiers;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the levels in the content of an event. Methods throw {@link MalformedDataException} with the broken rule. */
final class LevelTableParser {
    // Indexes into PROPERTY_NAMES and the properties of a LevelTable.
    static final int USERS_DEFAULT_INDEX = 0;
    static final int EVENTS_DEFAULT_INDEX = 1;
    static final int STATE_DEFAULT_INDEX = 2;
    static final int BAN_INDEX = 3;
    static final int REDACT_INDEX = 4;
    static final int KICK_INDEX = 5;
    static final int INVITE_INDEX = 6;

    static final String[] PROPERTY_NAMES = {
        "users_default", "events_default", "state_default", "ban", "redact", "kick", "invite"
    };
    private static final long MAX_LEVEL = (1L << 53) - 1;

    private LevelTableParser() {}

    /** Returns a table that lists the creators that the create event of {@code sender} names. */
    static LevelTable parseCreators(String sender, ObjectNode content) {
        Map<String, Long> creators = new HashMap<>(Map.of(sender, PowerLevels.INFINITE));
        JsonNode additionalCreators = content.get("additional_creators");
        if (additionalCreators != null) {
            requireRule(additionalCreators.isArray(), "additional_creators is not an array");
            for (JsonNode creator : additionalCreators) {
                requireRule(
                        creator.isString() && Identifiers.isUserId(creator.stringValue()),
                        "an element of additional_creators is not a valid user ID");
                creators.put(creator.stringValue(), PowerLevels.INFINITE);
            }
        }
        return LevelTable.createForUsers(creators);
    }

    /** Applies rules 10.1 to 10.4 to the content of a power levels event. */
    static LevelTable parsePowerLevels(ObjectNode content, Predicate<String> isCreator) {
        long[] properties = new long[LevelTable.PROPERTY_COUNT];
        for (int i = 0; i < properties.length; i++) {
            JsonNode value = content.get(PROPERTY_NAMES[i]);
            properties[i] = value == null ? LevelTable.ABSENT : parseLevel(value, PROPERTY_NAMES[i]);
        }
        Map<String, Long> events = parseLevels(content, "events");
        Map<String, Long> notifications = parseLevels(content, "notifications");
        Map<String, Long> users = new HashMap<>();
        for (Map.Entry<String, JsonNode> entry : getEntries(content, "users")) {
            requireListableUser(entry.getKey(), isCreator);
            users.put(entry.getKey(), parseLevel(entry.getValue(), "users"));
        }
        return LevelTable.create(properties, events, notifications, users);
    }

    static void requireListableUser(String name, Predicate<String> isCreator) {
        requireRule(Identifiers.isUserId(name), "a name in users is not a valid user ID");
        if (isCreator.test(name)) {
            throw new MalformedDataException("users must not list the room creator " + name);
        }
    }

    static Set<Map.Entry<String, JsonNode>> getEntries(ObjectNode content, String propertyName) {
        JsonNode value = content.path(propertyName);
        if (!value.isMissingNode() && !value.isObject()) {
            throw new MalformedDataException(propertyName + " is not an object");
        }
        return value.properties();
    }

    private static Map<String, Long> parseLevels(ObjectNode content, String propertyName) {
        Map<String, Long> levels = new HashMap<>();
        for (Map.Entry<String, JsonNode> entry : getEntries(content, propertyName)) {
            levels.put(entry.getKey(), parseLevel(entry.getValue(), propertyName));
        }
        return levels;
    }

    static long parseLevel(JsonNode value, String propertyName) {
        if (!(value.isInt() || value.isLong()) || value.longValue() < -MAX_LEVEL || value.longValue() > MAX_LEVEL) {
            throw new MalformedDataException(
                    "a level in " + propertyName + " is not an integer from -(2^53 - 1) to 2^53 - 1");
        }
        return value.longValue();
    }
}
