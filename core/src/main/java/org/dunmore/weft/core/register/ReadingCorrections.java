package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import java.util.function.IntPredicate;
import org.dunmore.weft.core.register.Readings.Purpose;
import org.jspecify.annotations.Nullable;

/**
 * What the corrections of docs/spec/registers.md change in the readings of one {@link Reader}.
 *
 * <p>Outside the final check an undecided write counts as valid, so that further decisions only make a check stricter. An
 * operation that ends as valid therefore stands at every earlier rank, on which {@link Resolution#appendEvent} relies.
 */
final class ReadingCorrections {
    private final RegisterGraph graph;
    private final Operations operations;
    private final Decisions decisions;
    private final Reader reader;
    private final IntPredicate isStanding;
    private final boolean isFinal;

    /** An entry that is read by its default: {@code write} removed it, or is NONE. */
    record Absence(int entry, int write) {}

    ReadingCorrections(
            RegisterGraph graph, Decisions decisions, Reader reader, IntPredicate isStanding, boolean isFinal) {
        this.graph = graph;
        this.decisions = decisions;
        this.reader = reader;
        this.isStanding = isStanding;
        this.isFinal = isFinal;
        operations = graph.operations;
    }

    /** Returns whether {@code write}, which is NONE or not canceled, cannot be the base. */
    boolean skipsBase(int write, Purpose purpose) {
        return graph.hasCorrections && write != NONE && !purpose.takesMinimum() && !isValidOrStanding(write);
    }

    /** Returns whether a default has rivals that do not follow its base, because {@code absence} can separate only the base. */
    boolean readsAllAncestors(Purpose purpose, @Nullable Absence absence) {
        return graph.hasCorrections
                && purpose != Purpose.TARGET_LEVEL
                && absence != null
                && absence.write != NONE
                && !reader.followsWrite(absence.write);
    }

    /** {@code write} is NONE for a missing base. {@code absence} is null unless {@code subject} is read as a default. */
    boolean omitsWrite(int write, int subject, Purpose purpose, @Nullable Absence absence) {
        return graph.hasCorrections
                && (isReplaced(write, subject, purpose)
                        || (absence != null && isSeparated(write, subject, purpose, absence)));
    }

    /** Returns whether {@code rival} cannot give the target its level, because {@code base}, which may be NONE, prevails over it. */
    boolean losesToBase(int rival, int base, Purpose purpose) {
        if (!graph.hasCorrections || purpose != Purpose.TARGET_LEVEL || base == NONE || graph.isAncestor(base, rival)) {
            return false;
        }
        long level = operations.getValue(rival);
        return decisions.getStatus(base) == OperationStatus.UNDECIDED
                || (operations.getValue(base) < level
                        && (!operations.writesOwnLevel(base) || operations.getInitialLevel(base) >= level));
    }

    private boolean isReplaced(int write, int subject, Purpose purpose) {
        return hasSuccessor(
                subject,
                write,
                reader::followsWrite,
                purpose.takesMinimum() ? this::isCounted : this::isValidOrStanding);
    }

    /** Returns whether one of {@code defaultWrite} and {@code absence} had been replaced when the other was written. */
    private boolean isSeparated(int defaultWrite, int defaultProperty, Purpose purpose, Absence absence) {
        IntPredicate isEntryKept = write -> isCounted(write)
                || decisions.getStatus(write) == OperationStatus.OVERRIDDEN
                || (!purpose.takesMinimum() && isValidOrStanding(write));
        return hasSuccessor(absence.entry, absence.write, write -> graph.isAtOrBefore(write, defaultWrite), isEntryKept)
                || (absence.write != NONE
                        && hasSuccessor(
                                defaultProperty,
                                defaultWrite,
                                write -> graph.isAtOrBefore(write, absence.write),
                                this::isCounted));
    }

    private boolean isCounted(int write) {
        OperationStatus status = decisions.getStatus(write);
        return status == OperationStatus.VALID || (status == OperationStatus.UNDECIDED && !isFinal);
    }

    private boolean isValidOrStanding(int write) {
        OperationStatus status = decisions.getStatus(write);
        return status == OperationStatus.VALID || (status == OperationStatus.UNDECIDED && isStanding.test(write));
    }

    /** Searches the writes of the entry {@code subject} that follow {@code predecessor}. {@code isBeforeEnd} must hold for a prefix of each chain. */
    private boolean hasSuccessor(int subject, int predecessor, IntPredicate isBeforeEnd, IntPredicate filter) {
        OperationLists lists = graph.lists;
        for (int list = lists.getFirstList(subject, ListKind.VALUES); list != NONE; list = lists.getNextList(list)) {
            for (int index = lists.countPrefix(list, isBeforeEnd) - 1; index >= 0; index--) {
                int write = lists.getOperation(list, index);
                if (predecessor != NONE && !graph.isAncestor(predecessor, write)) {
                    break;
                }
                if (filter.test(write)) {
                    return true;
                }
            }
        }
        return false;
    }
}
