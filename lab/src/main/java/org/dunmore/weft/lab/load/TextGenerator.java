package org.dunmore.weft.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Generates message bodies of log-normal size. Prose comes from a first-order Markov model over a synthetic Zipf
 * vocabulary, calibrated so that English compresses to about 0.40 under zstd level 3. Thread-safe.
 */
public final class TextGenerator {
    /** Leaves room for the rest of the content within an event's 64 KiB. */
    public static final int MAX_BODY_BYTES = 60_000;

    private static final double STANDARD_NORMAL_P99 = 2.3263;
    private static final int VOCABULARY_SIZE = 30_000;
    private static final int SUCCESSOR_COUNT = 4;

    /** The probability that a word is one of its predecessor's usual successors. It sets the compression ratio. */
    private static final double SUCCESSOR_PROBABILITY = 0.2;

    private static final double PUNCTUATION_PROBABILITY = 0.1;
    private static final String PUNCTUATION = ",,,...?!";
    private static final WeightedSampler WORD_RANKS =
            new WeightedSampler(VOCABULARY_SIZE, rank -> StrictMath.pow(rank + 2.7, -1.1));

    private final Traffic traffic;
    private final List<Language> languages;

    private record Language(String[] words, int[] wordBytes, int[] successors, String separator) {}

    public TextGenerator(Traffic traffic) {
        this.traffic = traffic;
        Language english = createLanguage(" ", "tnshrdlcmwfgypbvk", "eaoiu");
        languages = traffic.text() != Traffic.Text.MULTILINGUAL
                ? List.of(english)
                : List.of(
                        english,
                        createLanguage(
                                " ", listCharacters(0x0628, 19) + listCharacters(0x0641, 7), "\u0627\u0648\u064a"),
                        createLanguage(" ", "нтсрвлкмдпгзбчхжшцф", "оеаиуяы"),
                        createLanguage(" ", listCharacters(0x1200, 72), listCharacters(0x1260, 40)),
                        createLanguage("", listCharacters(0x4E00, 3000), ""));
    }

    public String generateBody(RandomGenerator random) {
        double sigma =
                StrictMath.log((double) traffic.p99BodyBytes() / traffic.medianBodyBytes()) / STANDARD_NORMAL_P99;
        long size = Math.round(traffic.medianBodyBytes() * StrictMath.exp(sigma * random.nextGaussian()));
        int byteCount = Math.clamp(size, 1, MAX_BODY_BYTES);
        if (traffic.text() == Traffic.Text.RANDOM) {
            byte[] bytes = new byte[byteCount];
            random.nextBytes(bytes);
            return Base64.getEncoder().encodeToString(bytes).substring(0, byteCount);
        }
        return generateProse(languages.get(random.nextInt(languages.size())), byteCount, random);
    }

    /** Ends at the word boundary nearest to {@code byteCount}. */
    private static String generateProse(Language language, int byteCount, RandomGenerator random) {
        int word = WORD_RANKS.drawIndex(random);
        StringBuilder body = new StringBuilder(language.words[word]);
        body.setCharAt(0, Character.toUpperCase(body.charAt(0)));
        int remainingBytes = byteCount - language.wordBytes[word];
        while (true) {
            word = random.nextDouble() < SUCCESSOR_PROBABILITY
                    ? language.successors[word * SUCCESSOR_COUNT + random.nextInt(SUCCESSOR_COUNT)]
                    : WORD_RANKS.drawIndex(random);
            int nextBytes = language.separator.length() + language.wordBytes[word];
            if (2 * remainingBytes < nextBytes) {
                return body.toString();
            }
            if (random.nextDouble() < PUNCTUATION_PROBABILITY) {
                body.append(PUNCTUATION.charAt(random.nextInt(PUNCTUATION.length())));
                remainingBytes--;
            }
            body.append(language.separator).append(language.words[word]);
            remainingBytes -= nextBytes;
        }
    }

    /** Frequent words are short, and alternate consonants and vowels. A script without vowels is logographic. */
    private static Language createLanguage(String separator, String consonants, String vowels) {
        RandomGenerator random = new SplittableRandom(consonants.hashCode());
        List<String> alphabets = vowels.isEmpty() ? List.of(consonants) : List.of(consonants, vowels);
        List<WeightedSampler> letterRanks = alphabets.stream()
                .map(alphabet -> WeightedSampler.createZipf(alphabet.length(), 0.7))
                .toList();
        Set<String> words = new LinkedHashSet<>();
        while (words.size() < VOCABULARY_SIZE) {
            double meanLength = (2 + 0.6 * StrictMath.log1p(words.size())) / (vowels.isEmpty() ? 3 : 1);
            long length = Math.max(1, Math.round(meanLength * random.nextDouble(0.6, 1.4)));
            StringBuilder word = new StringBuilder();
            for (int letter = random.nextInt(2); word.length() < length; letter++) {
                int alphabet = letter % alphabets.size();
                word.append(
                        alphabets.get(alphabet).charAt(letterRanks.get(alphabet).drawIndex(random)));
            }
            words.add(word.toString());
        }
        int[] wordBytes =
                words.stream().mapToInt(word -> word.getBytes(UTF_8).length).toArray();
        int[] successors = new int[VOCABULARY_SIZE * SUCCESSOR_COUNT];
        Arrays.setAll(successors, _ -> WORD_RANKS.drawIndex(random));
        return new Language(words.toArray(String[]::new), wordBytes, successors, separator);
    }

    private static String listCharacters(int first, int count) {
        return new String(IntStream.range(first, first + count).toArray(), 0, count);
    }
}
