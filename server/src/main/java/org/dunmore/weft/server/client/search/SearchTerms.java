package org.dunmore.weft.server.client.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;

/**
 * The words of a query. A text matches if it contains each of them after {@link TextFolding}, also inside a longer word,
 * because Chinese has no spaces and Arabic and Amharic attach articles and prepositions.
 */
public final class SearchTerms {
    /** Bounds the comparison with one text, which can take the product of the two lengths. */
    private static final int MAX_BYTES = 256;

    private static final int MAX_WORDS = 16;

    private final List<String> words;
    private final List<String> foldedWords;

    // A Shift-And automaton over a prefix of every word. A character's mask is found by its low byte.
    private final long[] characterMasks = new long[256];
    private long startBits;
    private long endBits;

    /** Throws {@link MatrixException} if {@code searchTerm} exceeds a limit. */
    public SearchTerms(String searchTerm) {
        words = Stream.of(JsonFields.requireMaxBytes("search_term", searchTerm, MAX_BYTES)
                        .split("(?U)[\\s\"]+", -1))
                .filter(word -> !TextFolding.foldText(word).isEmpty())
                .distinct()
                .toList();
        if (words.size() > MAX_WORDS) {
            throw MatrixException.createInvalidParameterError("search_term has over " + MAX_WORDS + " words");
        }
        foldedWords = words.stream().map(TextFolding::foldText).toList();
        int bitIndex = 0;
        for (String word : foldedWords) {
            startBits |= 1L << bitIndex;
            for (int index = 0; index < Math.min(word.length(), Long.SIZE / words.size()); index++) {
                characterMasks[word.charAt(index) & 0xFF] |= 1L << bitIndex++;
            }
            endBits |= 1L << (bitIndex - 1);
        }
    }

    public List<String> getWords() {
        return words;
    }

    /** A query without words matches nothing. */
    boolean matchesText(String text) {
        return !words.isEmpty() && foldedWords.stream().allMatch(TextFolding.foldText(text)::contains);
    }

    /** Returns false only if no string in these bytes of UTF-8 JSON matches. It takes one pass. */
    boolean mayMatchJson(byte[] bytes, int offset, int length) {
        long[] masks = characterMasks;
        char[] foldedUnits = TextFolding.FOLDED_UNITS;
        long start = startBits;
        long state = 0;
        long reachedBits = 0;
        int end = offset + length;
        int index = offset;
        while (index < end) {
            int codePoint = bytes[index++];
            if (codePoint >= 0) {
                if (codePoint == '\\' && index < end) {
                    codePoint = bytes[index++] & 0x7F;
                    // The other escapes stand for their second character, or for whitespace, which no word has.
                    if (codePoint == 'u' || codePoint == 'b') {
                        return true;
                    }
                }
            } else if (codePoint < (byte) 0xE0 && index < end) {
                codePoint = ((codePoint & 0x1F) << 6) | (bytes[index++] & 0x3F);
            } else if (codePoint < (byte) 0xF0 && index + 1 < end) {
                codePoint = ((codePoint & 0x0F) << 12) | ((bytes[index++] & 0x3F) << 6) | (bytes[index++] & 0x3F);
            } else {
                codePoint = new String(bytes, index - 1, Math.min(4, end - index + 1), UTF_8).codePointAt(0);
                index += 3;
            }
            int unit = codePoint < foldedUnits.length ? foldedUnits[codePoint] : 0;
            if (unit != 0) {
                state = ((state << 1) | start) & masks[unit & 0xFF];
                reachedBits |= state;
                continue;
            }
            String folded = TextFolding.foldCodePoint(codePoint);
            for (int unitIndex = 0; unitIndex < folded.length(); unitIndex++) {
                state = ((state << 1) | start) & masks[folded.charAt(unitIndex) & 0xFF];
                reachedBits |= state;
            }
        }
        return (reachedBits & endBits) == endBits;
    }
}
