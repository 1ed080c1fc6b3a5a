package org.dunmore.weft.server.client.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.dunmore.weft.core.codec.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.json.JsonWriteFeature;

class SearchTermsTest {
    @ParameterizedTest
    @CsvSource({
        "WATER pump, the pump needs water, true",
        "water pump, the water is clean, false",
        "medecin, Médecins, true",
        "вода, ВОДА есть, true",
        "مستشفي, إلى المُسْتَشْفَى, true",
        "اسعاف, سيارة الإسعـاف, true",
        "25, ٢٥ خيمة, true",
        "ماء, دواء, false",
        "ሀኪም, ወደ ሐኪሙና ለሐኪም, true",
        "ጸሀይ, ፀሃይ, true",
        "ውሃ, ወሃ, false",
        "医院, 我们在医院等你, true",
        "水, 需要饮用水, true",
        "院医, 我们在医院等你, false",
        "abc, ＡＢＣ, true",
        "a.c, abc, false",
        "' ', abc, false"
    })
    void matchesSpellingVariants(String query, String text, boolean expected) {
        assertThat(new SearchTerms(query).matchesText(text)).isEqualTo(expected);
    }

    @Test
    void thePrefilterRejectsNoMatchAndAcceptsAnyBytes() {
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
            random.nextBytes(json);
            var _ = terms.mayMatchJson(json, 0, json.length);
        }
    }
}
