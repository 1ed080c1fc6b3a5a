package org.dunmore.weft.server.client.search;

import java.util.Arrays;
import java.util.List;

/** A Shift-And automaton over a prefix of every word, which reads UTF-8 JSON without parsing it. Not thread-safe. */
final class Prefilter {
    /** The mask of a folded character is found by its low byte. */
    private final long[] foldedMasks = new long[256];

    private final long[] asciiMasks = new long[128];
    private long startBits;
    private long endBits;
    private long stateBits;
    private long reachedBits;

    Prefilter(List<String> foldedWords) {
        int bitIndex = 0;
        for (String word : foldedWords) {
            startBits |= 1L << bitIndex;
            for (int index = 0; index < Math.min(word.length(), Long.SIZE / foldedWords.size()); index++) {
                foldedMasks[word.charAt(index) & 0xFF] |= 1L << bitIndex++;
            }
            endBits |= 1L << (bitIndex - 1);
        }
        Arrays.setAll(
                asciiMasks,
                character -> foldedMasks[TextFolding.foldCodePoint(character).charAt(0)]);
    }

    boolean mayMatchJson(byte[] bytes, int startIndex, int endIndex) {
        stateBits = 0;
        reachedBits = 0;
        int index = startIndex;
        while (index < endIndex) {
            int runEnd =
                    bytes[index] >= 0 ? readAsciiRun(bytes, index, endIndex) : readMixedRun(bytes, index, endIndex);
            index = runEnd > index ? runEnd : readCharacter(bytes, index, endIndex);
        }
        return (reachedBits & endBits) == endBits;
    }

    // Each method returns the index after what it has read. The loops have no calls, so that C1 keeps values in
    // registers.

    private int readAsciiRun(byte[] bytes, int startIndex, int endIndex) {
        long[] masks = asciiMasks;
        long start = startBits;
        long state = stateBits;
        long reached = reachedBits;
        int index = startIndex;
        for (; index < endIndex; index++) {
            int character = bytes[index];
            if (character < 0 || character == '\\') {
                break;
            }
            state = ((state << 1) | start) & masks[character];
            reached |= state;
        }
        stateBits = state;
        reachedBits = reached;
        return index;
    }

    /** Reads characters of up to three bytes that are known to fold to one {@code char}. */
    private int readMixedRun(byte[] bytes, int startIndex, int endIndex) {
        long state = stateBits;
        int index = startIndex;
        while (index < endIndex - 2) {
            int codePoint = bytes[index];
            int nextIndex = index + 1;
            if (codePoint < (byte) 0xE0) {
                codePoint = ((codePoint & 0x1F) << 6) | (bytes[nextIndex++] & 0x3F);
            } else if (codePoint < (byte) 0xF0) {
                codePoint =
                        ((codePoint & 0x0F) << 12) | ((bytes[nextIndex++] & 0x3F) << 6) | (bytes[nextIndex++] & 0x3F);
            } else if (codePoint < 0 || codePoint == '\\') {
                break;
            }
            int unit = TextFolding.FOLDED_UNITS[codePoint];
            if (unit == 0) {
                break;
            }
            state = ((state << 1) | startBits) & foldedMasks[unit & 0xFF];
            reachedBits |= state;
            index = nextIndex;
        }
        stateBits = state;
        return index;
    }

    private int readCharacter(byte[] bytes, int startIndex, int endIndex) {
        int index = startIndex;
        int codePoint = bytes[index++];
        if (codePoint < 0) {
            int byteCount = Integer.numberOfLeadingZeros(~codePoint) - (Integer.SIZE - Byte.SIZE);
            codePoint &= 0x7F >> byteCount;
            while (index < Math.min(endIndex, startIndex + Math.min(byteCount, 4))) {
                codePoint = (codePoint << 6) | (bytes[index++] & 0x3F);
            }
        } else if (codePoint == '\\' && index < endIndex) {
            codePoint = bytes[index++] & 0x7F;
            // The other escapes stand for their second character, or for whitespace, which no word has.
            if (codePoint == 'u' || codePoint == 'b') {
                reachedBits = endBits;
                return endIndex;
            }
        }
        String folded = TextFolding.foldCodePoint(codePoint);
        for (int unitIndex = 0; unitIndex < folded.length(); unitIndex++) {
            stateBits = ((stateBits << 1) | startBits) & foldedMasks[folded.charAt(unitIndex) & 0xFF];
            reachedBits |= stateBits;
        }
        return index;
    }
}
