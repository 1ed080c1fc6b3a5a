package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.collection.PersistentBitSet;

/**
 * Finds the maximal elements of a union of frontiers.
 *
 * <p>The <em>past</em> of a frontier is the set of the proper causal ancestors of its elements. The past of a merge is
 * the union of the pasts of its inputs, and its elements are the inputs' elements outside that union.
 */
final class FrontierMerger {
    private static final int MAX_CACHED_PASTS = 2048;
    private static final int MAX_CACHED_WIDE_FRONTIERS = 8;

    private final AuthGraph graph;
    private final FrontierTable table;
    private final WorkCounter work;
    private final FrontierCache<PersistentBitSet> pasts;
    private final FrontierCache<int[]> wideElements;

    FrontierMerger(AuthGraph graph, FrontierTable table, WorkCounter work) {
        this.graph = graph;
        this.table = table;
        this.work = work;
        pasts = new FrontierCache<>(graph, MAX_CACHED_PASTS);
        wideElements = new FrontierCache<>(graph, MAX_CACHED_WIDE_FRONTIERS);
    }

    int mergeFrontiers(int[] frontiers, int count) {
        int distinctCount = removeDuplicates(frontiers, count);
        if (distinctCount <= 1) {
            return distinctCount == 0 ? StateGraph.EMPTY_FRONTIER : frontiers[0];
        }
        // Newest first: an old input is then found inside the past of the others, and its own past is not needed.
        long[] sortKeys = new long[distinctCount];
        for (int i = 0; i < distinctCount; i++) {
            sortKeys[i] = (long) table.getNewestElement(frontiers[i]) << Integer.SIZE | frontiers[i];
        }
        Arrays.sort(sortKeys);
        int newest = (int) sortKeys[distinctCount - 1];
        PersistentBitSet past = getPast(newest);
        IntArrayList inputs = IntArrayList.of(newest);
        int[] elements = getElements(newest);
        for (int i = distinctCount - 2; i >= 0; i--) {
            int input = (int) sortKeys[i];
            int[] inputElements = getElements(input);
            work.addOperations(inputElements.length + elements.length + 10L, 5);
            if (!isCovered(inputElements, elements, past)) {
                past = addPast(past, input);
                elements = mergeElements(elements, inputElements, past);
                inputs.add(input);
            }
        }
        if (inputs.size() == 1) {
            return newest;
        }
        int merged = table.intern(elements, inputs);
        pasts.put(merged, past);
        if (elements.length > FrontierTable.MAX_LISTED_ELEMENTS) {
            wideElements.put(merged, elements);
        }
        return merged;
    }

    /** Returns the elements of a non-empty frontier, descending. The caller must not modify them. */
    int[] getElements(int frontier) {
        if (!table.isWide(frontier)) {
            return table.getListedElements(frontier);
        }
        int[] elements = wideElements.get(frontier);
        if (elements == null) {
            PersistentBitSet past = getPast(frontier);
            BitSet candidates = new BitSet();
            visitInputElements(frontier, new IntOpenHashSet(), candidates::set);
            elements = IntArrays.reverse(
                    candidates.stream().filter(index -> !past.contains(index)).toArray());
            wideElements.put(frontier, elements);
        }
        return elements;
    }

    /** Returns whether the event {@code index} is an element of {@code frontier} or an ancestor of one. */
    boolean includesEvent(int frontier, int index) {
        return frontier != StateGraph.EMPTY_FRONTIER
                && isCovered(new int[] {index}, getElements(frontier), getPast(frontier));
    }

    void evictFrontiers(IntPredicate isRemovedFrontier) {
        pasts.removeIf(isRemovedFrontier);
        wideElements.removeIf(isRemovedFrontier);
    }

    /** Moves the distinct non-empty frontiers to the start of {@code frontiers} and returns their number. */
    private static int removeDuplicates(int[] frontiers, int count) {
        int distinctCount = 0;
        for (int i = 0; i < count; i++) {
            int frontier = frontiers[i];
            int match = 0;
            while (match < distinctCount && frontiers[match] != frontier) {
                match++;
            }
            if (match == distinctCount && frontier != StateGraph.EMPTY_FRONTIER) {
                frontiers[i] = frontiers[distinctCount];
                frontiers[distinctCount++] = frontier;
            }
        }
        return distinctCount;
    }

    /** Returns whether every candidate is in {@code elements} or in {@code past}. Both arrays are descending. */
    private static boolean isCovered(int[] candidates, int[] elements, PersistentBitSet past) {
        int cursor = 0;
        for (int candidate : candidates) {
            while (cursor < elements.length - 1 && elements[cursor] > candidate) {
                cursor++;
            }
            if (elements[cursor] != candidate && !past.contains(candidate)) {
                return false;
            }
        }
        return true;
    }

    private static int[] mergeElements(int[] left, int[] right, PersistentBitSet past) {
        int[] merged = new int[left.length + right.length];
        int count = 0;
        int leftCursor = 0;
        int rightCursor = 0;
        while (leftCursor < left.length || rightCursor < right.length) {
            int leftElement = leftCursor < left.length ? left[leftCursor] : -1;
            int rightElement = rightCursor < right.length ? right[rightCursor] : -1;
            int element = Math.max(leftElement, rightElement);
            leftCursor += leftElement == element ? 1 : 0;
            rightCursor += rightElement == element ? 1 : 0;
            if (leftElement == rightElement || !past.contains(element)) {
                merged[count++] = element;
            }
        }
        return Arrays.copyOf(merged, count);
    }

    private PersistentBitSet getPast(int frontier) {
        PersistentBitSet past = pasts.get(frontier);
        if (past == null) {
            past = addPast(PersistentBitSet.EMPTY, frontier);
            pasts.put(frontier, past);
        }
        return past;
    }

    /** Returns the union of {@code knownPast} and the past of {@code frontier}. */
    private PersistentBitSet addPast(PersistentBitSet knownPast, int frontier) {
        PersistentBitSet.Editor past = knownPast.edit();
        work.addOperations(1, 200);
        PersistentBitSet cachedPast = pasts.get(frontier);
        if (cachedPast != null) {
            past.addAll(cachedPast);
            return past.build();
        }
        // The search stops at cached pasts and at known ancestors. Its stack holds frontiers that are in the past.
        IntArrayList stack = new IntArrayList();
        IntOpenHashSet visitedInputs = new IntOpenHashSet(0);
        visitInputElements(frontier, new IntOpenHashSet(0), index -> {
            if (!past.contains(index)) {
                stack.add(graph.getEvent(index).frontierBefore);
            }
        });
        IntConsumer addAncestor = index -> {
            if (past.add(index)) {
                stack.add(graph.getEvent(index).frontierBefore);
            }
        };
        while (!stack.isEmpty()) {
            int ancestor = stack.popInt();
            PersistentBitSet ancestorPast = pasts.get(ancestor);
            if (ancestorPast != null) {
                past.addAll(ancestorPast);
                work.addOperations(1, 100);
                visitInputElements(ancestor, visitedInputs, past::add);
            } else if (ancestor != StateGraph.EMPTY_FRONTIER) {
                visitInputElements(ancestor, visitedInputs, addAncestor);
            }
        }
        return past.build();
    }

    /**
     * Visits the elements of {@code frontier}. For a wide frontier this may also visit ancestors of its elements, and
     * skips the frontiers in {@code visitedInputs}.
     */
    private void visitInputElements(int frontier, IntOpenHashSet visitedInputs, IntConsumer visitor) {
        if (!table.isWide(frontier)) {
            visitElements(table.getListedElements(frontier), visitor);
            return;
        }
        IntArrayList stack = IntArrayList.of(frontier);
        while (!stack.isEmpty()) {
            int input = stack.popInt();
            if (visitedInputs.add(input)) {
                int[] elements = table.isWide(input) ? wideElements.get(input) : table.getListedElements(input);
                if (elements == null) {
                    stack.addAll(table.getInputs(input));
                } else {
                    visitElements(elements, visitor);
                }
            }
        }
    }

    private void visitElements(int[] elements, IntConsumer visitor) {
        work.addOperations(elements.length + 5L, 8);
        for (int i = elements.length - 1; i >= 0; i--) {
            visitor.accept(elements[i]);
        }
    }
}
