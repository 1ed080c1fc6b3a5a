package org.dunmore.weft.core.auth;

import static java.util.Objects.requireNonNull;
import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import org.dunmore.weft.core.auth.StateChange.Kind;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Parses state events and applies the rules whose outcome no resolution can change (docs/spec/permissions.md). Methods throw
 * {@link MalformedDataException} with the broken rule as the message.
 */
public final class StateChangeParser {
    private final StateKeyTable keys;

    public StateChangeParser(StateKeyTable keys) {
        this.keys = keys;
    }

    /** Returns false if the root event {@code create} confines its room to its sender's server. */
    public static boolean isFederated(EventBody create) {
        return !parseContent(create).path("m.federate").equals(BooleanNode.FALSE);
    }

    /** Parses the root event of a room. */
    public StateChange parseCreate(EventBody body) {
        ObjectNode content = parseContent(body);
        JsonNode version = content.get("room_version");
        RoomVersion roomVersion = version == null ? RoomVersion.MATRIX_12 : RoomVersion.findVersion(getText(version));
        requireRule(roomVersion != null, "room_version is not supported");
        StateKey sender = keys.internUser(body.sender(), "sender");
        return new StateChange(
                Kind.getCreateKind(requireNonNull(roomVersion), isFederated(body)),
                keys.getKey(StateKeyTable.CREATE_INDEX),
                sender,
                sender,
                Membership.NONE,
                JoinRule.INVITE,
                new PowerLevels(null, LevelTableParser.parseCreators(body.sender(), content)));
    }

    /**
     * Parses a state event other than the root.
     *
     * @param levelsBefore the power levels of the state before the event; not read in a version with registers
     * @param followsCreate whether the state before the event holds only {@code create}
     */
    public StateChange parseChange(
            EventBody body, StateChange create, PowerLevels levelsBefore, boolean followsCreate) {
        String type = body.type();
        String stateKey = requireNonNull(body.stateKey());
        requireRule(!type.equals(EventTypes.CREATE), AuthRules.CREATE_NOT_ROOT);
        requireRule(
                !create.kind().isUnfederatedCreate()
                        || Identifiers.getServerName(body.sender())
                                .equals(Identifiers.getServerName(
                                        create.sender().stateKey())),
                "m.federate is false and the sender's server is not the creator's server");
        ObjectNode content = parseContent(body);
        StateKey sender = keys.internUser(body.sender(), "sender");
        StateKey target = sender;
        Kind kind = Kind.OTHER;
        Membership membership = Membership.NONE;
        JoinRule joinRule = JoinRule.INVITE;
        PowerLevels levels = PowerLevels.NONE;
        if (type.equals(EventTypes.MEMBER)) {
            target = keys.internUser(stateKey, "state_key");
            membership = parseMembership(content);
            boolean isInitialJoin = followsCreate
                    && membership == Membership.JOIN
                    && target.equals(create.sender())
                    && sender.equals(target);
            kind = isInitialJoin ? Kind.INITIAL_JOIN : Kind.MEMBER;
        } else if (type.equals(EventTypes.SEAL) && stateKey.startsWith(StateChange.USER_SEAL_PREFIX)) {
            kind = Kind.USER_SEAL;
            target = keys.internUser(stateKey.substring(StateChange.USER_SEAL_PREFIX.length()), "the seal's target");
        } else if (type.equals(EventTypes.SEAL)) {
            kind = Kind.SERVER_SEAL;
            requireRule(
                    stateKey.startsWith(StateChange.SERVER_SEAL_PREFIX)
                            && Identifiers.isServerName(stateKey.substring(StateChange.SERVER_SEAL_PREFIX.length())),
                    "a seal's state_key must be 'user:' and a user ID, or 'server:' and a server name");
        } else if (type.equals(EventTypes.POWER_LEVELS) && stateKey.isEmpty()) {
            if (requireNonNull(create.kind().findRoomVersion()).hasRegisters()) {
                kind = Kind.LEVEL_DELTA;
            } else {
                kind = Kind.POWER_LEVELS;
                levels = new PowerLevels(
                        levelsBefore, LevelTableParser.parsePowerLevels(content, levelsBefore::isCreator));
            }
        } else if (type.equals(EventTypes.JOIN_RULES) && stateKey.isEmpty()) {
            kind = Kind.JOIN_RULES;
            JsonNode rule = content.path("join_rule");
            joinRule = rule.isString() ? JoinRule.parse(rule.stringValue()) : JoinRule.INVITE;
        } else if (!type.equals(EventTypes.THIRD_PARTY_INVITE)) {
            requireRule(
                    !stateKey.startsWith("@") || stateKey.equals(body.sender()),
                    "a state_key that starts with '@' must equal the sender");
        }
        return new StateChange(kind, keys.internKey(type, stateKey), sender, target, membership, joinRule, levels);
    }

    /** Returns the table of an accepted create or power levels event. */
    public static LevelTable parseLevelTable(EventBody body) {
        return body.type().equals(EventTypes.CREATE)
                ? LevelTableParser.parseCreators(body.sender(), parseContent(body))
                : LevelTableParser.parsePowerLevels(parseContent(body), _ -> false);
    }

    private static Membership parseMembership(ObjectNode content) {
        Membership membership = Membership.parse(getText(content.path("membership")));
        requireRule(membership != Membership.NONE, "membership is not one of join, invite, leave, ban and knock");
        requireRule(
                !content.has("join_authorised_via_users_server"), "join_authorised_via_users_server is not supported");
        requireRule(
                membership != Membership.INVITE || !content.has("third_party_invite"),
                "third_party_invite is not supported");
        return membership;
    }

    private static ObjectNode parseContent(EventBody body) {
        ObjectNode content = Json.parseObject(body.content());
        if (content == null) {
            throw new MalformedDataException("the content of a state event is not a valid JSON object");
        }
        return content;
    }

    private static String getText(JsonNode value) {
        return value.isString() ? value.stringValue() : "";
    }
}
