package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

class FilterTest {
    private final User amal = new ApiFixture("a.test").registerUser("amal");
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void invalidFilterIsRefusedWhetherStoredOrInline() {
        for (String filter : List.of(
                "{'presence':'all'}",
                "{'event_format':'other'}",
                "{'event_fields':[5]}",
                "{'room':{'rooms':['water']}}",
                "{'room':{'timeline':{'limit':-1}}}",
                "{'room':{'timeline':{'not_senders':['amal']}}}",
                "{'room':{'timeline':{'unread_thread_notifications':1}}}",
                "{'room':{'timeline':{'types':['" + "*".repeat(1025) + "']}}}")) {
            amal.post("/user/" + amal.id + "/filter", filter).assertError(400, "M_INVALID_PARAM");
            amal.get("/sync?filter=" + encodeFilter(filter)).assertError(400, "M_INVALID_PARAM");
        }
    }

    @Test
    void wildcardsMatchAsARegularExpressionDoes() {
        String roomPath = "/rooms/" + amal.createRoom("{}");
        List<String> types =
                Stream.generate(() -> "t" + drawText("ab")).distinct().limit(30).toList();
        types.forEach(type -> amal.put(roomPath + "/send/" + type + "/1", "{}").assertOk());
        for (int count = 0; count < 200; count++) {
            String pattern = "t" + drawText("ab*");
            String query = "?dir=f&limit=100&filter=" + encodeFilter("{'types':['" + pattern + "']}");
            assertThat(amal.get(roomPath + "/messages" + query).assertOk().findValuesAsString("type"))
                    .as(pattern)
                    .isEqualTo(types.stream()
                            .filter(type -> type.matches(pattern.replace("*", ".*")))
                            .toList());
        }
    }

    private String drawText(String alphabet) {
        return random.ints(random.nextInt(6), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    private static String encodeFilter(String singleQuoted) {
        return URLEncoder.encode(singleQuoted.replace('\'', '"'), UTF_8);
    }
}
