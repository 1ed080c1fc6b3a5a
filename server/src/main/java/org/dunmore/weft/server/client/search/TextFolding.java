package org.dunmore.weft.server.client.search;

import java.text.Normalizer;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps the spellings that a searcher treats as equal to one form. Each character is folded without its context. */
final class TextFolding {
    /** Accents, Hebrew and Arabic vowel marks, the Arabic tatweel, Ethiopic gemination marks, and invisible characters. */
    private static final Pattern IGNORED_CHARACTERS = Pattern.compile(
            "[\\p{Cf}\\u0640\\p{InCombiningDiacriticalMarks}\\p{InVariationSelectors}[\\p{Mn}&&[\\p{InHebrew}\\p{InArabic}\\p{InEthiopic}]]]");

    /** Alef wasla, alef maksura, Farsi yeh, keheh and teh marbuta, as they are often typed; and the typographic apostrophe. */
    private static final Map<Integer, Integer> LETTER_VARIANTS =
            Map.of(0x0671, 0x0627, 0x0649, 0x064A, 0x06CC, 0x064A, 0x06A9, 0x0643, 0x0629, 0x0647, 0x2019, 0x0027);

    private static final int ETHIOPIC_HA = 0x1200;
    private static final int ETHIOPIC_GLOTTAL_A = 0x12A0;

    /** The first syllables of the rows that sound alike in Amharic: hha and xa, sza, pharyngeal a, and tza. */
    private static final Map<Integer, Integer> ETHIOPIC_ROW_VARIANTS = Map.of(
            0x1210, ETHIOPIC_HA, 0x1280, ETHIOPIC_HA, 0x1220, 0x1230, 0x12D0, ETHIOPIC_GLOTTAL_A, 0x1340, 0x1338);

    /** Covers the planes of common scripts and of emoji. Threads may race, because a string is immutable. */
    private static final @Nullable String[] CACHE = new String[2 << Character.SIZE];

    /** The result of {@link #foldCodePoint} if it has been computed and is one {@code char}, and otherwise 0. */
    static final char[] FOLDED_UNITS = new char[1 << Character.SIZE];

    private TextFolding() {}

    static String foldText(String text) {
        StringBuilder folded = new StringBuilder(text.length());
        int index = 0;
        while (index < text.length()) {
            char unit = FOLDED_UNITS[text.charAt(index)];
            if (unit != 0) {
                folded.append(unit);
                index++;
            } else {
                int codePoint = text.codePointAt(index);
                folded.append(foldCodePoint(codePoint));
                index += Character.charCount(codePoint);
            }
        }
        return folded.toString();
    }

    static String foldCodePoint(int codePoint) {
        if (codePoint >= CACHE.length) {
            return Character.isValidCodePoint(codePoint) ? Character.toString(codePoint) : "";
        }
        String folded = CACHE[codePoint];
        if (folded == null) {
            // Thousands of ideographs fold to themselves, and would otherwise slow the first search.
            folded = Character.UnicodeBlock.CJK_UNIFIED_IDEOGRAPHS.equals(Character.UnicodeBlock.of(codePoint))
                    ? Character.toString(codePoint)
                    : computeFolding(codePoint);
            CACHE[codePoint] = folded;
            if (folded.length() == 1 && codePoint < FOLDED_UNITS.length && !Character.isSurrogate((char) codePoint)) {
                FOLDED_UNITS[codePoint] = folded.charAt(0);
            }
        }
        return folded;
    }

    private static String computeFolding(int codePoint) {
        StringBuilder letters = new StringBuilder();
        IGNORED_CHARACTERS
                .matcher(Normalizer.normalize(Character.toString(codePoint), Normalizer.Form.NFKD))
                .replaceAll("")
                .toLowerCase(Locale.ROOT)
                .toUpperCase(Locale.ROOT)
                .codePoints()
                .map(TextFolding::foldLetter)
                .forEach(letters::appendCodePoint);
        return letters.toString();
    }

    private static int foldLetter(int codePoint) {
        if (Character.isDigit(codePoint)) {
            return '0' + Character.digit(codePoint, 10);
        }
        if (Character.UnicodeBlock.ETHIOPIC.equals(Character.UnicodeBlock.of(codePoint))) {
            int vowelIndex = codePoint % 8;
            int row = ETHIOPIC_ROW_VARIANTS.getOrDefault(codePoint - vowelIndex, codePoint - vowelIndex);
            // After these two consonants, the fourth vowel sounds like the first.
            return vowelIndex == 3 && (row == ETHIOPIC_HA || row == ETHIOPIC_GLOTTAL_A) ? row : row + vowelIndex;
        }
        return LETTER_VARIANTS.getOrDefault(codePoint, Character.toLowerCase(codePoint));
    }
}
