package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.wire.Release;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** What north's operator and users learn of south, with which north shares no room. */
@Tag("slow")
class OverviewTest extends FederationFixture {
    private JsonClient bob;

    @BeforeEach
    void startSouth() throws Exception {
        federation.addServer("south");
        bob = federation.registerUser("south", "bob");
        setDisplayName("Zoé أحمد");
    }

    @Test
    void overviewKeepsTheLastReportOfAnUnreachableServer() throws Exception {
        waitUntil(() -> getSouthRow().at("/health/disk_free_mebibytes").asLong(0) > 0);
        String release = Release.CURRENT.toString();
        assertThat(LocalFederation.runCommand("--version")).contains("Weft " + release);
        assertThat(runOn("north", "overview"))
                .containsPattern("south +" + release + " +now +0 events +[\\d,]+ MiB, .* none")
                .contains("2 servers: 2 in contact, 0 unreachable", release + " on 2");

        federation.stopServer("south");
        waitUntil(() -> getSouthRow().path("contact").asString().equals("unreachable"));

        assertThat(runOn("north", "overview"))
                .containsPattern("Damage\nsouth +" + release + " +unreachable for at least .*, detected .* MiB");
        assertThat(runOn("north", "doctor")).contains("Weft " + release, "1 unreachable, including [south]");
        federation.startServer("south");
        waitUntil(() -> getSouthRow().path("contact").asString().equals("reachable"));
    }

    @Test
    void searchFindsUsersOfAnUnreachableServerAfterARestart() throws Exception {
        waitUntil(() -> searchUsers("zoe احمد").equals(List.of("@bob:south")));
        federation.stopServer("north");
        setDisplayName("Bob Okello");
        federation.stopServer("south");
        federation.startServer("north");

        waitUntil(() -> searchUsers("zoe").equals(List.of("@bob:south")));
        assertThat(searchUsers("okello")).isEmpty();

        federation.startServer("south");
        waitUntil(() -> searchUsers("okello").equals(List.of("@bob:south")));
        assertThat(searchUsers("zoe")).isEmpty();
        runOn("south", "user", "suspend", "bob");
        waitUntil(() -> searchUsers("bob").isEmpty());
    }

    @Test
    void operatorWithdrawsTheUserList() throws Exception {
        waitUntil(() -> !searchUsers("bob").isEmpty());
        federation.stopServer("south");
        Path file = federation.getConfigFile("south");
        Files.writeString(file, Files.readString(file).replace("# publish_users = true", "publish_users = false"));
        federation.startServer("south");

        waitUntil(() -> searchUsers("bob").isEmpty());
        assertThat(searchUsers("alice")).containsExactly("@alice:north");
    }

    private void setDisplayName(String name) {
        bob.sendRequest("PUT", "/profile/@bob:south/displayname", Map.of("displayname", name));
    }

    private List<String> searchUsers(String term) {
        return alice.post("/user_directory/search", Map.of("search_term", term))
                .path("results")
                .valueStream()
                .map(result -> result.path("user_id").asString())
                .toList();
    }

    private JsonNode getSouthRow() {
        return federation
                .createAdminClient("north")
                .get("/federation")
                .path("servers")
                .valueStream()
                .filter(row -> row.path("name").asString().equals("south"))
                .findAny()
                .orElse(MissingNode.getInstance());
    }
}
