package org.dunmore.weft.server.client.search;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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

    /** Spaces, quotation marks, and the punctuation with which Arabic, Amharic and Chinese separate words. */
    private static final String SEPARATORS =
            "(?U)[\\s\"“”«»[\\p{P}&&[\\p{InArabic}\\p{InEthiopic}\\u3000-\\u303F\\uFF00-\\uFFEF]]]+";

    /** Punctuation that belongs to a sentence: any at a word's ends but a sigil or a unit, and a comma outside a number. */
    private static final Pattern SENTENCE_PUNCTUATION = Pattern.compile(
            "(?U)^[\\p{P}&&[^@#]]+|[\\p{P}&&[^%#]]+$|[;!?()<>`—]|(?<=\\p{L})/(?=\\p{L})|(?<!\\d),|,(?!\\d)");

    private static final Pattern NAME_WORD = Pattern.compile("[\\p{L}\\p{M}\\p{N}]+");

    private final List<String> words;
    private final List<String> foldedWords;
    private final Prefilter prefilter;
    private final int[] gramHashes;

    /** Throws {@link MatrixException} if {@code searchTerm} exceeds a limit. */
    public SearchTerms(String searchTerm) {
        List<String> typedWords = selectWords(Stream.of(
                JsonFields.requireMaxBytes("search_term", searchTerm, MAX_BYTES).split(SEPARATORS, -1)));
        List<String> bareWords = selectWords(typedWords.stream().flatMap(SENTENCE_PUNCTUATION::splitAsStream));
        words = bareWords.isEmpty() ? typedWords : bareWords;
        if (words.size() > MAX_WORDS) {
            throw MatrixException.createInvalidParameterError("search_term has over " + MAX_WORDS + " words");
        }
        foldedWords = words.stream().map(TextFolding::foldText).toList();
        prefilter = new Prefilter(foldedWords);
        IntStream.Builder hashes = IntStream.builder();
        foldedWords.forEach(word -> GramFilter.forEachHash(word, hashes));
        gramHashes = hashes.build().toArray();
    }

    private static List<String> selectWords(Stream<String> parts) {
        return parts.filter(word -> !TextFolding.foldText(word).isEmpty())
                .distinct()
                .toList();
    }

    /** Returns the hashes of the n-grams that every matching text has. */
    int[] getGramHashes() {
        return gramHashes;
    }

    public List<String> getWords() {
        return words;
    }

    /** A query without words matches nothing. */
    public boolean matchesText(String text) {
        return !words.isEmpty() && foldedWords.stream().allMatch(TextFolding.foldText(text)::contains);
    }

    /** Returns 0 if {@code name} consists of exactly these words, 1 if each is one of its words, 2 if each starts one, or else 3. */
    int rankName(String name) {
        List<String> nameWords = splitName(TextFolding.foldText(name));
        List<String> queryWords = splitName(String.join(" ", foldedWords));
        if (nameWords.containsAll(queryWords)) {
            return nameWords.size() == queryWords.size() ? 0 : 1;
        }
        return queryWords.stream().allMatch(word -> nameWords.stream().anyMatch(other -> other.startsWith(word)))
                ? 2
                : 3;
    }

    private static List<String> splitName(String name) {
        return NAME_WORD.matcher(name).results().map(MatchResult::group).toList();
    }

    /** Returns false only if no string in these bytes of UTF-8 JSON matches. It takes one pass. */
    boolean mayMatchJson(byte[] bytes, int offset, int length) {
        return prefilter.mayMatchJson(bytes, offset, offset + length);
    }
}
