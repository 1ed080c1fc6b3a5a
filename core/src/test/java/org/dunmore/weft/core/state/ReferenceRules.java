package org.dunmore.weft.core.state;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventTypes;
import tools.jackson.databind.JsonNode;

/** A direct transcription of the state-dependent rules of docs/spec/permissions.md, for well-formed content. */
final class ReferenceRules {
    static final String CREATE = EventTypes.CREATE + "|";
    static final String POWER_LEVELS = EventTypes.POWER_LEVELS + "|";
    static final String JOIN_RULES = EventTypes.JOIN_RULES + "|";

    private static final List<String> LEVEL_PROPERTIES =
            List.of("users_default", "events_default", "state_default", "ban", "redact", "kick", "invite");

    private final ReferenceEvent create;
    private final Map<String, ReferenceEvent> state;
    private final JsonNode levels;

    ReferenceRules(ReferenceEvent create, Map<String, ReferenceEvent> state) {
        this.create = create;
        this.state = state;
        levels = getContent(POWER_LEVELS);
    }

    static String getMemberKey(String userId) {
        return EventTypes.MEMBER + "|" + userId;
    }

    long getLevel(String userId) {
        return userId.equals(create.sender)
                ? Long.MAX_VALUE
                : levels.path("users").path(userId).asLong(getProperty("users_default", 0));
    }

    boolean isAuthorized(ReferenceEvent event) {
        if (event.type.equals(EventTypes.MEMBER)) {
            return isMembershipAuthorized(event);
        }
        long level = getLevel(event.sender);
        if (!getMembership(event.sender).equals("join")) {
            return false;
        }
        if (event.type.equals(EventTypes.THIRD_PARTY_INVITE)) {
            return level >= getProperty("invite", 0);
        }
        if (event.type.equals(EventTypes.SEAL)) {
            return level >= getProperty("ban", 50) && level > getSealTargetLevel(event.stateKey);
        }
        long defaultLevel =
                event.stateKey == null ? getProperty("events_default", 0) : getProperty("state_default", 50);
        if (level < levels.path("events").path(event.type).asLong(defaultLevel)) {
            return false;
        }
        return !event.type.equals(EventTypes.POWER_LEVELS)
                || !state.containsKey(POWER_LEVELS)
                || isLevelChangeAuthorized(event.sender, event.content, level);
    }

    /** Returns whether the sender of {@code event} may restore the last power levels that its lineage shares with the state's. */
    boolean isReversionAuthorized(ReferenceEvent event) {
        return ReferenceResolver.listMainline(state.get(POWER_LEVELS)).stream()
                .filter(ReferenceResolver.listMainline(event)::contains)
                .limit(1)
                .allMatch(shared -> isLevelChangeAuthorized(event.sender, shared.content, getLevel(event.sender)));
    }

    private long getSealTargetLevel(String stateKey) {
        String target = stateKey.substring(stateKey.indexOf(':') + 1);
        if (stateKey.startsWith("user:")) {
            return getLevel(target);
        }
        return Stream.concat(levels.path("users").propertyNames().stream(), Stream.of(create.sender))
                .filter(user -> user.endsWith(":" + target))
                .map(this::getLevel)
                .reduce(getProperty("users_default", 0), Math::max);
    }

    private boolean isMembershipAuthorized(ReferenceEvent event) {
        String sender = getMembership(event.sender);
        String target = getMembership(event.stateKey);
        String joinRule = getContent(JOIN_RULES).path("join_rule").asString("invite");
        boolean isOwn = event.sender.equals(event.stateKey);
        long level = getLevel(event.sender);
        boolean exceedsTarget = sender.equals("join") && level > getLevel(event.stateKey);
        return switch (event.getMembership()) {
            case "join" ->
                (event.followsCreate && isOwn && event.sender.equals(create.sender))
                        || (isOwn
                                && !sender.equals("ban")
                                && (joinRule.equals("public")
                                        || (!joinRule.equals("private") && sender.matches("invite|join"))));
            case "invite" -> sender.equals("join") && !target.matches("join|ban") && level >= getProperty("invite", 0);
            case "leave" ->
                isOwn
                        ? sender.matches("invite|join|knock")
                        : exceedsTarget
                                && level >= getProperty("kick", 50)
                                && (!target.equals("ban") || level >= getProperty("ban", 50));
            case "ban" -> exceedsTarget && level >= getProperty("ban", 50);
            default -> joinRule.equals("knock") && isOwn && !sender.matches("ban|invite|join");
        };
    }

    private boolean isLevelChangeAuthorized(String sender, JsonNode content, long level) {
        for (String name : LEVEL_PROPERTIES) {
            if (isAlteredAbove(levels.path(name), content.path(name), level, level)) {
                return false;
            }
        }
        for (String mapName : List.of("events", "notifications", "users")) {
            Set<String> names = new TreeSet<>(levels.path(mapName).propertyNames());
            names.addAll(content.path(mapName).propertyNames());
            for (String name : names) {
                long oldLimit = mapName.equals("users") && !name.equals(sender) ? level - 1 : level;
                if (isAlteredAbove(
                        levels.path(mapName).path(name), content.path(mapName).path(name), oldLimit, level)) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean isAlteredAbove(JsonNode oldValue, JsonNode newValue, long oldLimit, long newLimit) {
        return !oldValue.equals(newValue)
                && (oldValue.asLong(Long.MIN_VALUE) > oldLimit || newValue.asLong(Long.MIN_VALUE) > newLimit);
    }

    private long getProperty(String name, long defaultLevel) {
        return levels.path(name).asLong(defaultLevel);
    }

    private String getMembership(String userId) {
        return getContent(getMemberKey(userId)).path("membership").asString("leave");
    }

    private JsonNode getContent(String key) {
        return state.containsKey(key) ? state.get(key).content : Json.MAPPER.createObjectNode();
    }
}
