package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

/** Mentions by display names that share a word. */
class SharedNameMentionTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");

    @Test
    void nameHighlightsAlthough64EarlierNamesShareItsLongestWord() {
        for (int index = 0; index < 64; index++) {
            joinVolunteer(index);
        }
        User lastUser = joinVolunteer(64);

        amal.sendText(roomId, "Volunteer 64: come to the gate").assertOk();

        assertThat(lastUser.get("/sync")
                        .assertOk()
                        .at("/rooms/join/" + roomId + "/unread_notifications/highlight_count")
                        .intValue())
                .isEqualTo(1);
    }

    private User joinVolunteer(int index) {
        User user = server.registerUser("user" + index);
        user.joinRoom(roomId).assertOk();
        user.put(
                        "/rooms/" + roomId + "/state/m.room.member/" + user.id,
                        "{'membership':'join','displayname':'Volunteer " + index + "'}")
                .assertOk();
        return user;
    }
}
