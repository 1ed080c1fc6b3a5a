package org.dunmore.weft.core.state;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import tools.jackson.databind.node.ObjectNode;

/**
 * A state change of the tests of {@code RoomVersion.WEFT_2}.
 *
 * @param target a user ID, a seal's state key, or an entry: a property, a user ID, or {@code events/} and a type
 * @param value a level or null, a join rule, or whether a seal is set
 */
record RegisterChange(String sender, Kind kind, String target, Object value) {
    static final String CREATOR = "@creator:a";
    static final String ADMIN = "@admin:b";
    static final String PEER = "@peer:c";
    static final String DEPUTY = "@deputy:d";
    static final String MODERATOR = "@moderator:e";
    static final String SECOND_MODERATOR = "@second:f";
    static final String MEMBER = "@member:f";
    static final String BYSTANDER = "@bystander:g";
    static final List<String> USERS =
            List.of(CREATOR, ADMIN, PEER, DEPUTY, MODERATOR, SECOND_MODERATOR, MEMBER, BYSTANDER);
    static final String USERS_DEFAULT = "users_default";

    enum Kind {
        CREATE,
        JOIN,
        PROFILE,
        LEAVE,
        KNOCK,
        INVITE,
        KICK,
        BAN,
        UNBAN,
        SEAL,
        LEVEL,
        THRESHOLD,
        JOIN_RULE,
        SETTING
    }

    static RegisterChange joinRoom(String user) {
        return new RegisterChange(user, Kind.JOIN, user, null);
    }

    static RegisterChange setProfile(String user) {
        return new RegisterChange(user, Kind.PROFILE, user, null);
    }

    static RegisterChange leaveRoom(String user) {
        return new RegisterChange(user, Kind.LEAVE, user, null);
    }

    static RegisterChange knockOnRoom(String user) {
        return new RegisterChange(user, Kind.KNOCK, user, null);
    }

    static RegisterChange inviteUser(String sender, String target) {
        return new RegisterChange(sender, Kind.INVITE, target, null);
    }

    static RegisterChange kickUser(String sender, String target) {
        return new RegisterChange(sender, Kind.KICK, target, null);
    }

    static RegisterChange banUser(String sender, String target) {
        return new RegisterChange(sender, Kind.BAN, target, null);
    }

    static RegisterChange unbanUser(String sender, String target) {
        return new RegisterChange(sender, Kind.UNBAN, target, null);
    }

    static RegisterChange setSeal(String sender, String stateKey, boolean isSealed) {
        return new RegisterChange(sender, Kind.SEAL, stateKey, isSealed);
    }

    static RegisterChange setLevel(String sender, String entry, Integer level) {
        boolean isUserLevel = entry.startsWith("@") || entry.equals(USERS_DEFAULT);
        return new RegisterChange(sender, isUserLevel ? Kind.LEVEL : Kind.THRESHOLD, entry, level);
    }

    static RegisterChange setJoinRule(String sender, String rule) {
        return new RegisterChange(sender, Kind.JOIN_RULE, EventTypes.JOIN_RULES, rule);
    }

    static RegisterChange setTopic(String sender) {
        return new RegisterChange(sender, Kind.SETTING, "m.room.topic", null);
    }

    boolean isEntry() {
        return kind == Kind.LEVEL || kind == Kind.THRESHOLD;
    }

    boolean isRemoval() {
        return kind == Kind.KICK || kind == Kind.BAN;
    }

    /** Returns whether an event with this change's content has its kind after {@code before}. */
    boolean matchesState(RoomState before) {
        return switch (kind) {
            case JOIN, PROFILE -> (before.getMembership(target) == Membership.JOIN) == (kind == Kind.PROFILE);
            case KICK, UNBAN ->
                !sender.equals(target) && (before.getMembership(target) == Membership.BAN) == (kind == Kind.UNBAN);
            default -> true;
        };
    }

    /** Returns the object of {@code levels} that has this change's entry. */
    ObjectNode getSection(ObjectNode levels) {
        if (target.contains("/")) {
            return levels.withObjectProperty(target.substring(0, target.indexOf('/')));
        }
        return target.startsWith("@") ? levels.withObjectProperty("users") : levels;
    }

    String getEntryName() {
        return target.substring(target.indexOf('/') + 1);
    }

    /** Returns the event, whose content is {@code content} with this change added. */
    EventBody createBody(ObjectNode content) {
        return switch (kind) {
            case JOIN, PROFILE -> createMemberBody("join");
            case LEAVE, KICK, UNBAN -> createMemberBody("leave");
            case KNOCK, INVITE, BAN -> createMemberBody(kind.name().toLowerCase(Locale.ROOT));
            case SEAL -> TestEvents.createBody(sender, EventTypes.SEAL, target, "{'sealed':" + value + "}");
            case JOIN_RULE -> TestEvents.createBody(sender, target, "", "{'join_rule':'" + value + "'}");
            case CREATE, SETTING -> TestEvents.createBody(sender, target, "", Objects.toString(value, "{}"));
            case LEVEL, THRESHOLD -> {
                getSection(content).put(getEntryName(), (Integer) value);
                yield TestEvents.createBody(sender, EventTypes.POWER_LEVELS, "", content.toString());
            }
        };
    }

    private EventBody createMemberBody(String membership) {
        return TestEvents.createMemberBody(sender, target, membership);
    }

    @Override
    public String toString() {
        return sender + " " + kind + " " + target + (value == null && !isEntry() ? "" : "=" + value);
    }
}
