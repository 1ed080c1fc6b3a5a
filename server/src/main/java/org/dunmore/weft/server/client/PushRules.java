package org.dunmore.weft.server.client;

import java.util.List;
import java.util.Map;

/**
 * The predefined push rules of the Matrix specification. This server sends no push notifications, but a client
 * evaluates the rules itself: without them it neither alerts its user to a message nor highlights a mention.
 */
final class PushRules {
    private static final String NOTIFY = "notify";
    private static final Map<String, String> SOUND = Map.of("set_tweak", "sound", "value", "default");
    private static final Map<String, String> RING = Map.of("set_tweak", "sound", "value", "ring");
    private static final Map<String, String> HIGHLIGHT = Map.of("set_tweak", "highlight");
    private static final Map<String, String> HAS_TWO_MEMBERS = Map.of("kind", "room_member_count", "is", "2");

    private PushRules() {}

    static Map<String, List<Object>> createRuleSet(String userId) {
        return Map.of(
                "override", createOverrideRules(userId),
                "content", List.of(),
                "room", List.of(),
                "sender", List.of(),
                "underride", createUnderrideRules());
    }

    private static List<Object> createOverrideRules(String userId) {
        Object isMemberEvent = matchPattern("type", "m.room.member");
        Object hasEmptyStateKey = matchPattern("state_key", "");
        return List.of(
                createRule("master", List.of()),
                createRule("suppress_notices", List.of(), matchPattern("content.msgtype", "m.notice")),
                createRule(
                        "invite_for_me",
                        List.of(NOTIFY, SOUND),
                        isMemberEvent,
                        matchPattern("content.membership", "invite"),
                        matchPattern("state_key", userId)),
                createRule("member_event", List.of(), isMemberEvent),
                createRule(
                        "is_user_mention",
                        List.of(NOTIFY, SOUND, HIGHLIGHT),
                        matchValue("contains", "content.m\\.mentions.user_ids", userId)),
                createRule(
                        "is_room_mention",
                        List.of(NOTIFY, HIGHLIGHT),
                        matchValue("is", "content.m\\.mentions.room", true),
                        Map.of("kind", "sender_notification_permission", "key", "room")),
                createRule(
                        "tombstone",
                        List.of(NOTIFY, HIGHLIGHT),
                        matchPattern("type", "m.room.tombstone"),
                        hasEmptyStateKey),
                createRule("reaction", List.of(), matchPattern("type", "m.reaction")),
                createRule("room.server_acl", List.of(), matchPattern("type", "m.room.server_acl"), hasEmptyStateKey),
                createRule(
                        "suppress_edits", List.of(), matchValue("is", "content.m\\.relates_to.rel_type", "m.replace")));
    }

    private static List<Object> createUnderrideRules() {
        Object isMessage = matchPattern("type", "m.room.message");
        Object isEncrypted = matchPattern("type", "m.room.encrypted");
        return List.of(
                createRule("call", List.of(NOTIFY, RING), matchPattern("type", "m.call.invite")),
                createRule("encrypted_room_one_to_one", List.of(NOTIFY, SOUND), HAS_TWO_MEMBERS, isEncrypted),
                createRule("room_one_to_one", List.of(NOTIFY, SOUND), HAS_TWO_MEMBERS, isMessage),
                createRule("message", List.of(NOTIFY), isMessage),
                createRule("encrypted", List.of(NOTIFY), isEncrypted));
    }

    /** A rule without conditions matches every event, and is disabled. */
    private static Object createRule(String name, List<Object> actions, Object... conditions) {
        return Map.of(
                "rule_id",
                ".m.rule." + name,
                "default",
                true,
                "enabled",
                conditions.length > 0,
                "conditions",
                List.of(conditions),
                "actions",
                actions);
    }

    private static Object matchPattern(String key, String pattern) {
        return Map.of("kind", "event_match", "key", key, "pattern", pattern);
    }

    private static Object matchValue(String operator, String key, Object value) {
        return Map.of("kind", "event_property_" + operator, "key", key, "value", value);
    }
}
