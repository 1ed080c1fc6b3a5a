package org.dunmore.weft.server.client.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.Sha256;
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

    /** The predefined rules have fewer conditions. */
    private static final int CONDITIONS_PER_COST_UNIT = 40;

    private final List<PushRule> rules;
    private final Mode mode;
    private final List<PushRule> impersonalRules;
    private final boolean hasOwnUserCondition;
    private final List<PushCondition.MemberCount> memberCounts;
    private final int costFactor;

    /** It is the same after a restart. */
    private final long rulesHash;

    RoomRules(List<PushRule> rules, Mode mode) {
        this.rules = rules;
        this.mode = mode;
        impersonalRules = rules.stream().filter(rule -> !rule.isPersonal()).toList();
        hasOwnUserCondition = mode == Mode.CUSTOM
                && rules.stream().anyMatch(rule -> rule.isPersonal() && !PushRules.hasPredefinedConditions(rule));
        List<PushCondition> conditions =
                rules.stream().flatMap(rule -> rule.conditions().stream()).toList();
        memberCounts = conditions.stream()
                .filter(condition -> mode == Mode.CUSTOM && condition instanceof PushCondition.MemberCount)
                .map(PushCondition.MemberCount.class::cast)
                .toList();
        costFactor = 1
                + conditions.size() / CONDITIONS_PER_COST_UNIT
                + (int) conditions.stream()
                        .filter(condition -> condition instanceof PushCondition.Matches matches
                                && Glob.hasWildcard(matches.glob().pattern()))
                        .count();
        rulesHash = ByteReader.getLong(Sha256.hash(rules.toString().getBytes(UTF_8)), 0);
    }

    public Mode getMode() {
        return mode;
    }

    /** Returns a hash of the rules and of the results of their conditions on the number of members, if those can change a count. */
    public long computeFingerprint(Room room) {
        long fingerprint = rulesHash;
        for (PushCondition.MemberCount condition : memberCounts) {
            fingerprint = HashCommon.murmurHash3(
                    fingerprint + (condition.includesCount(room.getServers().countJoinedUsers()) ? 1 : 0));
        }
        return fingerprint;
    }

    /** Returns the rules that can match for a user outside {@link PushRules#streamNamedUsers}. */
    List<PushRule> getImpersonalRules() {
        return impersonalRules;
    }

    /** Returns whether a rule can name its owner in an event for which {@link PushRules#streamNamedUsers} does not. */
    boolean hasOwnUserCondition() {
        return hasOwnUserCondition;
    }

    /** Returns the greatest cost of an evaluation, as a multiple of that of the predefined rules. */
    public int getCostFactor() {
        return costFactor;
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
