package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import org.dunmore.weft.core.collection.PersistentIntArray;

/**
 * A position in the queue of a resolution. An operation's status depends only on the decisions of earlier ranks.
 *
 * <p>A <em>decision</em> encodes an operation's status and rank in one integer.
 *
 * @param source the write whose value is {@code level}, NONE for the level 0 of an unwritten register, or {@link #INITIAL_SOURCE}
 */
record Rank(long level, int phase, int depth, int operation, int source, boolean isConfirmation) {
    static final int INITIAL_SOURCE = -2;

    // Decisions at the initial level. The first is that of most operations, and takes no memory.
    static final int VALID_DECISION = PersistentIntArray.ABSENT;
    static final int CANCELED_DECISION = VALID_DECISION + 1;
    static final int NO_DECISION = VALID_DECISION + 3;

    private static final OperationStatus[] STATUSES = OperationStatus.values();
    private static final int CONFIRMATION_FLAG = 4;
    private static final int LATE_CLAIM_FLAG = 8;
    private static final int SOURCE_SHIFT = 4;

    private static final int PROMOTION_PHASE = 0;
    private static final int JOIN_PHASE = 1;
    private static final int OWN_LEVEL_PHASE = 2;
    private static final int DEFAULT_PHASE = 3;
    private static final int LATE_PHASE = 4;

    static Rank createRank(RegisterGraph graph, int operation, int source, boolean isConfirmation) {
        long level = getLevel(graph.operations, operation, source);
        int phase = isConfirmation ? JOIN_PHASE : selectPhase(graph, operation, level);
        return new Rank(level, phase, graph.getDepth(operation), operation, source, isConfirmation);
    }

    /** Returns the rank at which the operation {@code claim} can confirm {@code join}. */
    static Rank createClaimRank(RegisterGraph graph, int join, int claim, int source) {
        Rank rank = createRank(graph, join, source, true);
        return graph.operations.hasFlag(claim, Operations.LATE_FLAG) ? rank.moveToLatePhase() : rank;
    }

    private Rank moveToLatePhase() {
        return new Rank(level, LATE_PHASE, depth, operation, source, isConfirmation);
    }

    static OperationStatus getStatus(int decision) {
        return STATUSES[(decision - VALID_DECISION) & (CONFIRMATION_FLAG - 1)];
    }

    @SuppressWarnings("EnumOrdinal")
    int encodeDecision(OperationStatus status) {
        return VALID_DECISION
                + ((source - INITIAL_SOURCE) << SOURCE_SHIFT
                        | (isConfirmation ? CONFIRMATION_FLAG : 0)
                        | (isConfirmation && phase == LATE_PHASE ? LATE_CLAIM_FLAG : 0)
                        | status.ordinal());
    }

    /** Returns a negative number if this rank is earlier than {@code other}. */
    int compareWith(RegisterGraph graph, Rank other) {
        if (level != other.level) {
            return Long.compare(other.level, level);
        }
        if (phase != other.phase) {
            return phase - other.phase;
        }
        return depth != other.depth ? depth - other.depth : graph.compareOrder(operation, other.operation);
    }

    /** Like {@link #compareWith}, for the rank of the {@code decision} of {@code otherOperation}. */
    int compareWithDecision(RegisterGraph graph, int otherOperation, int decision) {
        int bits = decision - VALID_DECISION;
        int otherSource = getSource(decision);
        long otherLevel = getLevel(graph.operations, otherOperation, otherSource);
        if (level != otherLevel) {
            return Long.compare(otherLevel, level);
        }
        Rank other = createRank(graph, otherOperation, otherSource, (bits & CONFIRMATION_FLAG) != 0);
        return compareWith(graph, (bits & LATE_CLAIM_FLAG) != 0 ? other.moveToLatePhase() : other);
    }

    /** Returns whether only joins are decided between this rank and {@code other}. Those change the result of no check. */
    boolean sharesJoinPhase(Rank other) {
        return level == other.level && phase == JOIN_PHASE && other.phase == JOIN_PHASE;
    }

    static int getSource(int decision) {
        return ((decision - VALID_DECISION) >>> SOURCE_SHIFT) + INITIAL_SOURCE;
    }

    static long getLevel(Operations operations, int operation, int source) {
        if (source == INITIAL_SOURCE) {
            return operations.getInitialLevel(operation);
        }
        return source == NONE ? 0 : operations.getValue(source);
    }

    private static int selectPhase(RegisterGraph graph, int operation, long level) {
        Operations operations = graph.operations;
        if (operations.hasFlag(operation, Operations.LATE_FLAG)) {
            return LATE_PHASE;
        }
        OperationKind kind = operations.getKind(operation);
        if (kind != OperationKind.LEVEL) {
            return kind == OperationKind.JOIN ? JOIN_PHASE : DEFAULT_PHASE;
        }
        if (operations.writesOwnLevel(operation)) {
            return OWN_LEVEL_PHASE;
        }
        return (graph.hasCorrections || operations.hasLevel(operation)) && operations.getValue(operation) == level
                ? PROMOTION_PHASE
                : DEFAULT_PHASE;
    }
}
