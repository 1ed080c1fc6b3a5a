package org.dunmore.weft.core.codec;

/** Learns how often the next byte is none of a context's candidates, for classes of similar contexts. */
final class EscapeModel {
    private static final int PART_COUNT = 1 << 16;
    private static final int MIN_PART_COUNT = 16;
    private static final int MAX_SAMPLE_COUNT = 250;
    private static final int MAX_INHERITED_SAMPLE_COUNT = 12;
    private static final int ONE_HALF = 1 << 21;
    private static final int COARSE_CLASS_COUNT = 8 * 16 * 2;
    private static final int DETAIL_COUNT = (ContextTree.MAX_ORDER + 1) * 8 * 2 * 2;

    // Each estimate is the probability less one half, above a byte with its sample count.
    private final int[] coarseEstimates = new int[COARSE_CLASS_COUNT];
    private final int[] fineEstimates = new int[COARSE_CLASS_COUNT * DETAIL_COUNT];

    static int getCoarseClass(int candidateCount, int totalWeight, boolean followsEscape) {
        return (Math.min(7, quantizeCount(candidateCount - 1)) * 16 + quantizeCount(totalWeight / (4 * candidateCount)))
                        * 2
                + (followsEscape ? 1 : 0);
    }

    static int getDetail(int order, int furtherSuffixSymbolCount, boolean followsHit, int lastSymbol) {
        boolean followsLetter = lastSymbol >= 0x40 && lastSymbol < 0xC0;
        return ((order * 8 + Math.min(7, quantizeCount(furtherSuffixSymbolCount) * 2 / 3)) * 2 + (followsHit ? 1 : 0))
                        * 2
                + (followsLetter ? 1 : 0);
    }

    /** Returns 0 to 15, with two steps for each doubling. */
    private static int quantizeCount(int count) {
        int exponent = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(count);
        return count < 4 ? count : Math.min(15, 2 * exponent + ((count >> (exponent - 1)) & 1));
    }

    /** Encodes and returns {@code encodedValue}, or returns the decoded one. */
    boolean codeEscape(RangeCoder coder, int coarseClass, int detail, boolean encodedValue) {
        int fineClass = coarseClass * DETAIL_COUNT + detail;
        int coarse = coarseEstimates[coarseClass];
        int estimate = fineEstimates[fineClass] != 0
                ? fineEstimates[fineClass]
                : (coarse & ~0xFF) | Math.min(coarse & 0xFF, MAX_INHERITED_SAMPLE_COUNT);
        int escapeParts = Math.min(
                PART_COUNT - MIN_PART_COUNT,
                Math.max(MIN_PART_COUNT, ((estimate >> Byte.SIZE) + ONE_HALF) / (2 * ONE_HALF / PART_COUNT)));
        int part = coder.divideRange(PART_COUNT);
        boolean escapes = part == RangeCoder.UNKNOWN_PART ? encodedValue : part < escapeParts;
        coder.selectParts(escapes ? 0 : escapeParts, escapes ? escapeParts : PART_COUNT - escapeParts);
        fineEstimates[fineClass] = addSample(estimate, escapes);
        if ((estimate & 0xFF) < MAX_SAMPLE_COUNT) {
            coarseEstimates[coarseClass] = addSample(coarse, escapes);
        }
        return escapes;
    }

    private static int addSample(int estimate, boolean escapes) {
        int sampleCount = estimate & 0xFF;
        int value = estimate >> Byte.SIZE;
        value += ((escapes ? ONE_HALF : -ONE_HALF) - value) / (sampleCount + 2);
        return (value << Byte.SIZE) | Math.min(MAX_SAMPLE_COUNT, sampleCount + 1);
    }
}
