package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.collection.PersistentIntArray;

/** Builds a {@link Resolution} from another. Must not be used after {@link #buildResolution}. */
final class ResolutionEditor {
    private final RegisterGraph graph;
    private final Operations operations;
    private final Resolution base;
    private final PersistentBitSet events;
    private final PersistentIntArray.Editor decisions;
    private final PersistentIntArray.Editor validBits;
    private final PersistentIntArray.Editor winners;
    private final PersistentIntArray.Editor entryWinners;
    private boolean hasNewDecisions;

    ResolutionEditor(Resolution base, PersistentBitSet events) {
        this.base = base;
        this.events = events;
        graph = base.graph;
        operations = graph.operations;
        decisions = base.decisions.edit();
        validBits = base.validBits.edit();
        winners = base.winners.edit();
        entryWinners = base.getLevels().winners.edit();
    }

    int getDecision(int operation) {
        return decisions.get(operation);
    }

    int getValidBits(int wordIndex) {
        return validBits.get(wordIndex);
    }

    boolean includesOperation(int operation) {
        return events.contains(operations.getEvent(operation));
    }

    void setDecision(int operation, int decision) {
        if (decisions.get(operation) == decision) {
            return;
        }
        graph.steps.addSteps(2);
        hasNewDecisions = true;
        decisions.set(operation, decision);
        int bitIndex = operations.getBitIndex(operation);
        int word = validBits.get(bitIndex / Integer.SIZE);
        boolean canBeRival = Rank.getStatus(decision).canBeRival();
        validBits.set(bitIndex / Integer.SIZE, canBeRival ? word | 1 << bitIndex : word & ~(1 << bitIndex));
    }

    /** Must be called at most once for each register. {@code winner} may be NONE. */
    void setWinner(int register, int winner) {
        int oldWinner = base.getWinner(register);
        if (winner == oldWinner) {
            return;
        }
        if (operations.getKind(Math.max(winner, oldWinner)).writesEntry()) {
            entryWinners.set(register / RegisterField.COUNT, winner);
        } else {
            winners.set(register, winner);
        }
    }

    /**
     * Sets the winner of {@code register} from the decisions, which must be complete.
     *
     * @param changedWrites the writes that may be valid in only one of this resolution and its base
     */
    void selectWinner(int register, IntList changedWrites) {
        RegisterField field = RegisterField.ALL.get(register % RegisterField.COUNT);
        int oldWinner = base.getWinner(register);
        int winner =
                oldWinner == NONE ? findBestHead(changedWrites, field) : deriveWinner(oldWinner, changedWrites, field);
        if (winner == NONE && oldWinner != NONE) {
            IntList lastWrites = new IntArrayList();
            for (ListKind kind : field.lists) {
                for (int list = graph.lists.getFirstList(register / RegisterField.COUNT, kind);
                        list != NONE;
                        list = graph.lists.getNextList(list)) {
                    lastWrites.add(findLastValidWrite(list, field));
                }
            }
            winner = findBestHead(lastWrites, field);
        }
        setWinner(register, winner);
    }

    Resolution buildResolution() {
        return new Resolution(
                graph,
                events,
                hasNewDecisions ? decisions.build() : base.decisions,
                hasNewDecisions ? validBits.build() : base.validBits,
                winners.build(),
                base.getLevels().replaceWinners(entryWinners.build()));
    }

    /** Returns the new winner if the register's other writes, which can be on thousands of forks, cannot matter. Otherwise NONE. */
    private int deriveWinner(int oldWinner, IntList changedWrites, RegisterField field) {
        if (!isValidWrite(oldWinner)) {
            return NONE;
        }
        boolean hasOneValue = field == RegisterField.PROFILE || operations.getKind(oldWinner) == OperationKind.SETTING;
        if (!hasOneValue
                && changedWrites.intStream().anyMatch(write -> base.events.contains(operations.getEvent(write)))) {
            return NONE;
        }
        int head = findBestHead(changedWrites, field);
        if (head != NONE && selectHead(head, oldWinner, field) == head) {
            return head;
        }
        return changedWrites.intStream().anyMatch(write -> isValidWrite(write) && graph.isAncestor(oldWinner, write))
                ? NONE
                : oldWinner;
    }

    /** Returns the winner among the valid elements of {@code writes}, or NONE. */
    private int findBestHead(IntList writes, RegisterField field) {
        if (writes.size() == 1) {
            return isValidWrite(writes.getInt(0)) ? writes.getInt(0) : NONE;
        }
        graph.steps.addSteps(4 + 2 * writes.size());
        int[] ascending = writes.toIntArray();
        Arrays.sort(ascending);
        IntList heads = new IntArrayList();
        IntSet chains = new IntOpenHashSet(2);
        // The newest write follows most others, so few remain for the union of their vectors.
        for (int write : IntArrays.reverse(ascending)) {
            if (isValidWrite(write)
                    && (heads.isEmpty() || !graph.isAncestor(write, heads.getInt(0)))
                    && chains.add(graph.ancestry.getChain(operations.getEvent(write)))) {
                heads.add(write);
            }
        }
        graph.ancestry.retainMaximalItems(heads, operations::getEvent);
        int best = NONE;
        for (int index = 0; index < heads.size(); index++) {
            best = index == 0 ? heads.getInt(0) : selectHead(best, heads.getInt(index), field);
        }
        return best;
    }

    private boolean isValidWrite(int write) {
        return write != NONE && includesOperation(write) && Rank.getStatus(getDecision(write)) == OperationStatus.VALID;
    }

    private int selectHead(int left, int right, RegisterField field) {
        int order = Long.compare(operations.getWrittenValue(left, field), operations.getWrittenValue(right, field));
        return (order != 0 ? order < 0 : graph.compareOrder(left, right) > 0) ? left : right;
    }

    private int findLastValidWrite(int list, RegisterField field) {
        int index = graph.lists.countPrefix(list, this::includesOperation) - 1;
        while (index >= 0) {
            int write = graph.lists.getOperation(list, index);
            int bitIndex = operations.getBitIndex(write);
            int bitCount = bitIndex % Integer.SIZE + 1;
            int invalidCount =
                    Integer.numberOfLeadingZeros(getValidBits(bitIndex / Integer.SIZE) << (Integer.SIZE - bitCount));
            if (invalidCount == 0
                    && isValidWrite(write)
                    && operations.getKind(write).writesField(field)) {
                return write;
            }
            index -= Math.clamp(invalidCount, 1, bitCount);
        }
        return NONE;
    }
}
