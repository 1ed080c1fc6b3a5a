package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.http.MatrixException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change of the display name reaches every room, whatever ends its request. */
@Timeout(60)
class ProfileUpdateTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final String path = "/profile/" + amal.id + "/displayname";
    private final List<String> roomIds =
            Stream.generate(() -> amal.createRoom("{}")).limit(70).toList();

    @BeforeEach
    void setName() {
        amal.put(path, "{'displayname':'Old Name'}").assertOk();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            PUT    | {'membership':'join','displayname':'New Name'}
            DELETE | {'membership':'join'}
            """)
    void restartCompletesTheChange(String method, String expectedContent) throws InterruptedException {
        server.gateway.sendReadiness = new CompletableFuture<>();
        var reply = amal.startRequest(method, path, "{'displayname':'New Name'}");
        assertThat(amal.get(path).body().toString()).doesNotContain("Old Name");
        assertThat(reply).isNotDone();

        ApiFixture restarted = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, server.store)))
                .join();

        awaitMemberContent(restarted, expectedContent);
    }

    @Test
    void failedRoomIsUpdatedLater() throws InterruptedException {
        server.gateway.sendReadiness =
                CompletableFuture.failedFuture(new MatrixException(507, "M_UNKNOWN", "the disk is full"));
        amal.put(path, "{'displayname':'New Name'}").assertError(507, "M_UNKNOWN");

        ApiFixture.runOnLoop(() -> server.gateway.sendReadiness = CompletableFuture.completedFuture(null));

        awaitMemberContent(server, "{'membership':'join','displayname':'New Name'}");
    }

    private void awaitMemberContent(ApiFixture fixture, String expectedContent) throws InterruptedException {
        User user = fixture.new User(amal.id, amal.accessToken);
        for (String roomId : roomIds) {
            String memberPath = "/rooms/" + roomId + "/state/m.room.member/" + amal.id;
            while (user.get(memberPath).assertOk().toString().contains("Old Name")) {
                Thread.sleep(50);
            }
            user.get(memberPath).assertBody(expectedContent);
        }
    }
}
