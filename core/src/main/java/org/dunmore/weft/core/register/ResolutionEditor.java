package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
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
        decisions.set(operation, decision);
        int bitIndex = operations.getBitIndex(operation);
        int word = validBits.get(bitIndex / Integer.SIZE);
        boolean isValid = Rank.getStatus(decision) == OperationStatus.VALID;
        validBits.set(bitIndex / Integer.SIZE, isValid ? word | 1 << bitIndex : word & ~(1 << bitIndex));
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

    /** Sets the winner of {@code register} from the decisions, which must be complete. */
    void selectWinner(int register) {
        RegisterField field = RegisterField.ALL.get(register % RegisterField.COUNT);
        Int2IntMap lastWritesByChain = new Int2IntOpenHashMap();
        graph.steps.addSteps(16);
        for (ListKind kind : field.lists) {
            for (int list = graph.lists.getFirstList(register / RegisterField.COUNT, kind);
                    list != NONE;
                    list = graph.lists.getNextList(list)) {
                int write = findLastValidWrite(list, field);
                if (write != NONE) {
                    graph.steps.addSteps(4);
                    lastWritesByChain.mergeInt(graph.ancestry.getChain(operations.getEvent(write)), write, Math::max);
                }
            }
        }
        IntList heads = new IntArrayList(lastWritesByChain.values());
        graph.ancestry.retainMaximalItems(heads, operations::getEvent);
        setWinner(
                register,
                heads.intStream()
                        .reduce((left, right) -> selectHead(left, right, field))
                        .orElse(NONE));
    }

    Resolution buildResolution() {
        return new Resolution(
                graph,
                events,
                decisions.build(),
                validBits.build(),
                winners.build(),
                base.getLevels().replaceWinners(entryWinners.build()));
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
            if (invalidCount == 0 && operations.getKind(write).writesField(field)) {
                return write;
            }
            index -= Math.clamp(invalidCount, 1, bitCount);
        }
        return NONE;
    }
}
