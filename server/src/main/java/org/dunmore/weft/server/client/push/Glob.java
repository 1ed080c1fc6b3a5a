package org.dunmore.weft.server.client.push;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Locale;
import org.dunmore.weft.server.http.MatrixException;

/** A pattern of a push rule, in which {@code *} matches any text and {@code ?} one character. It ignores case. */
public record Glob(String pattern) {
    /** With its final state, the automaton of a pattern fits into a {@code long}. */
    private static final int MAX_WILDCARD_PATTERN_LENGTH = Long.SIZE - 1;

    public Glob {
        pattern = pattern.toLowerCase(Locale.ROOT).replaceAll("\\*+", "*");
        if (hasWildcard(pattern) && pattern.codePointCount(0, pattern.length()) > MAX_WILDCARD_PATTERN_LENGTH) {
            throw MatrixException.createInvalidParameterError(
                    "a pattern with wildcards exceeds " + MAX_WILDCARD_PATTERN_LENGTH + " characters");
        }
    }

    /** Matches all of {@code value} or, with {@code matchesWords}, any part that starts and ends at a word boundary. */
    public boolean matchesText(String value, boolean matchesWords) {
        String text = value.toLowerCase(Locale.ROOT);
        if (hasWildcard(pattern)) {
            return runAutomaton(text, matchesWords);
        }
        return matchesWords ? containsWords(text, pattern) : pattern.equals(text);
    }

    static boolean containsWords(String text, String words) {
        int index = words.isEmpty() ? -1 : text.indexOf(words);
        while (index >= 0 && !(isBoundary(text, index) && isBoundary(text, index + words.length()))) {
            index = text.indexOf(words, index + 1);
        }
        return index >= 0;
    }

    /** Bit n of the state is set if the first n characters of the pattern match. A regular expression would backtrack. */
    private boolean runAutomaton(String text, boolean matchesWords) {
        Int2LongMap masks = new Int2LongOpenHashMap();
        long finalState = 1;
        for (int codePoint : pattern.codePoints().toArray()) {
            masks.put(codePoint, masks.get(codePoint) | finalState);
            finalState <<= 1;
        }
        long stars = masks.remove('*');
        long questionMarks = masks.remove('?');
        long state = 1;
        int index = 0;
        while (true) {
            boolean isWordBoundary = matchesWords && isBoundary(text, index);
            state |= isWordBoundary ? 1 : 0;
            state |= (state & stars) << 1;
            if (index == text.length() || (isWordBoundary && (state & finalState) != 0)) {
                return (state & finalState) != 0;
            }
            int codePoint = text.codePointAt(index);
            state = (state & stars) | ((state & (questionMarks | masks.get(codePoint))) << 1);
            index += Character.charCount(codePoint);
        }
    }

    private static boolean isBoundary(String text, int index) {
        return index == 0
                || index == text.length()
                || !isWordCharacter(text.charAt(index - 1))
                || !isWordCharacter(text.charAt(index));
    }

    /** The specification counts only ASCII, so a keyword also matches in scripts without spaces. */
    static boolean isWordCharacter(char character) {
        return character == '_' || (character <= 'z' && Character.isLetterOrDigit(character));
    }

    static boolean isWildcard(char character) {
        return character == '*' || character == '?';
    }

    public static boolean hasWildcard(String text) {
        return text.contains("*") || text.contains("?");
    }
}
