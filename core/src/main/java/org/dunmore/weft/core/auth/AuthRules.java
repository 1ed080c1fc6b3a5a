package org.dunmore.weft.core.auth;

import org.dunmore.weft.core.event.EventTypes;
import org.jspecify.annotations.Nullable;

/**
 * The authorization rules that depend on state (docs/spec/permissions.md). Methods return null or the broken rule. The
 * messages are constants because state resolution replays the rules and discards them.
 */
public final class AuthRules {
    static final String CREATE_NOT_ROOT = "m.room.create is only valid as the first event of a room";

    private static final String NOT_JOINED = "the sender is not joined to the room";
    private static final String BELOW_BAN_LEVEL = "the sender's power level is below the ban level";
    private static final String NOT_ABOVE_TARGET = "the sender's power level does not exceed the target's";

    private AuthRules() {}

    /** Returns why no power levels permit a message (an event without a state key) of {@code type}. */
    public static @Nullable String findMessageViolation(String type, Membership senderMembership) {
        return switch (type) {
            case EventTypes.CREATE -> CREATE_NOT_ROOT;
            case EventTypes.MEMBER -> "m.room.member requires a state_key";
            default -> senderMembership == Membership.JOIN ? null : NOT_JOINED;
        };
    }

    public static @Nullable String findLevelViolation(Levels levels, StateKey sender, String type, boolean isState) {
        return levels.getUserLevel(sender) < levels.getRequiredLevel(type, isState)
                ? "the sender's power level is below the level that the event type requires"
                : null;
    }

    /** Checks {@code change} against the parts of a state that its auth events select. */
    public static @Nullable String findStateViolation(
            StateChange change,
            Levels levels,
            JoinRule joinRule,
            Membership senderMembership,
            Membership targetMembership) {
        return switch (change.kind()) {
            case CREATE,
                    UNFEDERATED_CREATE,
                    RANKED_CREATE,
                    UNFEDERATED_RANKED_CREATE,
                    REGISTER_CREATE,
                    UNFEDERATED_REGISTER_CREATE,
                    CORRECTED_REGISTER_CREATE,
                    UNFEDERATED_CORRECTED_REGISTER_CREATE,
                    INITIAL_JOIN -> null;
            case MEMBER -> findMemberViolation(change, levels, joinRule, senderMembership, targetMembership);
            case USER_SEAL, SERVER_SEAL ->
                senderMembership == Membership.JOIN
                        ? findBanViolation(change, levels, levels.getUserLevel(change.sender()))
                        : NOT_JOINED;
            case POWER_LEVELS, LEVEL_DELTA, JOIN_RULES, OTHER ->
                senderMembership == Membership.JOIN ? findSettingViolation(change, levels) : NOT_JOINED;
        };
    }

    private static @Nullable String findSettingViolation(StateChange change, Levels levels) {
        String violation =
                findLevelViolation(levels, change.sender(), change.key().type(), true);
        return violation == null
                        && change.kind() == StateChange.Kind.POWER_LEVELS
                        && levels instanceof PowerLevels table
                ? table.findChangeViolation(change.powerLevels(), change.sender())
                : violation;
    }

    private static @Nullable String findMemberViolation(
            StateChange change, Levels levels, JoinRule joinRule, Membership sender, Membership target) {
        boolean isOwnMembership = change.sender().index() == change.target().index();
        Membership requested = change.membership();
        if (requested == Membership.JOIN || requested == Membership.KNOCK) {
            if (!isOwnMembership) {
                return "the sender cannot join or knock for another user";
            }
            if (sender == Membership.BAN) {
                return "the sender is banned from the room";
            }
            return requested == Membership.JOIN
                    ? findJoinViolation(joinRule, sender)
                    : findKnockViolation(joinRule, sender);
        }
        if (requested == Membership.LEAVE && isOwnMembership) {
            return isInvitedOrJoined(sender) || sender == Membership.KNOCK
                    ? null
                    : "the sender cannot leave without being invited, joined or knocking";
        }
        if (sender != Membership.JOIN) {
            return NOT_JOINED;
        }
        return requested == Membership.INVITE
                ? findInviteViolation(change, levels, target)
                : findTargetViolation(change, levels, levels.getUserLevel(change.sender()), target);
    }

    /** Checks a ban, a seal or another user's leave by a joined sender who has {@code senderLevel}. */
    public static @Nullable String findTargetViolation(
            StateChange change, Levels levels, long senderLevel, Membership target) {
        return change.membership() == Membership.LEAVE
                ? findKickViolation(change, levels, senderLevel, target)
                : findBanViolation(change, levels, senderLevel);
    }

    private static @Nullable String findJoinViolation(JoinRule joinRule, Membership sender) {
        return switch (joinRule) {
            case PUBLIC -> null;
            case PRIVATE -> "the join rule permits no joins";
            case INVITE, KNOCK, RESTRICTED, KNOCK_RESTRICTED ->
                isInvitedOrJoined(sender) ? null : "the join rule requires an invite";
        };
    }

    private static @Nullable String findKnockViolation(JoinRule joinRule, Membership sender) {
        if (joinRule != JoinRule.KNOCK && joinRule != JoinRule.KNOCK_RESTRICTED) {
            return "the join rule does not permit knocking";
        }
        return isInvitedOrJoined(sender) ? "the sender is already invited or joined" : null;
    }

    private static @Nullable String findInviteViolation(StateChange change, Levels levels, Membership target) {
        if (target == Membership.JOIN || target == Membership.BAN) {
            return "the target is already joined or is banned";
        }
        return levels.getUserLevel(change.sender()) < levels.getInviteLevel()
                ? "the sender's power level is below the invite level"
                : null;
    }

    private static @Nullable String findKickViolation(
            StateChange change, Levels levels, long senderLevel, Membership target) {
        if (target == Membership.BAN && senderLevel < levels.getBanLevel()) {
            return BELOW_BAN_LEVEL;
        }
        if (senderLevel < levels.getKickLevel()) {
            return "the sender's power level is below the kick level";
        }
        return senderLevel > levels.getUserLevel(change.target()) ? null : NOT_ABOVE_TARGET;
    }

    private static @Nullable String findBanViolation(StateChange change, Levels levels, long senderLevel) {
        if (senderLevel < levels.getBanLevel()) {
            return BELOW_BAN_LEVEL;
        }
        boolean exceedsTarget = change.kind() == StateChange.Kind.SERVER_SEAL
                ? levels.exceedsServer(
                        senderLevel, change.key().stateKey().substring(StateChange.SERVER_SEAL_PREFIX.length()))
                : senderLevel > levels.getUserLevel(change.target());
        return exceedsTarget ? null : NOT_ABOVE_TARGET;
    }

    private static boolean isInvitedOrJoined(Membership membership) {
        return membership == Membership.INVITE || membership == Membership.JOIN;
    }
}
