package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.dunmore.weft.core.auth.JoinRule;
import org.dunmore.weft.core.auth.PowerLevels;

/** The check of docs/spec/registers.md: whether the decisions so far permit an operation. */
final class OperationCheck {
    private static final int INVITE_RULE = 1;
    private static final int KNOCK_RULE = 2;
    private static final int PUBLIC_RULE = 3;

    /** A chain of invites can be as long as the room's history, so deeper checks are restarted from a loop. */
    private static final int MAX_RECURSION_DEPTH = 32;

    private final RegisterGraph graph;
    private final Operations operations;
    private final Decisions decisions;
    private final Lineages lineages;
    private final IntConsumer restrictionListener;

    /** Whether each undecided operation that was checked stands. */
    private final Map<Integer, Boolean> standingResults = new HashMap<>();

    /** From a skipped write of a {@code ban} register to the base. After a canceled unban, each join would walk over all earlier ones. */
    private final Map<Integer, Integer> banBases = new HashMap<>();

    private int recursionDepth;

    /** An operation whose check exceeded {@link #MAX_RECURSION_DEPTH}, or NONE. While there is one, results are void. */
    private int deferredOperation = NONE;

    private record OperationReader(RegisterGraph graph, int operation, int event) implements Reader {
        @Override
        public int getCitedWrite(int register) {
            return graph.operations.getCitedWrite(operation, register);
        }

        @Override
        public boolean writesOwnLevel() {
            return graph.operations.writesOwnLevel(operation);
        }

        @Override
        public boolean followsWrite(int write) {
            return write < operation && graph.ancestry.isAncestor(graph.operations.getEvent(write), event);
        }

        @Override
        public boolean isConcurrentWith(int write) {
            int writeEvent = graph.operations.getEvent(write);
            return writeEvent != event && !graph.ancestry.isAncestor(event, writeEvent);
        }
    }

    /** The instance is valid until an operation other than a join is decided. For the listener, see {@link Readings}. */
    OperationCheck(RegisterGraph graph, Decisions decisions, Lineages lineages, IntConsumer restrictionListener) {
        this.graph = graph;
        this.decisions = decisions;
        this.lineages = lineages;
        this.restrictionListener = restrictionListener;
        operations = graph.operations;
    }

    static int getRuleValue(JoinRule rule) {
        return switch (rule) {
            case PUBLIC -> PUBLIC_RULE;
            case KNOCK, KNOCK_RESTRICTED -> KNOCK_RULE;
            case INVITE, RESTRICTED -> INVITE_RULE;
            case PRIVATE -> 0;
        };
    }

    /** Returns whether a sender with {@code senderLevel} may change another user's level, which is {@code targetLevel}. */
    static boolean permitsLevelTarget(long senderLevel, long targetLevel, long newLevel, boolean isInteger) {
        return targetLevel < senderLevel || (isInteger && targetLevel == senderLevel && newLevel == senderLevel);
    }

    Readings createReadings(int operation) {
        return createReadings(operation, false);
    }

    private Readings createReadings(int operation, boolean isFinal) {
        return new Readings(
                graph,
                decisions,
                lineages,
                new OperationReader(graph, operation, operations.getEvent(operation)),
                restrictionListener,
                this::isStanding,
                isFinal);
    }

    /** Returns the status that the check gives {@code operation} with a level of at most {@code maxLevel}. */
    OperationStatus checkOperation(int operation, long maxLevel) {
        return checkOperation(operation, maxLevel, false);
    }

    /** With {@code isFinal} it is the final check, which is at least as strict, and the same without the corrections. */
    OperationStatus checkOperation(int operation, long maxLevel, boolean isFinal) {
        IntArrayList deferred = new IntArrayList(0);
        while (true) {
            if (deferred.isEmpty()) {
                OperationStatus status = applyRules(operation, maxLevel, isFinal);
                if (deferredOperation == NONE) {
                    return status;
                }
            } else {
                var _ = isStanding(deferred.topInt());
            }
            if (deferredOperation == NONE) {
                deferred.popInt();
            } else {
                deferred.add(deferredOperation);
                deferredOperation = NONE;
            }
        }
    }

    /**
     * The last test of {@code operation}, which has passed {@link #checkOperation} with its sender's {@code level}. An undecided base
     * of its target's level has at most that level, so it cannot replace a value that is too high for {@code operation} itself.
     * The corrections need no such test, because their base stands.
     */
    OperationStatus checkInheritedLevels(int operation, long level) {
        if (!readsInheritedLevel(graph, operation, level)) {
            return OperationStatus.VALID;
        }
        OperationKind kind = operations.getKind(operation);
        int target = operations.getSubject(operation);
        boolean isInteger = kind == OperationKind.LEVEL && operations.hasLevel(operation);
        LongPredicate permitsTarget =
                targetLevel -> permitsLevelTarget(level, targetLevel, operations.getValue(operation), isInteger);
        Readings readings = createReadings(operation);
        if (!permitsTarget.test(readings.readTargetLevel(Subjects.USERS_DEFAULT))
                && !hasStandingEntry(readings, target)) {
            return OperationStatus.CANCELED;
        }
        IntSortedSet readers = new IntAVLTreeSet(new int[] {operation});
        while (!readers.isEmpty()) {
            int reader = readers.lastInt();
            readers.remove(reader);
            if (!permitsTarget.test(
                    createReadings(reader).readTargetLevel(operations.getSubject(reader), readers::add))) {
                return OperationStatus.CANCELED;
            }
        }
        return OperationStatus.VALID;
    }

    static boolean readsInheritedLevel(RegisterGraph graph, int operation, long level) {
        OperationKind kind = graph.operations.getKind(operation);
        return !graph.hasCorrections
                && level != PowerLevels.INFINITE
                && (kind == OperationKind.LEVEL || kind.list == ListKind.REMOVALS)
                && !graph.operations.writesOwnLevel(operation);
    }

    /** Returns whether the first write that stands in the lineage of the entry of {@code user} is an integer. */
    private boolean hasStandingEntry(Readings readings, int user) {
        int write = lineages.skipCanceledWrites(
                readings.getCitedWrite(user, RegisterField.VALUE), RegisterField.VALUE, false);
        while (write != NONE
                && decisions.getStatus(write) != OperationStatus.VALID
                && checkOperation(write, operations.getInitialLevel(write)) != OperationStatus.VALID) {
            write = lineages.skipCanceledWrites(
                    lineages.getPreviousWrite(write, RegisterField.VALUE), RegisterField.VALUE, false);
        }
        return operations.hasLevel(write);
    }

    private boolean isStanding(int operation) {
        OperationStatus status = decisions.getStatus(operation);
        if (status != OperationStatus.UNDECIDED) {
            return status == OperationStatus.VALID;
        }
        if (standingResults.containsKey(operation)) {
            return standingResults.get(operation);
        }
        if (recursionDepth == MAX_RECURSION_DEPTH && deferredOperation == NONE) {
            deferredOperation = operation;
        }
        if (deferredOperation != NONE) {
            return true;
        }
        recursionDepth++;
        boolean isStanding =
                applyRules(operation, operations.getInitialLevel(operation), false) == OperationStatus.VALID;
        recursionDepth--;
        if (deferredOperation == NONE) {
            standingResults.put(operation, isStanding);
        }
        return isStanding;
    }

    private OperationStatus applyRules(int operation, long maxLevel, boolean isFinal) {
        graph.steps.addSteps(8);
        if (operations.hasFlag(operation, Operations.INITIAL_FLAG)) {
            return OperationStatus.VALID;
        }
        Readings readings = createReadings(operation, isFinal);
        OperationKind kind = operations.getKind(operation);
        int sender = operations.getSender(operation);
        if (!kind.needsJoinedSender()) {
            return toStatus(permitsOwnMembership(readings, kind, sender));
        }
        int join = readings.getCitedWrite(sender, RegisterField.PRESENCE);
        // The check of an undecided join can walk over all earlier joins of its sender, which is too slow for each
        // base.
        boolean isJoined = (recursionDepth > 0 && kind.writesEntry())
                ? decisions.getStatus(join) != OperationStatus.CANCELED
                : isStanding(join);
        if (!isJoined || readings.hasRival(sender, ListKind.REMOVALS, join, _ -> true)) {
            return OperationStatus.CANCELED;
        }
        long level = readings.readSenderLevel(sender, maxLevel);
        if (!permitsChange(readings, operation, level)) {
            return OperationStatus.CANCELED;
        }
        int subject = operations.getSubject(operation);
        boolean failsTarget = kind == OperationKind.LEVEL
                && subject != sender
                && !permitsLevelTarget(
                        level,
                        readings.readTargetLevel(subject),
                        operations.getValue(operation),
                        operations.hasLevel(operation));
        // Any later demotion of the target binds those who use an overridden level, but a lowered default or a winning
        // base would not.
        return failsTarget
                        && readings.readTargetLevel(Subjects.USERS_DEFAULT) < level
                        && !readings.hasContestedBase(subject)
                ? OperationStatus.OVERRIDDEN
                : toStatus(!failsTarget);
    }

    private boolean permitsOwnMembership(Readings readings, OperationKind kind, int user) {
        return switch (kind) {
            case JOIN ->
                !readings.hasConcurrentWrite(user, ListKind.REMOVALS)
                        && isUnbanned(readings, user)
                        && (hasJoinRule(readings, PUBLIC_RULE)
                                || (hasJoinRule(readings, INVITE_RULE) && isInvited(readings, user))
                                || isStillJoined(readings, user));
            case KNOCK -> isUnbanned(readings, user) && hasJoinRule(readings, KNOCK_RULE);
            default -> true;
        };
    }

    private boolean permitsChange(Readings readings, int operation, long level) {
        int subject = operations.getSubject(operation);
        int argument = operations.getArgument(operation);
        return switch (operations.getKind(operation)) {
            case PROFILE, JOIN, KNOCK, LEAVE -> true;
            case INVITE -> level >= readings.readThreshold(Subjects.INVITE) && isUnbanned(readings, subject);
            case KICK -> level >= readings.readThreshold(Subjects.KICK) && level > readings.readTargetLevel(subject);
            case BAN -> level >= readings.readThreshold(Subjects.BAN) && level > readings.readTargetLevel(subject);
            case UNBAN ->
                level >= readings.readThreshold(Subjects.BAN)
                        && level >= readings.readThreshold(Subjects.KICK)
                        && level > readings.readTargetLevel(subject);
            case USER_SEAL ->
                level >= readings.readThreshold(Subjects.BAN) && level > readings.readTargetLevel(argument);
            case SERVER_SEAL ->
                level >= readings.readThreshold(Subjects.BAN) && level > readings.readServerLevel(argument);
            case SETTING, JOIN_RULE -> level >= readings.readRequiredLevel(argument, Subjects.STATE_DEFAULT);
            case THRESHOLD -> permitsNewValue(readings, operation, level) && level >= readings.readThreshold(subject);
            case LEVEL ->
                permitsNewValue(readings, operation, level)
                        && (operations.hasLevel(operation)
                                || subject == Subjects.USERS_DEFAULT
                                || level >= readings.readTargetLevel(Subjects.USERS_DEFAULT));
        };
    }

    private boolean permitsNewValue(Readings readings, int operation, long level) {
        return level >= operations.getValue(operation)
                && level >= readings.readRequiredLevel(operations.getArgument(operation), Subjects.STATE_DEFAULT);
    }

    private boolean isUnbanned(Readings readings, int user) {
        if (graph.lists.getFirstList(user, ListKind.REMOVALS) == OperationLists.NONE) {
            return true;
        }
        IntPredicate isBan = write -> operations.hasKind(write, OperationKind.BAN);
        int base = findAdmittingBase(readings, user, RegisterField.BAN, isBan.negate());
        return (!isBan.test(base) && !readings.hasRival(user, ListKind.REMOVALS, base, isBan))
                || hasUncitedGrant(
                        readings,
                        user,
                        OperationKind.UNBAN,
                        unban -> !readings.hasWriteOutsidePast(user, ListKind.REMOVALS, unban, isBan));
    }

    private boolean isInvited(Readings readings, int user) {
        IntPredicate isInvite = write -> operations.hasKind(write, OperationKind.INVITE);
        int base = findAdmittingBase(readings, user, RegisterField.INVITATION, isInvite);
        return (isInvite.test(base) && !readings.hasRival(user, ListKind.REMOVALS, base, _ -> true))
                || hasUncitedGrant(
                        readings,
                        user,
                        OperationKind.INVITE,
                        invite -> !readings.hasWriteOutsidePast(user, ListKind.REMOVALS, invite, _ -> true)
                                && !readings.hasRival(user, ListKind.LEAVES, invite, readings::followsWrite));
    }

    /** Returns whether the reader, a join, returns from a removal that is not valid, to a membership that has not ended otherwise. */
    private boolean isStillJoined(Readings readings, int user) {
        int removal = readings.getCitedWrite(user, RegisterField.PRESENCE);
        if (removal == NONE || decisions.getStatus(removal) == OperationStatus.VALID) {
            return false;
        }
        return readings.listLatestAncestors(user, OperationKind.JOIN)
                .intStream()
                .anyMatch(join -> !readings.hasRival(user, ListKind.REMOVALS, join, _ -> true)
                        && !readings.hasRival(user, ListKind.LEAVES, join, readings::followsWrite)
                        && isStanding(join));
    }

    private boolean hasJoinRule(Readings readings, int minValue) {
        IntPredicate isPermissive = write -> (write == NONE ? INVITE_RULE : operations.getValue(write)) >= minValue;
        int base = findAdmittingBase(readings, Subjects.JOIN_RULE, RegisterField.VALUE, isPermissive);
        return (isPermissive.test(base)
                        && !readings.hasRival(Subjects.JOIN_RULE, ListKind.VALUES, base, isPermissive.negate()))
                || hasUncitedGrant(
                        readings,
                        Subjects.JOIN_RULE,
                        OperationKind.JOIN_RULE,
                        rule -> isPermissive.test(rule)
                                && !readings.hasWriteOutsidePast(
                                        Subjects.JOIN_RULE, ListKind.VALUES, rule, isPermissive.negate()));
    }

    /** Of equal concurrent grants the reader cites only one. Returns whether a latest one that {@code filter} accepts stands. */
    private boolean hasUncitedGrant(Readings readings, int subject, OperationKind kind, IntPredicate filter) {
        return graph.hasCorrections
                && readings.listLatestAncestors(subject, kind).intStream().anyMatch(filter.and(this::isStanding));
    }

    private int findAdmittingBase(Readings readings, int subject, RegisterField field, IntPredicate isPermissive) {
        int write = lineages.skipCanceledWrites(readings.getCitedWrite(subject, field), field, false);
        IntArrayList path = new IntArrayList(0);
        while (write != NONE
                && decisions.getStatus(write) != OperationStatus.VALID
                && !(isPermissive.test(write) && isStanding(write))) {
            graph.steps.addSteps(4);
            path.add(write);
            write = field == RegisterField.BAN && banBases.containsKey(write)
                    ? banBases.get(write)
                    : lineages.skipCanceledWrites(lineages.getPreviousWrite(write, field), field, false);
        }
        while (field == RegisterField.BAN && deferredOperation == NONE && !path.isEmpty()) {
            banBases.put(path.popInt(), write);
        }
        return write;
    }

    private static OperationStatus toStatus(boolean isPermitted) {
        return isPermitted ? OperationStatus.VALID : OperationStatus.CANCELED;
    }
}
