package org.dunmore.weft.core.register;

import java.util.function.IntPredicate;

/**
 * The operations of each subject, with one list for each {@link ListKind} and {@linkplain EventAncestry chain}. In a list, the
 * ancestors of any event are a prefix and its descendants a suffix, so binary searches find the concurrent operations.
 */
final class OperationLists {
    static final int NONE = Subjects.NONE;

    /** The cell that counts the words of {@link Decisions#getValidBits}. */
    private static final int WORD_COUNT = 0;

    // The offsets of a list's fields. Its elements move whenever their number reaches a power of two.
    private static final int NEXT_LIST = 0;
    private static final int CHAIN = 1;
    private static final int SIZE = 2;
    private static final int ELEMENTS = 3;

    /** Two lists plus 1. From the first list, the bits of a chain's number lead to its list. */
    private static final int CHILDREN = 4;

    private static final int HEADER_LENGTH = 6;

    private final IndexArray cells;
    private final Subjects subjects;
    private final Operations operations;
    private final StepCounter steps;

    OperationLists(IndexArray cells, Subjects subjects, Operations operations, StepCounter steps) {
        this.cells = cells;
        this.subjects = subjects;
        this.operations = operations;
        this.steps = steps;
    }

    /** Appends the new {@code operation} to the writes of its subject, and assigns its bit. */
    void addWrite(int operation, int chain) {
        int list = addOperation(operations.getSubject(operation), operations.getKind(operation).list, chain, operation);
        int index = getSize(list) - 1;
        if (index % Integer.SIZE == 0) {
            operations.setBitIndex(operation, Math.multiplyExact(cells.getInt(WORD_COUNT), Integer.SIZE));
            cells.setInt(WORD_COUNT, cells.getInt(WORD_COUNT) + 1);
        } else {
            operations.setBitIndex(operation, operations.getBitIndex(getOperation(list, index - 1)) + 1);
        }
    }

    /** Appends the new {@code operation} to a list, and returns that list. */
    int addOperation(int subject, ListKind kind, int chain, int operation) {
        int list = internList(subject, kind, chain);
        int size = getSize(list);
        if (Integer.bitCount(size) <= 1) {
            int elements = cells.allocateInts(Math.max(1, 2 * size));
            for (int index = 0; index < size; index++) {
                cells.setInt(elements + index, getOperation(list, index));
            }
            cells.setInt(list + ELEMENTS, elements);
        }
        cells.setInt(cells.getInt(list + ELEMENTS) + size, operation);
        cells.setInt(list + SIZE, size + 1);
        return list;
    }

    /** Returns the list of some chain, or NONE. {@code subject} may be NONE. */
    int getFirstList(int subject, ListKind kind) {
        return subject == Subjects.NONE ? NONE : subjects.getFirstList(subject, kind);
    }

    /** Returns the list of the next chain, or NONE. */
    int getNextList(int list) {
        return cells.getInt(list + NEXT_LIST);
    }

    int getSize(int list) {
        return cells.getInt(list + SIZE);
    }

    int getOperation(int list, int index) {
        steps.addSteps(1);
        return cells.getInt(cells.getInt(list + ELEMENTS) + index);
    }

    /** Returns the length of the prefix of {@code list} for which {@code condition} holds. It must fail for all the rest. */
    int countPrefix(int list, IntPredicate condition) {
        int high = getSize(list) - 1;
        if (condition.test(getOperation(list, high))) {
            return high + 1;
        }
        int low = 0;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(getOperation(list, middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int internList(int subject, ListKind kind, int chain) {
        int first = getFirstList(subject, kind);
        int link = NONE;
        for (int list = first, bits = chain; list != NONE; list = cells.getInt(link) - 1, bits >>>= 1) {
            steps.addSteps(1);
            if (cells.getInt(list + CHAIN) == chain) {
                return list;
            }
            link = list + CHILDREN + (bits & 1);
        }
        if (cells.getSize() == WORD_COUNT) {
            cells.allocateInts(1);
        }
        int list = cells.allocateInts(HEADER_LENGTH);
        cells.setInt(list + CHAIN, chain);
        cells.setInt(list + NEXT_LIST, first == NONE ? NONE : getNextList(first));
        if (first == NONE) {
            subjects.setFirstList(subject, kind, list);
        } else {
            cells.setInt(first + NEXT_LIST, list);
            cells.setInt(link, list + 1);
        }
        return list;
    }
}
