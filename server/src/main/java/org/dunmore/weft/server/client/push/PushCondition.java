package org.dunmore.weft.server.client.push;

import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/** A condition of a push rule. One instance serves all users: {@code userId} is the rule's owner. */
sealed interface PushCondition {
    /** A null {@code userId} stands for any user whom the event does not name. */
    boolean matchesEvent(PushEvent event, @Nullable String userId);

    Map<String, Object> toJson(String userId);

    /** {@code key} separates names with dots. A backslash precedes a dot within a name. */
    record Property(String key, JsonPointer pointer) {
        Property(String key) {
            this(key, JsonPointer.compile("/" + key.replace('.', '/').replace("\\/", ".")));
        }

        JsonNode readValue(PushEvent event) {
            return event.json().at(pointer);
        }
    }

    /** No predefined {@code pattern} has a wildcard. */
    record Matches(Property property, String pattern) implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return pattern.equalsIgnoreCase(property.readValue(event).stringValue(null));
        }

        @Override
        public Map<String, Object> toJson(String userId) {
            return Map.of("kind", "event_match", "key", property.key(), "pattern", pattern);
        }
    }

    record HasValue(Property property, JsonNode value) implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return value.equals(property.readValue(event));
        }

        @Override
        public Map<String, Object> toJson(String userId) {
            return Map.of("kind", "event_property_is", "key", property.key(), "value", value);
        }
    }

    /** The property is the user's ID or, with {@code isArray}, contains it. */
    record NamesUser(Property property, boolean isArray) implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return userId != null && streamNamedUsers(event).anyMatch(userId::equals);
        }

        Stream<String> streamNamedUsers(PushEvent event) {
            JsonNode value = property.readValue(event);
            if (value.isArray() != isArray) {
                return Stream.empty();
            }
            return (isArray ? value.valueStream() : Stream.of(value))
                    .filter(JsonNode::isString)
                    .map(JsonNode::stringValue);
        }

        @Override
        public Map<String, Object> toJson(String userId) {
            return isArray
                    ? Map.of("kind", "event_property_contains", "key", property.key(), "value", userId)
                    : new Matches(property, userId).toJson(userId);
        }
    }

    record MayNotifyRoom() implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return event.mayNotifyRoom().getAsBoolean();
        }

        @Override
        public Map<String, Object> toJson(String userId) {
            return Map.of("kind", "sender_notification_permission", "key", "room");
        }
    }

    /** Its rules only add a sound to the actions of a later rule, so the server's counts need no member count. */
    record HasTwoMembers() implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return false;
        }

        @Override
        public Map<String, Object> toJson(String userId) {
            return Map.of("kind", "room_member_count", "is", "2");
        }
    }
}
