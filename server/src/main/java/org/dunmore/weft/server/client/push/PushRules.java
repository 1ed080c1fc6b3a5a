package org.dunmore.weft.server.client.push;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.push.PushCondition.HasTwoMembers;
import org.dunmore.weft.server.client.push.PushCondition.HasValue;
import org.dunmore.weft.server.client.push.PushCondition.Matches;
import org.dunmore.weft.server.client.push.PushCondition.MayNotifyRoom;
import org.dunmore.weft.server.client.push.PushCondition.NamesUser;
import org.dunmore.weft.server.client.push.PushCondition.Property;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.StringNode;

/**
 * The predefined push rules of the Matrix specification. This server sends no push notifications. It evaluates the rules
 * for the unread counts, and publishes them, because without them a client neither alerts its user nor highlights a mention.
 */
public final class PushRules {
    private static final String NOTIFY = "notify";
    private static final Map<String, String> SOUND = Map.of("set_tweak", "sound", "value", "default");
    private static final Map<String, String> RING = Map.of("set_tweak", "sound", "value", "ring");
    private static final Map<String, String> HIGHLIGHT = Map.of("set_tweak", "highlight");

    private static final List<Rule> OVERRIDE_RULES = List.of(
            createRule("master", List.of()),
            createRule("suppress_notices", List.of(), matchPattern("content.msgtype", "m.notice")),
            createRule(
                    "invite_for_me",
                    List.of(NOTIFY, SOUND),
                    matchType("m.room.member"),
                    matchPattern("content.membership", "invite"),
                    new NamesUser(new Property("state_key"), false)),
            createRule("member_event", List.of(), matchType("m.room.member")),
            createRule(
                    "is_user_mention",
                    List.of(NOTIFY, SOUND, HIGHLIGHT),
                    new NamesUser(new Property("content.m\\.mentions.user_ids"), true)),
            createRule(
                    "is_room_mention",
                    List.of(NOTIFY, HIGHLIGHT),
                    new HasValue(new Property("content.m\\.mentions.room"), BooleanNode.TRUE),
                    new MayNotifyRoom()),
            createRule(
                    "tombstone",
                    List.of(NOTIFY, HIGHLIGHT),
                    matchType("m.room.tombstone"),
                    matchPattern("state_key", "")),
            createRule("reaction", List.of(), matchType("m.reaction")),
            createRule("room.server_acl", List.of(), matchType("m.room.server_acl"), matchPattern("state_key", "")),
            createRule(
                    "suppress_edits",
                    List.of(),
                    new HasValue(new Property("content.m\\.relates_to.rel_type"), StringNode.valueOf("m.replace"))));

    private static final List<Rule> UNDERRIDE_RULES = List.of(
            createRule("call", List.of(NOTIFY, RING), matchType("m.call.invite")),
            createRule(
                    "encrypted_room_one_to_one",
                    List.of(NOTIFY, SOUND),
                    new HasTwoMembers(),
                    matchType("m.room.encrypted")),
            createRule("room_one_to_one", List.of(NOTIFY, SOUND), new HasTwoMembers(), matchType("m.room.message")),
            createRule("message", List.of(NOTIFY), matchType("m.room.message")),
            createRule("encrypted", List.of(NOTIFY), matchType("m.room.encrypted")));

    /** In the order of their priority. */
    private static final List<Rule> ENABLED_RULES = Stream.concat(OVERRIDE_RULES.stream(), UNDERRIDE_RULES.stream())
            .filter(Rule::isEnabled)
            .toList();

    private static final List<NamesUser> USER_CONDITIONS = ENABLED_RULES.stream()
            .flatMap(rule -> rule.conditions.stream())
            .filter(NamesUser.class::isInstance)
            .map(NamesUser.class::cast)
            .toList();

    /** What an event adds to a user's counts. A highlight is a notification too. */
    public enum Outcome {
        NONE,
        NOTIFICATION,
        HIGHLIGHT
    }

    private record Rule(String name, List<Object> actions, List<PushCondition> conditions) {
        /** A rule without conditions would match every event. */
        boolean isEnabled() {
            return !conditions.isEmpty();
        }

        boolean matchesEvent(PushEvent event, @Nullable String userId) {
            for (PushCondition condition : conditions) {
                if (!condition.matchesEvent(event, userId)) {
                    return false;
                }
            }
            return true;
        }

        Outcome getOutcome() {
            if (actions.contains(HIGHLIGHT)) {
                return Outcome.HIGHLIGHT;
            }
            return actions.contains(NOTIFY) ? Outcome.NOTIFICATION : Outcome.NONE;
        }

        Object toJson(String userId) {
            return Map.of(
                    "rule_id",
                    ".m.rule." + name,
                    "default",
                    true,
                    "enabled",
                    isEnabled(),
                    "conditions",
                    conditions.stream()
                            .map(condition -> condition.toJson(userId))
                            .toList(),
                    "actions",
                    actions);
        }
    }

    private PushRules() {}

    public static Map<String, List<Object>> createRuleSet(String userId) {
        return Map.of(
                "override",
                        OVERRIDE_RULES.stream().map(rule -> rule.toJson(userId)).toList(),
                "content", List.of(),
                "room", List.of(),
                "sender", List.of(),
                "underride",
                        UNDERRIDE_RULES.stream()
                                .map(rule -> rule.toJson(userId))
                                .toList());
    }

    /** Applies the first matching rule. A null {@code userId} stands for any user outside {@link #streamNamedUsers}. */
    public static Outcome evaluateRules(PushEvent event, @Nullable String userId) {
        for (Rule rule : ENABLED_RULES) {
            if (rule.matchesEvent(event, userId)) {
                return rule.getOutcome();
            }
        }
        return Outcome.NONE;
    }

    /** Returns the users whose outcome for {@code event} may exceed that of everyone else, with repetitions. */
    public static Stream<String> streamNamedUsers(PushEvent event) {
        return USER_CONDITIONS.stream().flatMap(condition -> condition.streamNamedUsers(event));
    }

    private static Rule createRule(String name, List<Object> actions, PushCondition... conditions) {
        return new Rule(name, actions, List.of(conditions));
    }

    private static PushCondition matchType(String type) {
        return matchPattern("type", type);
    }

    private static PushCondition matchPattern(String key, String pattern) {
        return new Matches(new Property(key), pattern);
    }
}
