package org.dunmore.weft.core.register;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * The ancestry among a room's state events, which are numbered in topological order.
 *
 * <p>The events are partitioned into <em>chains</em>, in which each event follows the one before. An event's <em>vector</em>
 * holds its last ancestor in every other chain. Vectors are tries that share nodes, so an event that only extends its chain
 * adds none.
 */
final class EventAncestry {
    // The offsets of an event's fields.
    private static final int CHAIN = 0;
    private static final int DEPTH = 1;
    private static final int VECTOR = 2;
    private static final int RECORD_LENGTH = 3;

    /** A node has this many entries, each an event number plus 1, and then as many children. */
    private static final int WIDTH = 4;

    private static final int EMPTY_NODE = 0;
    private static final int MAX_REUSED_CHAINS = 256;

    private final IndexArray records;
    private final IndexArray chainEnds;
    private final IndexArray nodes;
    private final StepCounter steps;

    /** The nodes from here on belong to the vector under construction, and may be modified. */
    private int firstMutableNode;

    EventAncestry(Supplier<IndexArray> arrayFactory, StepCounter steps) {
        this.steps = steps;
        records = arrayFactory.get();
        chainEnds = arrayFactory.get();
        nodes = arrayFactory.get();
    }

    /** Appends an event whose frontier is {@code parents}, and returns its number. */
    int addEvent(int[] parents) {
        if (nodes.getSize() == 0) {
            nodes.allocateInts(2 * WIDTH);
        }
        firstMutableNode = nodes.getSize();
        int vector = EMPTY_NODE;
        int depth = 0;
        for (int parent : parents) {
            vector = mergeNodes(vector, getField(parent, VECTOR));
            depth = Math.max(depth, getDepth(parent));
        }
        int chain = selectChain(parents, vector);
        for (int parent : parents) {
            if (getChain(parent) != chain) {
                vector = setEntry(vector, getChain(parent), parent);
            }
        }
        int offset = records.allocateInts(RECORD_LENGTH);
        records.setInt(offset + CHAIN, chain);
        records.setInt(offset + DEPTH, depth + 1);
        records.setInt(offset + VECTOR, vector);
        chainEnds.setInt(chain, offset / RECORD_LENGTH);
        return offset / RECORD_LENGTH;
    }

    int getChainCount() {
        return chainEnds.getSize();
    }

    int getChain(int event) {
        return getField(event, CHAIN);
    }

    int getDepth(int event) {
        return getField(event, DEPTH);
    }

    /** Returns whether {@code ancestor} is a proper ancestor of {@code event}. */
    boolean isAncestor(int ancestor, int event) {
        if (ancestor >= event) {
            return false;
        }
        int chain = getChain(ancestor);
        return chain == getChain(event) || getEntry(getField(event, VECTOR), chain) >= ancestor;
    }

    /** Removes each of {@code items} whose event is an ancestor of another's. They must be in different chains. */
    void retainMaximalItems(IntList items, IntUnaryOperator eventOfItem) {
        if (items.size() < 2) {
            return;
        }
        firstMutableNode = nodes.getSize();
        int union = items.intStream()
                .map(item -> getField(eventOfItem.applyAsInt(item), VECTOR))
                .reduce(EMPTY_NODE, this::mergeNodes);
        items.removeIf((int item) -> {
            int event = eventOfItem.applyAsInt(item);
            return getEntry(union, getChain(event)) >= event;
        });
        nodes.truncate(firstMutableNode);
    }

    /** Prefers low numbers, so that the chains in use stay as few as the events that are concurrent. */
    private int selectChain(int[] parents, int vector) {
        int chainCount = chainEnds.getSize();
        int selected = chainCount;
        for (int parent : parents) {
            if (chainEnds.getInt(getChain(parent)) == parent) {
                selected = Math.min(selected, getChain(parent));
            }
        }
        for (int chain = 0; selected == chainCount && chain < Math.min(chainCount, MAX_REUSED_CHAINS); chain++) {
            steps.addSteps(1);
            if (getEntry(vector, chain) == chainEnds.getInt(chain)) {
                selected = chain;
            }
        }
        return selected < chainCount ? selected : chainEnds.allocateInts(1);
    }

    /** Returns the event that {@code root} holds for {@code chain}, or -1. */
    private int getEntry(int root, int chain) {
        int node = root;
        int key = chain;
        for (; key >= WIDTH; key = key / WIDTH - 1) {
            node = nodes.getInt(node + WIDTH + key % WIDTH);
        }
        return nodes.getInt(node + key) - 1;
    }

    private int setEntry(int node, int key, int event) {
        if (key < WIDTH) {
            return setCell(node, key, event + 1);
        }
        int cell = WIDTH + key % WIDTH;
        return setCell(node, cell, setEntry(nodes.getInt(node + cell), key / WIDTH - 1, event));
    }

    private int mergeNodes(int left, int right) {
        if (left == right || left == EMPTY_NODE || right == EMPTY_NODE) {
            return left == EMPTY_NODE ? right : left;
        }
        steps.addSteps(WIDTH);
        int[] cells = new int[2 * WIDTH];
        boolean equalsRight = true;
        for (int cell = 0; cell < cells.length; cell++) {
            int leftValue = nodes.getInt(left + cell);
            int rightValue = nodes.getInt(right + cell);
            cells[cell] = cell < WIDTH ? Math.max(leftValue, rightValue) : mergeNodes(leftValue, rightValue);
            equalsRight &= cells[cell] == rightValue;
        }
        if (equalsRight) {
            return right;
        }
        int merged = left;
        for (int cell = 0; cell < cells.length; cell++) {
            merged = setCell(merged, cell, cells[cell]);
        }
        return merged;
    }

    /** Returns {@code node}, or a copy if it is shared, with {@code value} in {@code cell}. */
    private int setCell(int node, int cell, int value) {
        if (nodes.getInt(node + cell) == value) {
            return node;
        }
        int target = node;
        if (node < firstMutableNode) {
            steps.addSteps(4 * WIDTH);
            target = nodes.allocateInts(2 * WIDTH);
            for (int i = 0; i < 2 * WIDTH; i++) {
                nodes.setInt(target + i, nodes.getInt(node + i));
            }
        }
        nodes.setInt(target + cell, value);
        return target;
    }

    private int getField(int event, int field) {
        return records.getInt(event * RECORD_LENGTH + field);
    }
}
