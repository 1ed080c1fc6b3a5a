package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DeclinedInviteeTest extends FederationFixture {
    @Test
    void declinedInviteGivesNoRightToTheHierarchy() throws Exception {
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        JsonClient carol = federation.registerUser("south", "carol");
        String spaceId = alice.post("/createRoom", Map.of("invite", List.of("@bob:south", "@carol:south")))
                .path("room_id")
                .asString();
        for (JsonClient invitee : List.of(bob, carol)) {
            waitUntil(() -> invitee.get("/sync").at("/rooms/invite").has(spaceId));
        }
        carol.post("/rooms/" + spaceId + "/leave", Map.of());
        TrainingRun.joinRoom(bob, spaceId, "north");

        assertThat(getHierarchyStatus(bob, spaceId)).isEqualTo(200);
        assertThat(getHierarchyStatus(carol, spaceId)).isEqualTo(403);
    }

    private static int getHierarchyStatus(JsonClient user, String spaceId) throws Exception {
        URI uri = URI.create(user.baseUrl()).resolve("/_matrix/client/v1/rooms/" + spaceId + "/hierarchy");
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(
                            HttpRequest.newBuilder(uri)
                                    .header("authorization", "Bearer " + user.token())
                                    .build(),
                            HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }
}
