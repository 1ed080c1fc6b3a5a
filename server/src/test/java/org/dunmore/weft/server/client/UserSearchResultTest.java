package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The order and the properties of the user directory's results. */
class UserSearchResultTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User searcher = server.registerUser("searcher");
    private final User omar = server.registerUser("omar");

    @Test
    void exactMatchIsAmongTheFirstTenResults() {
        omar.put("/profile/" + omar.id + "/displayname", "{'displayname':'Ali'}")
                .assertOk();
        assertThat(searchUsers("Ali").findValuesAsString("user_id")).containsExactly(omar.id);
        for (int index = 0; index < 12; index++) {
            server.registerUser("abdali" + index);
        }

        assertThat(searchUsers("Ali").findValuesAsString("user_id")).contains(omar.id);
    }

    @Test
    void resultHasTheAvatarOfARoomMember() {
        String avatarUrl = "mxc://a.test/avatar";
        omar.put("/profile/" + omar.id + "/avatar_url", "{'avatar_url':'" + avatarUrl + "'}")
                .assertOk();
        omar.joinRoom(searcher.createRoom("{'preset':'public_chat'}")).assertOk();

        assertThat(searchUsers("omar").required(0).path("avatar_url").asString(""))
                .isEqualTo(avatarUrl);
    }

    private JsonNode searchUsers(String term) {
        return searcher.post("/user_directory/search", "{'search_term':'" + term + "'}")
                .assertOk()
                .required("results");
    }
}
