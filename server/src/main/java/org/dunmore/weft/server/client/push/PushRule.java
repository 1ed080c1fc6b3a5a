package org.dunmore.weft.server.client.push;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.StringNode;

/** An enabled push rule. */
record PushRule(List<PushCondition> conditions, PushActions actions) {
    private static final String USER_NAME_RULE_ID = ".m.rule.contains_user_name";

    /** The specification applies these only to an event without {@code m.mentions}. */
    private static final Set<String> LEGACY_MENTION_RULE_IDS =
            Set.of(USER_NAME_RULE_ID, ".m.rule.contains_display_name", ".m.rule.roomnotif");

    private static final Interner<PushCondition> CONDITIONS = Interner.newWeakInterner();

    /** Equal conditions of all users are the same object, so that {@link EventBatch} finds their results quickly. */
    PushRule {
        conditions = conditions.stream().map(CONDITIONS::intern).toList();
    }

    /** Throws {@code MatrixException} for a malformed rule. */
    static PushRule parseRule(RuleKind kind, JsonFields rule) {
        String ruleId = rule.getString(PushRules.RULE_ID);
        List<PushCondition> conditions = switch (kind) {
            case OVERRIDE, UNDERRIDE ->
                rule.getObjects("conditions").stream()
                        .map(PushCondition::parseCondition)
                        // The first count of a room's members reads its whole state.
                        .sorted(Comparator.comparing(condition -> condition instanceof PushCondition.MemberCount))
                        .toList();
            case CONTENT ->
                List.of(
                        ruleId.equals(USER_NAME_RULE_ID)
                                ? new PushCondition.ContainsUserName()
                                : PushCondition.parseMatch("content.body", rule.getString("pattern")));
            case ROOM -> List.of(PushCondition.parseMatch("room_id", ruleId));
            case SENDER ->
                List.of(new PushCondition.HasValue(
                        PushCondition.Property.parseKey("sender", false), StringNode.valueOf(ruleId)));
        };
        return new PushRule(
                LEGACY_MENTION_RULE_IDS.contains(ruleId)
                        ? Stream.concat(Stream.of(new PushCondition.LacksMentions()), conditions.stream())
                                .toList()
                        : conditions,
                PushActions.parseActions(
                        rule.requireProperty("actions").object().get("actions")));
    }

    /** Returns this rule without its conditions on the room, or null if {@code roomId} fails one. */
    @Nullable
    PushRule selectForRoom(String roomId) {
        boolean namesRoom = false;
        for (PushCondition condition : conditions) {
            if (condition instanceof PushCondition.InRoom(Glob glob)) {
                if (!glob.matchesText(roomId, false)) {
                    return null;
                }
                namesRoom = true;
            }
        }
        return !namesRoom
                ? this
                : new PushRule(
                        conditions.stream()
                                .filter(condition -> !(condition instanceof PushCondition.InRoom))
                                .toList(),
                        actions);
    }

    /** Returns whether the rule can match only events that name its owner. */
    boolean isPersonal() {
        return conditions.stream().anyMatch(PushCondition::isPersonal);
    }

    boolean matchesEvent(PushEvent event, @Nullable String userId) {
        for (PushCondition condition : conditions) {
            if (!condition.matchesEvent(event, userId)) {
                return false;
            }
        }
        return true;
    }
}
