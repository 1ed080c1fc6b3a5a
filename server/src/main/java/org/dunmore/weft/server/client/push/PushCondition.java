package org.dunmore.weft.server.client.push;

import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/** A condition of a push rule. {@code userId} is the rule's owner, so that all users can share the predefined ones. */
sealed interface PushCondition {
    /** Stands for the owner's ID in a predefined rule. */
    String USER_PLACEHOLDER = "$USER_ID";

    /** A null {@code userId} stands for any user whom the event does not name. */
    boolean matchesEvent(PushEvent event, @Nullable String userId);

    /** Returns whether the result depends on the user. It is then false for a null {@code userId}. */
    default boolean isPersonal() {
        return this instanceof NamesUser || this instanceof ContainsDisplayName || this instanceof ContainsUserName;
    }

    /** Throws {@link MatrixException} for a malformed condition. One of an unknown kind never matches. */
    static PushCondition parseCondition(JsonFields fields) {
        String kind = fields.getString("kind");
        return switch (kind) {
            case "event_match" -> parseMatch(fields.getString("key"), fields.getString("pattern"));
            case "event_property_is", "event_property_contains" -> {
                JsonNode value = fields.requireProperty("value").object().get("value");
                if (value.isContainer() || value.isFloatingPointNumber()) {
                    throw MatrixException.createBadJsonError("value must be a string, an integer, a boolean or null");
                }
                boolean isArray = kind.equals("event_property_contains");
                if (fields.getString("key").equals("room_id") && !isArray) {
                    yield new InRoom(new Glob(value.stringValue("")));
                }
                Property property = Property.parseKey(fields.getString("key"), isArray);
                yield USER_PLACEHOLDER.equals(value.stringValue(""))
                        ? new NamesUser(property)
                        : new HasValue(property, value);
            }
            case "room_member_count" -> MemberCount.parseRange(fields.getString("is"));
            case "contains_display_name" -> new ContainsDisplayName();
            case "sender_notification_permission" ->
                fields.getString("key").equals("room") ? new MayNotifyRoom() : new Unknown();
            default -> new Unknown();
        };
    }

    static PushCondition parseMatch(String key, String pattern) {
        Glob glob = new Glob(JsonFields.requireMaxBytes("pattern", pattern, Identifiers.MAX_BYTES));
        if (key.equals("room_id")) {
            return new InRoom(glob);
        }
        Property property = Property.parseKey(key, false);
        return pattern.equals(USER_PLACEHOLDER)
                ? new NamesUser(property)
                : new Matches(property, glob, key.equals("content.body"));
    }

    /** A value of an event or, with {@code isArray}, the elements of an array. */
    record Property(JsonPointer pointer, boolean isArray) {
        /** {@code key} separates names with dots. A backslash precedes a dot or a backslash within a name. */
        static Property parseKey(String key, boolean isArray) {
            String path = JsonFields.requireMaxBytes("key", key, Identifiers.MAX_BYTES)
                    .replace("~", "~0")
                    .replace("/", "~1");
            return new Property(
                    JsonPointer.compile(Stream.of(path.split(Pattern.quote("\\\\"), -1))
                            .map(part -> part.replace('.', '/').replace("\\/", "."))
                            .collect(Collectors.joining("\\", "/", ""))),
                    isArray);
        }

        Stream<JsonNode> streamValues(PushEvent event) {
            JsonNode value = event.json().at(pointer);
            if (value.isArray() != isArray) {
                return Stream.empty();
            }
            return isArray ? value.valueStream() : Stream.of(value);
        }
    }

    record Matches(Property property, Glob glob, boolean matchesWords) implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            JsonNode value = event.json().at(property.pointer());
            return value.isString() && glob.matchesText(value.stringValue(), matchesWords);
        }
    }

    record HasValue(Property property, JsonNode value) implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return property.isArray()
                    ? property.streamValues(event).anyMatch(value::equals)
                    : value.equals(event.json().at(property.pointer()));
        }
    }

    record NamesUser(Property property) implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return userId != null && streamNamedUsers(event).anyMatch(userId::equals);
        }

        Stream<String> streamNamedUsers(PushEvent event) {
            return property.streamValues(event).filter(JsonNode::isString).map(JsonNode::stringValue);
        }
    }

    /** {@link PushRules#selectForRoom} tests it once for all events of a room. */
    record InRoom(Glob glob) implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            throw new IllegalStateException("the rule for " + glob + " was not selected for a room");
        }
    }

    /** Clients cannot write this condition. It applies {@code m.ignored_user_list}. */
    record FromSenders(Set<String> senderIds) implements PushCondition {
        /** The order is the same after a restart, as the hash of {@link RoomRules} must be. */
        @Override
        public String toString() {
            return "FromSenders" + new TreeSet<>(senderIds);
        }

        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return senderIds.contains(event.getSender());
        }
    }

    record MayNotifyRoom() implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return event.mayNotifyRoom();
        }
    }

    record ContainsDisplayName() implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            String body = event.getLowerCaseBody();
            return userId != null
                    && !body.isEmpty()
                    && Glob.containsWords(
                            body, event.getDisplayNameAtEvent(userId).toLowerCase(Locale.ROOT));
        }
    }

    record ContainsUserName() implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return userId != null && Glob.containsWords(event.getLowerCaseBody(), PushEvent.getLocalpart(userId));
        }
    }

    record LacksMentions() implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return !event.hasMentions();
        }
    }

    record MemberCount(int minCount, int maxCount) implements PushCondition {
        private static final Pattern SYNTAX = Pattern.compile("(==|[<>]=?|)(\\d{1,9})");

        static MemberCount parseRange(String text) {
            Matcher matcher = SYNTAX.matcher(text);
            if (!matcher.matches()) {
                throw MatrixException.createInvalidParameterError(
                        "the property is must be a number after an optional ==, <, >, <= or >=");
            }
            int count = Integer.parseInt(matcher.group(2));
            return switch (matcher.group(1)) {
                case "<" -> new MemberCount(0, count - 1);
                case "<=" -> new MemberCount(0, count);
                case ">" -> new MemberCount(count + 1, Integer.MAX_VALUE);
                case ">=" -> new MemberCount(count, Integer.MAX_VALUE);
                default -> new MemberCount(count, count);
            };
        }

        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return includesCount(event.countMembers());
        }

        boolean includesCount(int count) {
            return count >= minCount && count <= maxCount;
        }
    }

    record Unknown() implements PushCondition {
        @Override
        public boolean matchesEvent(PushEvent event, @Nullable String userId) {
            return false;
        }
    }
}
