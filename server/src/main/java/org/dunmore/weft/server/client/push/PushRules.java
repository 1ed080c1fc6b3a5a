package org.dunmore.weft.server.client.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The push rules of one user (docs/reference/push.md). Only the user's changes are stored: by kind, an array of the user's own rules
 * and of the changed properties of predefined ones.
 */
public final class PushRules {
    public static final String EVENT_TYPE = "m.push_rules";
    public static final String RULE_ID = "rule_id";

    private static final String LOCALPART_PLACEHOLDER = "\"$LOCALPART\"";
    private static final String PREDEFINED_JSON = readPredefinedJson();
    private static final PushRule MUTE_RULE = new PushRule(List.of(), PushActions.NONE);
    private static final List<PushRule> PREDEFINED_RULES = parseRules(JsonFields.createObject(), RuleKind.values());
    private static final List<PushRule> MENTION_RULES = Stream.concat(
                    parseRules(JsonFields.createObject(), RuleKind.OVERRIDE, RuleKind.CONTENT).stream(),
                    Stream.of(MUTE_RULE))
            .toList();
    private static final List<PushCondition.NamesUser> USER_CONDITIONS = PREDEFINED_RULES.stream()
            .flatMap(rule -> rule.conditions().stream())
            .filter(PushCondition.NamesUser.class::isInstance)
            .map(PushCondition.NamesUser.class::cast)
            .toList();
    private static final int MAX_CACHED_ROOMS = 64;

    public static final RoomRules PREDEFINED = new RoomRules(PREDEFINED_RULES, RoomRules.Mode.PREDEFINED);
    public static final PushRules UNCHANGED = new PushRules(JsonFields.createObject(), 0);

    private final List<PushRule> rules;
    private final Set<String> ignoredIds;
    private final long streamPosition;
    private final Map<RoomId, RoomRules> rulesByRoom = new LruMap<>(MAX_CACHED_ROOMS);

    /** What an event adds to a user's counts. A highlight is a notification too. */
    public enum Outcome {
        NONE,
        NOTIFICATION,
        HIGHLIGHT
    }

    /** Throws {@code MatrixException} if {@code changes} has a malformed rule. */
    public PushRules(ObjectNode changes, long streamPosition) {
        this(changes, Set.of(), streamPosition);
    }

    public PushRules(ObjectNode changes, Set<String> ignoredIds, long streamPosition) {
        rules = parseRules(changes, RuleKind.values());
        if (!ignoredIds.isEmpty()) {
            rules.addFirst(new PushRule(List.of(new PushCondition.FromSenders(ignoredIds)), PushActions.NONE));
        }
        this.ignoredIds = ignoredIds;
        this.streamPosition = streamPosition;
    }

    /** Returns the position of the last change in the stream of account data, or 0. */
    public long getStreamPosition() {
        return streamPosition;
    }

    /** Returns the users of {@code m.ignored_user_list}, whose events notify of nothing. */
    public Set<String> getIgnoredIds() {
        return ignoredIds;
    }

    /** Returns the number of conditions other than those on the room, and those of the predefined rules for names. */
    public int countEventConditions() {
        return (int) rules.stream()
                .filter(rule -> !rule.conditions().contains(new PushCondition.LacksMentions()))
                .flatMap(rule -> rule.conditions().stream())
                .filter(condition -> !(condition instanceof PushCondition.InRoom))
                .count();
    }

    public RoomRules selectForRoom(RoomId roomId) {
        return streamPosition == 0
                ? PREDEFINED
                : rulesByRoom.computeIfAbsent(roomId, _ -> computeRoomRules(roomId.toString()));
    }

    /** Returns the predefined rules with {@code changes} applied, as clients read them. */
    public static ObjectNode renderRuleSet(ObjectNode changes, String userId) {
        ObjectNode ruleSet = (ObjectNode) Json.MAPPER.readTree(PREDEFINED_JSON
                .replace('"' + PushCondition.USER_PLACEHOLDER + '"', Json.MAPPER.writeValueAsString(userId))
                .replace(LOCALPART_PLACEHOLDER, Json.MAPPER.writeValueAsString(PushEvent.getLocalpart(userId))));
        for (RuleKind kind : RuleKind.values()) {
            ArrayNode rules = ruleSet.withArrayProperty(kind.getJsonName());
            // Only the master rule precedes the user's own.
            int insertionIndex = kind == RuleKind.OVERRIDE ? 1 : 0;
            for (JsonFields change : new JsonFields(changes).getObjects(kind.getJsonName())) {
                String ruleId = change.getString(RULE_ID);
                if (!isPredefinedId(ruleId)) {
                    rules.insert(insertionIndex++, change.object());
                } else if (rules.path(findRuleIndex(rules, ruleId)) instanceof ObjectNode rule) {
                    rule.setAll(change.object());
                }
            }
        }
        return ruleSet;
    }

    public static boolean isPredefinedId(String ruleId) {
        return ruleId.startsWith(".");
    }

    /** Returns -1 if {@code rules} has no such rule. */
    public static int findRuleIndex(JsonNode rules, String ruleId) {
        return IntStream.range(0, rules.size())
                .filter(index -> rules.get(index).get(RULE_ID).stringValue().equals(ruleId))
                .findFirst()
                .orElse(-1);
    }

    /** Returns the users whose predefined outcome for {@code event} may exceed that of everyone else, with repetitions. */
    public static Stream<String> streamNamedUsers(PushEvent event, LocalNames names) {
        return Stream.concat(
                USER_CONDITIONS.stream().flatMap(condition -> condition.streamNamedUsers(event)),
                event.hasMentions() ? Stream.empty() : names.listCandidates(event).stream());
    }

    /** Adds to {@code changes} a copy for {@code successorId} of each rule whose ID is {@code roomId}, and returns whether it added any. */
    public static boolean copyRoomRules(ObjectNode changes, String roomId, String successorId) {
        boolean isChanged = false;
        for (JsonNode rules : changes) {
            int index = findRuleIndex(rules, roomId);
            if (index >= 0 && findRuleIndex(rules, successorId) < 0) {
                ((ArrayNode) rules)
                        .insert(
                                index,
                                Json.MAPPER.readTree(rules.get(index).toString().replace(roomId, successorId)));
                isChanged = true;
            }
        }
        return isChanged;
    }

    static boolean hasPredefinedConditions(PushRule rule) {
        return PREDEFINED_RULES.stream()
                .anyMatch(predefined -> predefined.conditions().equals(rule.conditions()));
    }

    private RoomRules computeRoomRules(String roomId) {
        List<PushRule> selected = new ArrayList<>();
        for (PushRule rule : rules) {
            PushRule roomRule = rule.selectForRoom(roomId);
            if (roomRule != null) {
                selected.add(roomRule);
                if (roomRule.conditions().isEmpty()) {
                    break;
                }
            }
        }
        if (selected.equals(PREDEFINED_RULES)) {
            return PREDEFINED;
        }
        if (selected.stream().allMatch(rule -> rule.actions().outcome() == Outcome.NONE)) {
            return new RoomRules(List.of(), RoomRules.Mode.MUTED);
        }
        return new RoomRules(
                selected, selected.equals(MENTION_RULES) ? RoomRules.Mode.MENTIONS_ONLY : RoomRules.Mode.CUSTOM);
    }

    private static List<PushRule> parseRules(ObjectNode changes, RuleKind... kinds) {
        JsonFields ruleSet = new JsonFields(renderRuleSet(changes, PushCondition.USER_PLACEHOLDER));
        List<PushRule> enabledRules = new ArrayList<>();
        for (RuleKind kind : kinds) {
            for (JsonFields fields : ruleSet.getObjects(kind.getJsonName())) {
                PushRule rule = PushRule.parseRule(kind, fields);
                if (fields.getBoolean("enabled", true)) {
                    enabledRules.add(rule);
                }
            }
        }
        return enabledRules;
    }

    private static String readPredefinedJson() {
        try (InputStream input = requireNonNull(PushRules.class.getResourceAsStream("predefined-rules.json"))) {
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
