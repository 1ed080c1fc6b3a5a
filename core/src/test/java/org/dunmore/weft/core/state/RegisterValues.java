package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.RegisterChange.CREATOR;
import static org.dunmore.weft.core.state.RegisterChange.USERS;
import static org.dunmore.weft.core.state.RegisterChange.USERS_DEFAULT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.RegisterChange.Kind;

/**
 * The values that permissions depend on, in a form that is independent of any resolution. A lower value is stricter, so
 * thresholds are negated. A flag of a user is named by a prefix and the user ID.
 */
record RegisterValues(Map<String, Long> values) {
    private static final List<String> THRESHOLDS = List.of("ban", "kick", "invite", "state_default", "redact");

    static Map<String, Long> listWrites(RegisterChange change) {
        String target = change.target();
        return switch (change.kind()) {
            case JOIN -> Map.of("joined" + target, 1L);
            case INVITE -> Map.of("invited" + target, 1L);
            case LEAVE, KICK -> Map.of("joined" + target, 0L, "invited" + target, 0L);
            case BAN -> Map.of("joined" + target, 0L, "invited" + target, 0L, "unbanned" + target, 0L);
            case UNBAN -> Map.of("unbanned" + target, 1L);
            case SEAL -> Map.of("unsealed" + target, change.value().equals(true) ? 0L : 1L);
            case LEVEL -> Map.of(target, (long) (Integer) change.value());
            case THRESHOLD -> Map.of(target, -(long) (Integer) change.value());
            case JOIN_RULE -> Map.of("public", change.value().equals("public") ? 1L : 0L);
            default -> Map.of();
        };
    }

    /** Reads the current state of {@code history}. A setting or a profile has the index of its event as its value. */
    static RegisterValues readState(RegisterHistory history) {
        RoomState state = history.getState();
        PowerLevels levels = state.getPowerLevels();
        Map<String, Long> values = new HashMap<>(Map.of(
                "ban",
                -levels.getBanLevel(),
                "kick",
                -levels.getKickLevel(),
                "invite",
                -levels.getInviteLevel(),
                "redact",
                -levels.getRedactLevel(),
                "state_default",
                -levels.getRequiredLevel("", true),
                USERS_DEFAULT,
                levels.getDefaultUserLevel()));
        USERS.forEach(user -> values.put(user, levels.getUserLevel(user)));
        state.forEach(event -> {
            RegisterChange change = history.nodes.get(event.index).changes().getFirst();
            if (change.kind() == Kind.PROFILE || change.kind() == Kind.SETTING) {
                values.putAll(Map.of("joined" + change.target(), 1L, "event" + change.target(), (long) event.index));
            } else if (!change.isEntry()) {
                values.putAll(listWrites(change));
            }
        });
        return new RegisterValues(values);
    }

    RegisterValues applyChange(RegisterChange change) {
        Map<String, Long> changed = new HashMap<>(values);
        changed.putAll(listWrites(change));
        return new RegisterValues(changed);
    }

    long getValue(String name) {
        if (name.equals(CREATOR) || values.containsKey(name)) {
            return name.equals(CREATOR) ? Long.MAX_VALUE : values.get(name);
        }
        if (name.startsWith("events/")) {
            return getValue(name.endsWith(EventTypes.REDACTION) ? "events_default" : "state_default");
        }
        if (THRESHOLDS.contains(name)) {
            return -ReferenceRegisters.getDefault(name);
        }
        return name.startsWith("@") ? getValue(USERS_DEFAULT) : name.startsWith("un") ? 1 : 0;
    }

    boolean hasSameValues(RegisterValues other) {
        return Stream.concat(values.keySet().stream(), other.values.keySet().stream())
                .allMatch(name -> getValue(name) == other.getValue(name));
    }

    boolean isJoined(String user) {
        return getValue("joined" + user) == 1;
    }

    boolean permitsChange(RegisterChange change) {
        long level = getValue(change.sender());
        long targetLevel = getValue(change.target().replace("user:", ""));
        return permitsSender(change)
                && switch (change.kind()) {
                    case KICK, BAN, UNBAN, SEAL -> targetLevel < level;
                    case LEVEL ->
                        change.target().equals(change.sender())
                                || targetLevel < level
                                || (targetLevel == level && (Integer) change.value() == level);
                    default -> true;
                };
    }

    /** Like {@link #permitsChange}, whatever the level of the target. */
    boolean permitsSender(RegisterChange change) {
        String sender = change.sender();
        long level = getValue(sender);
        Predicate<String> reaches = threshold -> isJoined(sender) && level >= -getValue(threshold);
        return switch (change.kind()) {
            case CREATE, LEAVE, KNOCK -> true;
            case JOIN ->
                sender.equals(CREATOR)
                        || (getValue("unbanned" + sender) == 1
                                && (isJoined(sender) || getValue("public") + getValue("invited" + sender) > 0));
            case PROFILE -> isJoined(sender);
            case INVITE -> reaches.test("invite") && getValue("unbanned" + change.target()) == 1;
            case KICK -> reaches.test("kick");
            case BAN, SEAL -> reaches.test("ban");
            case UNBAN -> reaches.test("ban") && reaches.test("kick");
            case LEVEL -> reaches.test("state_default") && level >= (Integer) change.value();
            case THRESHOLD ->
                reaches.test("state_default") && reaches.test(change.target()) && level >= (Integer) change.value();
            case JOIN_RULE, SETTING -> reaches.test("events/" + change.target());
        };
    }
}
