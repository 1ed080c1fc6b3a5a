package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Skips the canceled writes of lineages, with shortcuts, because a heal can cancel thousands in a row. */
final class Lineages {
    private final RegisterGraph graph;
    private final Decisions decisions;

    /** From a canceled write to a later element of its lineage, such that all between them are canceled. */
    private final Long2IntOpenHashMap shortcuts = new Long2IntOpenHashMap(0);

    private final LongArrayList path = new LongArrayList(0);

    /** A write that {@code decisions} reports as canceled in one call must be so in all later ones. */
    Lineages(RegisterGraph graph, Decisions decisions) {
        this.graph = graph;
        this.decisions = decisions;
    }

    /** Returns the first write that is not canceled in the lineage that starts with {@code firstWrite}, or NONE. */
    int skipCanceledWrites(int firstWrite, RegisterField field, boolean acceptsOverridden) {
        int write = firstWrite;
        while (write != NONE) {
            OperationStatus status = decisions.getStatus(write);
            if (status != OperationStatus.CANCELED && (status != OperationStatus.OVERRIDDEN || acceptsOverridden)) {
                break;
            }
            graph.steps.addSteps(4);
            long key = 2 * ((long) write * RegisterField.COUNT + field.number) + (acceptsOverridden ? 1 : 0);
            path.add(key);
            write = shortcuts.containsKey(key) ? shortcuts.get(key) : getPreviousWrite(write, field);
        }
        while (!path.isEmpty()) {
            shortcuts.put(path.popLong(), write);
        }
        return write;
    }

    int getPreviousWrite(int write, RegisterField field) {
        return graph.operations.getCitedWrite(write, field.getRegister(graph.operations.getSubject(write)));
    }
}
