package org.dunmore.weft.core.codec;

import java.util.Arrays;

/**
 * For each context of up to {@link #MAX_ORDER} bytes that has occurred twice, the weights of the bytes that followed it.
 * Contexts and entries are indexes into one array, and a full tree starts again.
 *
 * <p>A context has four cells: its suffix, its entry count, and its only entry or else its first entry's index and its
 * total weight. An entry has two: weight and symbol, and the longer context that the symbol leads to. Until that exists,
 * the cell has the negated offset of the text that followed once, or 0.
 */
final class ContextTree {
    static final int MAX_ORDER = 5;
    static final int SYMBOL_COUNT = 256;
    static final int ENTRY_CELLS = 2;

    /** 8 MiB. Twice as many save another 5% of a long gap (journal/text-model.md). */
    private static final int MAX_CELLS = 2 << 20;

    private static final int MAX_TEXT_BYTES = 2 << 20;
    private static final int INITIAL_CAPACITY = 1 << 15;
    private static final int MAX_CELLS_PER_SYMBOL = 4096;
    private static final int CONTEXT_CELLS = 4;
    private static final int ROOT = CONTEXT_CELLS;
    private static final int COUNT = 1;
    private static final int ENTRIES = 2;
    private static final int TOTAL = 3;

    private static final int OCCURRENCE_WEIGHT = 16;
    private static final int SUFFIX_WEIGHT = 4;
    private static final int MAX_RARE_WEIGHT = 127;
    private static final int MIN_NEW_WEIGHT = 12;
    private static final int MAX_INHERITED_WEIGHT = 24;
    private static final int MAX_SOLE_WEIGHT = 1000;
    private static final int MAX_WEIGHT = 8000;

    /** The first unused array of 2 to the power of the index entries. Its first cell names the next. */
    private final int[] freeArrays = new int[9];

    private int[] cells = new int[INITIAL_CAPACITY];
    private int cellCount;
    private byte[] text = new byte[INITIAL_CAPACITY];
    private int textLength;
    private int longestContext;
    private int longestOrder;

    ContextTree() {
        clearTree();
    }

    int getLongestContext() {
        return longestContext;
    }

    int getLongestOrder() {
        return longestOrder;
    }

    int getLastSymbol() {
        return text[textLength - 1] & 0xFF;
    }

    /** The suffix of the root is a context without entries. */
    int getSuffix(int context) {
        return cells[context];
    }

    int getEntryCount(int context) {
        return cells[context + COUNT];
    }

    int getFirstEntry(int context) {
        return getEntryCount(context) == 1 ? context + ENTRIES : cells[context + ENTRIES];
    }

    int getTotalWeight(int context) {
        return getEntryCount(context) == 1 ? getWeight(context + ENTRIES) : cells[context + TOTAL];
    }

    int getSymbol(int entry) {
        return cells[entry] & 0xFF;
    }

    int getWeight(int entry) {
        return cells[entry] >>> Byte.SIZE;
    }

    /** Appends the symbol of {@code entry}. {@code context} is the longest that has it, among {@code totalWeight}. */
    void appendSymbol(int context, int entry, int totalWeight) {
        int symbol = getSymbol(entry);
        text[textLength++] = (byte) symbol;
        for (; longestContext != context; longestContext = getSuffix(longestContext), longestOrder--) {
            addEntry(longestContext, inheritEntry(entry, totalWeight));
        }
        if (context != ROOT && getWeight(entry) <= MAX_RARE_WEIGHT) {
            addWeight(getSuffix(context), findEntry(getSuffix(context), symbol), SUFFIX_WEIGHT);
        }
        int movedEntry = addWeight(context, entry, OCCURRENCE_WEIGHT);
        if (cells[movedEntry + 1] == 0) {
            cells[movedEntry + 1] = -textLength;
        } else {
            longestContext = findOrAddChild(context, movedEntry, longestOrder);
            longestOrder = Math.min(MAX_ORDER, longestOrder + 1);
        }
        if (cellCount > cells.length - MAX_CELLS_PER_SYMBOL || textLength == text.length) {
            makeSpace();
        }
    }

    private void makeSpace() {
        if (cellCount > MAX_CELLS - MAX_CELLS_PER_SYMBOL || textLength == MAX_TEXT_BYTES) {
            clearTree();
        } else if (textLength == text.length) {
            text = Arrays.copyOf(text, 4 * text.length);
        } else {
            cells = Arrays.copyOf(cells, 4 * cells.length);
        }
    }

    private void clearTree() {
        Arrays.fill(freeArrays, 0);
        textLength = 1;
        cellCount = ROOT + CONTEXT_CELLS;
        cells[ROOT + COUNT] = SYMBOL_COUNT;
        cells[ROOT + ENTRIES] = cellCount;
        cells[ROOT + TOTAL] = SYMBOL_COUNT;
        for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
            cells[cellCount++] = packEntry(1, symbol);
            cells[cellCount++] = 0;
        }
        longestContext = ROOT;
        longestOrder = 0;
    }

    private static int packEntry(int weight, int symbol) {
        return (weight << Byte.SIZE) | symbol;
    }

    /** A symbol that is likely in a shorter context starts with a higher weight. */
    private int inheritEntry(int entry, int totalWeight) {
        return packEntry(
                MIN_NEW_WEIGHT + MAX_INHERITED_WEIGHT * getWeight(entry) / (totalWeight + OCCURRENCE_WEIGHT),
                getSymbol(entry));
    }

    /** Returns the new index of {@code entry}, which passes a lighter predecessor so that searches end early. */
    private int addWeight(int context, int entry, int weight) {
        if (getEntryCount(context) == 1) {
            cells[entry] += getWeight(entry) < MAX_SOLE_WEIGHT ? packEntry(weight, 0) : 0;
            return entry;
        }
        cells[entry] += packEntry(weight, 0);
        cells[context + TOTAL] += weight;
        if (getWeight(entry) > MAX_WEIGHT) {
            halveWeights(context);
        }
        int previous = entry - ENTRY_CELLS;
        if (entry == cells[context + ENTRIES] || cells[entry] < cells[previous]) {
            return entry;
        }
        for (int index = 0; index < ENTRY_CELLS; index++) {
            int cell = cells[entry + index];
            cells[entry + index] = cells[previous + index];
            cells[previous + index] = cell;
        }
        return previous;
    }

    private void halveWeights(int context) {
        cells[context + TOTAL] = 0;
        for (int index = 0; index < getEntryCount(context); index++) {
            int entry = getFirstEntry(context) + ENTRY_CELLS * index;
            cells[entry] = packEntry((getWeight(entry) + 1) / 2, getSymbol(entry));
            cells[context + TOTAL] += getWeight(entry);
        }
    }

    private void addEntry(int context, int packedEntry) {
        int count = getEntryCount(context);
        int totalWeight = getTotalWeight(context);
        if (Integer.bitCount(count) == 1) {
            cells[context + ENTRIES] = doubleArray(getFirstEntry(context), count);
        }
        int entry = cells[context + ENTRIES] + ENTRY_CELLS * count;
        cells[entry] = packedEntry;
        cells[entry + 1] = -textLength;
        cells[context + COUNT]++;
        cells[context + TOTAL] = totalWeight + getWeight(entry);
    }

    private int doubleArray(int oldArray, int entryCount) {
        int oldExponent = Integer.numberOfTrailingZeros(entryCount);
        int array = freeArrays[oldExponent + 1];
        if (array == 0) {
            array = cellCount;
            cellCount += 2 * ENTRY_CELLS * entryCount;
        } else {
            freeArrays[oldExponent + 1] = cells[array];
        }
        System.arraycopy(cells, oldArray, cells, array, ENTRY_CELLS * entryCount);
        if (entryCount > 1) {
            cells[oldArray] = freeArrays[oldExponent];
            freeArrays[oldExponent] = oldArray;
        }
        return array;
    }

    /** A context has every symbol of its longer contexts. */
    private int findEntry(int context, int symbol) {
        int entry = getFirstEntry(context);
        while (getSymbol(entry) != symbol) {
            entry += ENTRY_CELLS;
        }
        return entry;
    }

    private int findOrAddChild(int context, int entry, int order) {
        int successor = cells[entry + 1];
        if (successor > 0) {
            return successor;
        }
        int childSuffix = context == ROOT
                ? ROOT
                : findOrAddChild(getSuffix(context), findEntry(getSuffix(context), getSymbol(entry)), order - 1);
        int child = childSuffix;
        if (order < MAX_ORDER) {
            child = cellCount;
            cells[cellCount++] = childSuffix;
            cells[cellCount++] = 1;
            cells[cellCount++] =
                    inheritEntry(findEntry(childSuffix, text[-successor] & 0xFF), getTotalWeight(childSuffix));
            cells[cellCount++] = successor - 1;
        }
        cells[entry + 1] = child;
        return child;
    }
}
