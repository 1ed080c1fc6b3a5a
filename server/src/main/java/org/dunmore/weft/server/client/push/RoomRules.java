package org.dunmore.weft.server.client.push;

import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.jspecify.annotations.Nullable;

/** The push rules of one user that can match in one room, in the order of their priority. */
public final class RoomRules {
    /** Except with {@code CUSTOM}, an event's outcome follows from that under the predefined rules. */
    public enum Mode {
        PREDEFINED,
        MENTIONS_ONLY,
        MUTED,
        CUSTOM
    }

    private final List<PushRule> rules;
    private final Mode mode;

    RoomRules(List<PushRule> rules, Mode mode) {
        this.rules = rules;
        this.mode = mode;
    }

    public Mode getMode() {
        return mode;
    }

    public boolean hasSameRules(RoomRules other) {
        return rules.equals(other.rules);
    }

    /** Returns the result of each condition on the number of members, if these can change a count. */
    public List<Boolean> testMemberCounts(Room room) {
        return mode != Mode.CUSTOM
                ? List.of()
                : rules.stream()
                        .flatMap(rule -> rule.conditions().stream())
                        .filter(PushCondition.MemberCount.class::isInstance)
                        .map(condition -> ((PushCondition.MemberCount) condition)
                                .includesCount(room.getServers().countJoinedUsers()))
                        .toList();
    }

    /** Applies the first matching rule. A null {@code userId} stands for any user outside {@link PushRules#streamNamedUsers}. */
    public PushActions evaluateRules(PushEvent event, @Nullable String userId) {
        for (PushRule rule : rules) {
            if (rule.matchesEvent(event, userId)) {
                return rule.actions();
            }
        }
        return PushActions.NONE;
    }
}
