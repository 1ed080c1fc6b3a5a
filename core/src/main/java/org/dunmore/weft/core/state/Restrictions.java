package org.dunmore.weft.core.state;

import java.util.List;
import org.dunmore.weft.core.auth.LevelChange;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;

/**
 * The table of the rights that events restrict and use (docs/spec/resolution.md). A restriction conflicts with a use of the same
 * subject and name if its value is less. Values that compare the other way are complemented.
 */
final class Restrictions {
    /** The value of each use of a membership. That of a removal is 0. */
    static final long MEMBERSHIP_USE = 1;

    enum Subject {
        /** By user: being in the room. */
        MEMBERSHIP,
        /** By user, or with the empty name for the users without an entry: the sender's level. */
        SENDER_LEVEL,
        /** By user or server, or with the empty name for the users without an entry: the target's level. */
        TARGET_LEVEL,
        /** By property of the power levels. */
        PROPERTY,
        /** By event type: the required level. */
        EVENT_TYPE
    }

    interface Visitor {
        void visit(Subject subject, String name, long value);
    }

    interface UseVisitor {
        void visit(Subject subject, String name);
    }

    private Restrictions() {}

    /** Returns whether {@code event} is a ban, or another user's leave that replaces no ban. */
    static boolean isRemoval(StateEvent event) {
        return event.change.isPowerEvent()
                && (event.getMembership() == Membership.BAN
                        || (event.getMembership() == Membership.LEAVE && !replacesBan(event)));
    }

    static boolean isRestricting(StateEvent event) {
        StateChange.Kind kind = event.change.kind();
        return kind == StateChange.Kind.POWER_LEVELS || kind == StateChange.Kind.JOIN_RULES || isRemoval(event);
    }

    /** Returns whether {@code change} of {@code event} lowers the level of another user than the sender, or the default. */
    static boolean isDemotion(StateEvent event, LevelChange change) {
        return change.scope() == LevelChange.Scope.USER
                && change.newLevel() < change.oldLevel()
                && !change.name().equals(event.getSender());
    }

    /** Returns no changes unless {@code event} sets the power levels. */
    static List<LevelChange> listLevelChanges(StateEvent event, WorkCounter work) {
        if (event.change.kind() != StateChange.Kind.POWER_LEVELS) {
            return List.of();
        }
        PowerLevels levels = event.change.powerLevels();
        int comparedBytes = levels.hasCachedChanges() ? 0 : levels.getTable().getBytes().length;
        List<LevelChange> changes = levels.listChanges();
        work.addOperations(comparedBytes + 100L * (changes.size() + 2), 1);
        return changes;
    }

    static void visitRestrictions(StateEvent event, WorkCounter work, Visitor visitor) {
        if (isRemoval(event)) {
            visitor.visit(Subject.MEMBERSHIP, event.getStateKey(), 0);
        }
        for (LevelChange change : listLevelChanges(event, work)) {
            if (isDemotion(event, change)) {
                visitor.visit(Subject.SENDER_LEVEL, change.name(), change.newLevel());
            } else if (change.newLevel() > change.oldLevel()) {
                visitIncrease(change, visitor);
            }
        }
    }

    private static void visitIncrease(LevelChange change, Visitor visitor) {
        switch (change.scope()) {
            case PROPERTY -> visitor.visit(Subject.PROPERTY, change.name(), ~change.newLevel());
            case EVENT_TYPE -> visitor.visit(Subject.EVENT_TYPE, change.name(), ~change.newLevel());
            case USER -> {
                visitor.visit(Subject.TARGET_LEVEL, change.name(), ~(change.newLevel() + 1));
                if (!change.name().isEmpty()) {
                    visitor.visit(
                            Subject.TARGET_LEVEL, Identifiers.getServerName(change.name()), ~(change.newLevel() + 1));
                }
            }
        }
    }

    static void visitMembershipUses(StateEvent event, UseVisitor visitor) {
        visitor.visit(Subject.MEMBERSHIP, event.getSender());
        if (event.getMembership() == Membership.INVITE) {
            visitor.visit(Subject.MEMBERSHIP, event.getStateKey());
        }
    }

    /** Visits the use of its sender's level by {@code event}. */
    static void visitSenderUses(StateEvent event, UseVisitor visitor) {
        visitUser(Subject.SENDER_LEVEL, event.getSender(), event.getLevelsBefore(), visitor);
    }

    /** Visits the thresholds that {@code event} must reach with its rank, and the targets that it must exceed. */
    static void visitRankUses(StateEvent event, UseVisitor visitor) {
        StateChange change = event.change;
        PowerLevels levels = event.getLevelsBefore();
        if (isOwnMembership(event)) {
            return;
        }
        if (event.getMembership() == Membership.INVITE || event.getType().equals(EventTypes.THIRD_PARTY_INVITE)) {
            visitor.visit(Subject.PROPERTY, LevelChange.INVITE);
        } else if (change.kind() == StateChange.Kind.SERVER_SEAL) {
            visitor.visit(Subject.PROPERTY, LevelChange.BAN);
            visitor.visit(Subject.TARGET_LEVEL, "");
            visitor.visit(Subject.TARGET_LEVEL, event.getStateKey().substring(StateChange.SERVER_SEAL_PREFIX.length()));
        } else if (change.kind() == StateChange.Kind.MEMBER || change.isSeal()) {
            if (event.getMembership() == Membership.LEAVE) {
                visitor.visit(Subject.PROPERTY, LevelChange.KICK);
            }
            if (event.getMembership() != Membership.LEAVE || replacesBan(event)) {
                visitor.visit(Subject.PROPERTY, LevelChange.BAN);
            }
            visitUser(Subject.TARGET_LEVEL, change.target().stateKey(), levels, visitor);
        } else {
            visitor.visit(Subject.EVENT_TYPE, event.getType());
            if (!levels.listsEventType(event.getType())) {
                visitor.visit(Subject.PROPERTY, LevelChange.STATE_DEFAULT);
            }
        }
    }

    /** Returns the level that the sender of {@code event} needs under the power levels before it. */
    static long computeNeed(StateEvent event) {
        StateChange.Kind kind = event.change.kind();
        if (kind == StateChange.Kind.POWER_LEVELS || kind == StateChange.Kind.SERVER_SEAL) {
            return event.getSenderLevel();
        }
        PowerLevels levels = event.getLevelsBefore();
        long threshold = computeThreshold(event, levels);
        return hasTarget(event) ? Math.max(threshold, levels.getUserLevel(event.change.target()) + 1) : threshold;
    }

    /** Returns the greatest threshold of {@code event} under {@code levels}. */
    static long computeThreshold(StateEvent event, PowerLevels levels) {
        return switch (event.change.kind()) {
            case MEMBER -> isOwnMembership(event) ? Long.MIN_VALUE : computeMemberThreshold(event, levels);
            case USER_SEAL, SERVER_SEAL -> levels.getBanLevel();
            case POWER_LEVELS, JOIN_RULES, OTHER -> levels.getRequiredLevel(event.getType(), true);
            default -> Long.MIN_VALUE;
        };
    }

    /** Returns a number that is not negative, and equal for two events only if {@link #computeThreshold} always is. */
    static int classifyThreshold(StateEvent event) {
        return switch (event.change.kind()) {
            case MEMBER -> isOwnMembership(event) ? 0 : classifyMemberThreshold(event);
            case USER_SEAL, SERVER_SEAL -> 1;
            case POWER_LEVELS, JOIN_RULES, OTHER -> 5 + event.change.key().index();
            default -> 0;
        };
    }

    private static int classifyMemberThreshold(StateEvent event) {
        return switch (event.getMembership()) {
            case INVITE -> 2;
            case LEAVE -> replacesBan(event) ? 3 : 4;
            default -> 1;
        };
    }

    private static long computeMemberThreshold(StateEvent event, PowerLevels levels) {
        return switch (event.getMembership()) {
            case INVITE -> levels.getInviteLevel();
            case LEAVE -> Math.max(levels.getKickLevel(), replacesBan(event) ? levels.getBanLevel() : Long.MIN_VALUE);
            default -> levels.getBanLevel();
        };
    }

    /** Returns whether the sender of {@code event} must exceed the level of a user or of a server. */
    static boolean hasTarget(StateEvent event) {
        return event.change.isSeal() || (event.change.kind() == StateChange.Kind.MEMBER && event.change.isPowerEvent());
    }

    static boolean isOwnMembership(StateEvent event) {
        return event.getMembership() != Membership.NONE
                && event.change.sender().index() == event.change.target().index();
    }

    private static boolean replacesBan(StateEvent event) {
        return StateEvent.getMembershipOrNone(event.getReplacedEvent()) == Membership.BAN;
    }

    private static void visitUser(Subject subject, String userId, PowerLevels levels, UseVisitor visitor) {
        visitor.visit(subject, userId);
        if (!levels.listsUser(userId)) {
            visitor.visit(subject, "");
        }
    }
}
