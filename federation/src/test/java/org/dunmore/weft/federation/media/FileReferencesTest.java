package org.dunmore.weft.federation.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileReferencesTest {
    private static final String ID = "A".repeat(43);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<img src=\"URI\" alt=\"map\">",
                "<IMG\nSRC = 'URI'/>",
                "<img src=URI>",
                "<img data-mx-emoticon alt=\">_<\" title=\"it's\" src=\"URI\" height=32 />",
                "<img src=\"mxc:&#x2F;&#x2F;north&#47;ID\">",
                "1 < 2, it's <a href=\"URI\">the list</a>",
                "<mx-reply><blockquote>where?</blockquote></mx-reply><img src=\"URI\">"
            })
    void htmlCitesTheFile(String html) {
        assertThat(findInHtml(html)).containsExactly(ID);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "URI",
                "<img alt=\"URI\" data-src=\"URI\" title=\" src='URI' \">",
                "<a href=\"https://matrix.to/#/@carol:north\">&lt;img src=\"URI\"&gt;</a>",
                "<mx-reply><img src=\"URI\"></mx-reply>yes",
                "<mx-reply></mx-reply><img src=\"URI\"></MX-REPLY>yes",
                "<img src=\"URIA\">"
            })
    void htmlCitesNothing(String html) {
        assertThat(findInHtml(html)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'info':{'thumbnail_url':'URI'}}",
                "{'file':{'url' : 'mxc:\\/\\/north\\/ID'}}",
                "{'m.url_previews':[{'og:image':'URI'}]}",
                "{'m.new_content':{'formatted_body':'\\u003cimg src=\\'URI\\'\\u003e'}}",
                "{'msgtype':'m.image','formatted_body':'<img src=URI>'}",
                "{'m.topic':{'m.text':[{'mimetype':'text/html','body':'<img src=URI>'}]}}"
            })
    void contentCitesTheFile(String content) {
        assertThat(findInContent(content.replace('\'', '"'))).containsExactly(ID);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'displayname':'html <img src=URI>'}",
                "{'body':'<img src=URI>','formatted_body':null,'mimetype':null}",
                "{'formatted_body':['<img src=URI>'],'mimetype':'text/html','body':1}",
                "{'formatted_body':'<img src=URI>'"
            })
    void contentCitesNothing(String content) {
        assertThat(findInContent(content.replace('\'', '"'))).isEmpty();
    }

    @Test
    void imagePackCitesAllItsImages() {
        List<String> ids = IntStream.range(0, 800).mapToObj("%042dA"::formatted).toList();
        Map<String, Map<String, String>> images = ids.stream()
                .collect(Collectors.toMap(id -> id.substring(39), id -> Map.of("url", "mxc://north/" + id)));

        assertThat(findInContent(Json.MAPPER.writeValueAsString(Map.of("images", images))))
                .hasSameElementsAs(ids);
    }

    @ParameterizedTest
    @ValueSource(strings = {"<a ", "<a '", "''", "a=", " ", "<", "</mx-reply"})
    void repetitiveMarkupOverflowsNoStack(String fragment) {
        assertThat(findInHtml("<a " + fragment.repeat(60_000 / fragment.length())))
                .isEmpty();
    }

    private static List<String> findInHtml(String html) {
        return findInContent(Json.MAPPER.writeValueAsString(Map.of("formatted_body", html)));
    }

    private static List<String> findInContent(String content) {
        byte[] bytes =
                content.replace("URI", "mxc://north/ID").replace("ID", ID).getBytes(UTF_8);
        return FileReferences.findCitedFiles(bytes).stream()
                .map(Object::toString)
                .toList();
    }
}
