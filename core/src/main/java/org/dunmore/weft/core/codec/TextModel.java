package org.dunmore.weft.core.codec;

import static org.dunmore.weft.core.codec.ContextTree.ENTRY_CELLS;

import java.util.function.IntSupplier;

/**
 * Compresses a series of texts by prediction by partial matching. Each text is coded with what the model has learned from
 * the earlier ones, so one instance encodes a series and another decodes it, in the same order. The arithmetic of this
 * class and its parts is wire format.
 */
public final class TextModel {
    private static final int UNKNOWN_SYMBOL = -1;

    private final ContextTree tree = new ContextTree();
    private final EscapeModel escapes = new EscapeModel();

    /** A symbol has {@link #symbolCount} here if a longer context has already excluded it. */
    private final long[] exclusions = new long[ContextTree.SYMBOL_COUNT];

    private long symbolCount;
    private boolean followsHit;

    public byte[] encodeText(byte[] text) {
        RangeCoder.Encoder encoder = new RangeCoder.Encoder();
        for (byte symbol : text) {
            codeSymbol(encoder, symbol & 0xFF);
        }
        return encoder.finishOutput();
    }

    /** Starts to read one text, and returns the source of its bytes. A {@link MalformedDataException} ends the series. */
    public IntSupplier decodeText(ByteReader input) {
        RangeCoder.Decoder decoder = new RangeCoder.Decoder(input);
        return () -> codeSymbol(decoder, UNKNOWN_SYMBOL);
    }

    /** Escapes to ever shorter contexts until one has the symbol. The root has all. */
    private int codeSymbol(RangeCoder coder, int symbol) {
        symbolCount++;
        int excludedCount = 0;
        int context = tree.getLongestContext();
        for (int order = tree.getLongestOrder(); ; order--, context = tree.getSuffix(context)) {
            int count = tree.getEntryCount(context);
            if (count == excludedCount) {
                continue;
            }
            int first = tree.getFirstEntry(context);
            int end = first + ENTRY_CELLS * count;
            int totalWeight = excludedCount == 0 ? tree.getTotalWeight(context) : sumWeights(first, end);
            if (count == ContextTree.SYMBOL_COUNT
                    || !escapes.codeEscape(
                            coder,
                            EscapeModel.getCoarseClass(count - excludedCount, totalWeight, excludedCount > 0),
                            EscapeModel.getDetail(
                                    order,
                                    tree.getEntryCount(tree.getSuffix(context)) - count,
                                    excludedCount == 0 ? followsHit : 2 * excludedCount > count,
                                    tree.getLastSymbol()),
                            symbol != UNKNOWN_SYMBOL && lacksSymbol(first, end, symbol))) {
                int entry = count == 1 ? first : codeEntry(coder, first, totalWeight, symbol);
                int codedSymbol = tree.getSymbol(entry);
                followsHit = excludedCount == 0;
                tree.appendSymbol(context, entry, totalWeight);
                return codedSymbol;
            }
            for (int entry = first; entry < end; entry += ENTRY_CELLS) {
                exclusions[tree.getSymbol(entry)] = symbolCount;
            }
            excludedCount = count;
        }
    }

    private boolean lacksSymbol(int first, int end, int symbol) {
        int entry = first;
        while (entry < end && tree.getSymbol(entry) != symbol) {
            entry += ENTRY_CELLS;
        }
        return entry == end;
    }

    private int codeEntry(RangeCoder coder, int first, int totalWeight, int symbol) {
        int part = coder.divideRange(totalWeight);
        for (int entry = first, start = 0; ; entry += ENTRY_CELLS) {
            int weight = getCandidateWeight(entry);
            if (symbol == UNKNOWN_SYMBOL ? part < start + weight : tree.getSymbol(entry) == symbol) {
                coder.selectParts(start, weight);
                return entry;
            }
            start += weight;
        }
    }

    private int sumWeights(int first, int end) {
        int sum = 0;
        for (int entry = first; entry < end; entry += ENTRY_CELLS) {
            sum += getCandidateWeight(entry);
        }
        return sum;
    }

    /** Returns 0 for an excluded symbol, without a branch that the processor could not predict. */
    private int getCandidateWeight(int entry) {
        return tree.getWeight(entry) & (int) ((exclusions[tree.getSymbol(entry)] - symbolCount) >> 63);
    }
}
