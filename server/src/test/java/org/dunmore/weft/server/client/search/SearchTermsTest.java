package org.dunmore.weft.server.client.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.dunmore.weft.core.codec.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.json.JsonWriteFeature;

class SearchTermsTest {
    @ParameterizedTest
    @CsvFileSource(resources = "/search-cases.txt", delimiter = '|')
    @CsvSource({"' ', abc, false", "?, why?, true", "?, why, false", "'1,000', 1 of 2000, false"})
    void matchesSpellingVariants(String query, String text, boolean expected) {
        assertThat(new SearchTerms(query).matchesText(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cholera", "مستوصف", "ክሊኒክ", "净水药片"})
    void gramFilterRejectsAnAbsentWord(String word) {
        GramFilter filter = new GramFilter();
        filter.addText(TextFolding.foldText("chlorine for the camp, إلى المستشفى, ወደ ሐኪም, 需要饮用水"));
        assertThat(GramFilter.mayContainAll(filter.encode(), new SearchTerms(word).getGramHashes()))
                .isFalse();
    }

    @Test
    void filtersRejectNoMatchAndAcceptAnyBytes() {
        Random random = new Random(1);
        int[] alphabet = "aAbun \\/\"\n\b\t\u0001é\u0301ﻻلأሐ医한😀𠀀".codePoints().toArray();
        for (int iteration = 0; iteration < 5000; iteration++) {
            int[] codePoints = random.ints(40, 0, alphabet.length)
                    .map(index -> alphabet[index])
                    .toArray();
            String text = new String(codePoints, 0, codePoints.length);
            SearchTerms terms = new SearchTerms(new String(codePoints, random.nextInt(20), random.nextInt(1, 20)));
            byte[] json = (random.nextInt(4) == 0
                            ? Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII)
                            : Json.MAPPER.writer())
                    .writeValueAsBytes(text);
            assertThat(terms.matchesText(text)).isEqualTo(!terms.getWords().isEmpty());
            assertThat(terms.mayMatchJson(json, 0, json.length)).as(text).isTrue();
            GramFilter filter = new GramFilter();
            filter.addText(TextFolding.foldText(text));
            assertThat(GramFilter.mayContainAll(filter.encode(), terms.getGramHashes()))
                    .as(text)
                    .isTrue();
            random.nextBytes(json);
            var _ = terms.mayMatchJson(json, 0, json.length);
        }
    }
}
