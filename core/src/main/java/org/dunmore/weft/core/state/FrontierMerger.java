package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the maximal elements of a union of frontiers.
 *
 * <p>The <em>past</em> of a frontier is the set of the proper causal ancestors of its elements. The past of a merge is
 * the union of the pasts of its inputs, and its elements are the inputs' elements outside that union.
 */
final class FrontierMerger {
    private static final int MAX_CACHED_FRONTIERS = 2048;
    private static final int MAX_CACHED_WIDE_FRONTIERS = 8;

    private final AuthGraph graph;
    private final FrontierTable table;
    private final WorkCounter work;
    private final FrontierCache<Ancestry> ancestries;
    private final FrontierCache<int[]> wideElements;
    private final BiFunction<Ancestry, IntList, Ancestry> ancestryDeriver = this::deriveAncestry;

    /** A bit for each event index. All zero between merges. */
    private long[] candidateWords = new long[0];

    /** A frontier's past, and its elements unless it is wide. */
    private record Ancestry(PersistentBitSet past, int @Nullable [] listedElements) {}

    FrontierMerger(AuthGraph graph, FrontierTable table, WorkCounter work) {
        this.graph = graph;
        this.table = table;
        this.work = work;
        int[] noElements = {};
        Ancestry emptyAncestry = new Ancestry(PersistentBitSet.EMPTY, noElements);
        ancestries = new FrontierCache<>(graph, table, MAX_CACHED_FRONTIERS, () -> graph.size() / 7, emptyAncestry);
        wideElements = new FrontierCache<>(
                graph, table, MAX_CACHED_WIDE_FRONTIERS, () -> Integer.BYTES * graph.size(), noElements);
    }

    int mergeFrontiers(int[] frontiers, int count) {
        int distinctCount = removeDuplicates(frontiers, count);
        if (distinctCount <= 1) {
            return distinctCount == 0 ? StateGraph.EMPTY_FRONTIER : frontiers[0];
        }
        boolean isLegacy = true;
        for (int i = 0; i < distinctCount && isLegacy; i++) {
            isLegacy = table.isLegacy(frontiers[i]);
        }
        // An old input is usually inside the past of the newest one, and its own past is then not needed.
        int newest = findNewestFrontier(frontiers, distinctCount);
        Ancestry ancestry = getAncestry(newest);
        int[] newestElements = getElements(newest, ancestry);
        int cursor = 0;
        while (frontiers[cursor] == newest
                || isCovered(getElements(frontiers[cursor]), newestElements, ancestry.past)) {
            if (++cursor == distinctCount) {
                return isLegacy ? newest : upgradeFrontier(newest);
            }
        }
        return createMerge(IntArrayList.wrap(frontiers, distinctCount), isLegacy);
    }

    /** Returns the frontier with the elements of {@code frontier} that is not legacy, or the empty frontier. */
    int upgradeFrontier(int frontier) {
        return table.isLegacy(frontier) && frontier != StateGraph.EMPTY_FRONTIER
                ? createMerge(IntArrayList.of(frontier), false)
                : frontier;
    }

    PersistentBitSet getPast(int frontier) {
        return getAncestry(frontier).past;
    }

    private int createMerge(IntArrayList inputs, boolean isLegacy) {
        PersistentBitSet.Editor past = PersistentBitSet.EMPTY.edit();
        IntArrayList uncachedInputs = new IntArrayList();
        int[][] inputElements = new int[inputs.size()][];
        for (int i = 0; i < inputs.size(); i++) {
            Ancestry input = ancestries.get(inputs.getInt(i));
            inputElements[i] = getElements(inputs.getInt(i), input);
            if (input == null) {
                uncachedInputs.add(inputs.getInt(i));
            } else {
                past.addAll(input.past);
                work.addOperations(1, 50);
            }
        }
        uncachedInputs.forEach(input -> addPast(past, input));
        PersistentBitSet mergedPast = past.build();
        int[] elements = findMaximalElements(inputElements, mergedPast);
        int merged = table.internFrontier(elements, inputs, isLegacy);
        boolean isWide = elements.length > FrontierTable.MAX_LISTED_ELEMENTS;
        ancestries.put(merged, new Ancestry(mergedPast, isWide ? null : elements));
        if (isWide) {
            wideElements.put(merged, elements);
        }
        return merged;
    }

    /** Returns the elements of {@code frontier}, descending. The caller must not modify them. */
    int[] getElements(int frontier) {
        return getElements(frontier, ancestries.get(frontier));
    }

    private int[] getElements(int frontier, @Nullable Ancestry cached) {
        if (cached != null && cached.listedElements != null) {
            return cached.listedElements;
        }
        if (!table.isWide(frontier)) {
            return table.getListedElements(frontier);
        }
        int[] elements = wideElements.get(frontier);
        if (elements == null) {
            PersistentBitSet past = getAncestry(frontier).past;
            BitSet candidates = new BitSet();
            visitInputElements(frontier, new IntOpenHashSet(), candidates::set);
            elements = findMaximalElements(
                    new int[][] {IntArrays.reverse(candidates.stream().toArray())}, past);
            wideElements.put(frontier, elements);
        }
        return elements;
    }

    /** Returns whether the event {@code index} is an element of {@code frontier} or an ancestor of one. */
    boolean includesEvent(int frontier, int index) {
        return frontier != StateGraph.EMPTY_FRONTIER
                && isCovered(new int[] {index}, getElements(frontier), getAncestry(frontier).past);
    }

    void evictFrontiers(IntPredicate isRemovedFrontier) {
        ancestries.removeIf(isRemovedFrontier);
        wideElements.removeIf(isRemovedFrontier);
    }

    private int findNewestFrontier(int[] frontiers, int count) {
        long maximum = 0;
        for (int i = 0; i < count; i++) {
            maximum = Math.max(maximum, (long) table.getNewestElement(frontiers[i]) << Integer.SIZE | frontiers[i]);
        }
        return (int) maximum;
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
    private boolean isCovered(int[] candidates, int[] elements, PersistentBitSet past) {
        work.addOperations(candidates.length + elements.length + 30L, 2);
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

    /** Returns, descending, the elements of the descending arrays {@code inputs} that are not in {@code past}. */
    private int[] findMaximalElements(int[][] inputs, PersistentBitSet past) {
        candidateWords = LongArrays.grow(candidateWords, graph.size() / Long.SIZE + 1);
        long[] words = candidateWords;
        int lowestWord = Integer.MAX_VALUE;
        int highestWord = 0;
        for (int[] input : inputs) {
            highestWord = Math.max(highestWord, input[0] >>> 6);
            lowestWord = Math.min(lowestWord, input[input.length - 1] >>> 6);
            for (int index : input) {
                words[index >>> 6] |= 1L << index;
            }
            work.addOperations(input.length, 3);
        }
        work.addOperations(highestWord - lowestWord + 300L, 1);
        IntArrayList elements = new IntArrayList(inputs[0].length + inputs.length);
        for (int word = highestWord; word >= lowestWord; word--) {
            long bits = words[word] == 0 ? 0 : words[word] & ~past.getWord(word);
            for (; bits != 0; bits ^= Long.highestOneBit(bits)) {
                elements.add(word * Long.SIZE + Long.SIZE - 1 - Long.numberOfLeadingZeros(bits));
            }
            words[word] = 0;
        }
        return elements.toIntArray();
    }

    private Ancestry getAncestry(int frontier) {
        return ancestries.getOrRebuild(frontier, ancestryDeriver);
    }

    private Ancestry deriveAncestry(Ancestry base, IntList path) {
        int frontier = path.getInt(0);
        PersistentBitSet.Editor past = base.past.edit();
        addPast(past, frontier);
        return new Ancestry(past.build(), table.isWide(frontier) ? null : table.getListedElements(frontier));
    }

    /** Adds the past of {@code frontier} to {@code past}, which holds the ancestors of each of its events. */
    void addPast(PersistentBitSet.Editor past, int frontier) {
        work.addOperations(1, 200);
        // The search stops at cached pasts and at known ancestors. Its stack holds frontiers that are in the past.
        IntArrayList stack = new IntArrayList();
        IntOpenHashSet visitedInputs = new IntOpenHashSet(0);
        visitInputElements(frontier, new IntOpenHashSet(0), index -> {
            if (!past.contains(index)) {
                stack.add(graph.getFrontierBefore(index));
            }
        });
        IntConsumer addAncestor = index -> {
            if (past.add(index)) {
                stack.add(graph.getFrontierBefore(index));
            }
        };
        while (!stack.isEmpty()) {
            int ancestor = stack.popInt();
            Ancestry cached = ancestries.get(ancestor);
            if (cached == null) {
                visitInputElements(ancestor, visitedInputs, addAncestor);
            } else if (visitedInputs.add(ancestor)) {
                past.addAll(cached.past);
                work.addOperations(1, 50);
                visitElements(getElements(ancestor, cached), past::add);
            }
        }
    }

    /**
     * Visits the elements of {@code frontier}. For a wide frontier this may also visit ancestors of its elements, and
     * skips the frontiers in {@code visitedInputs}.
     */
    void visitInputElements(int frontier, IntOpenHashSet visitedInputs, IntConsumer visitor) {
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
