package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedPropertyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                                   | false
            {"body":"a","m.mentions":{}}                         | false
            {"m.mentions":{},"m.relates_to":{"rel_type":"a"}}    | true
            {"body":"{}","m.relates_to":{ "rel_type":"a"}}       | true
            """)
    void onlyEmptyNestedObjectsNeedNoParse(String content, boolean expected) {
        assertThat(ContentForm.hasNestedProperty(content.getBytes(UTF_8))).isEqualTo(expected);
    }
}
