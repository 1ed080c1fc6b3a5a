package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The server south is gone for good, and its key is revoked. */
@Tag("slow")
class RetiredServerTest extends FederationFixture {
    @Test
    void revokedServerIsNotCountedAsUnreachable() throws Exception {
        addSouth();
        federation.stopServer("south");
        TrainingRun.sendMessages(alice, roomId, 1);
        waitUntil(() -> readUnreachableCount() == 1);

        Path revocation = directory.resolve("south.revocation");
        LocalFederation.runCommand(
                "federation",
                "revoke",
                "--dir",
                federation.getRootDirectory(),
                "south",
                "--generation",
                1,
                "--output",
                revocation);
        runOn("north", "key", "announce-revocation", revocation);
        alice.post("/rooms/" + roomId + "/kick", Map.of("user_id", "@bob:south"));
        waitUntil(() -> runOn("north", "overview").contains(" 0 unreachable"));

        assertThat(readUnreachableCount()).as("weft_peers_unreachable").isZero();
    }

    private double readUnreachableCount() {
        String prefix = "weft_peers_unreachable ";
        try {
            return fetchPath("/metrics", "Bearer " + getToken())
                    .body()
                    .lines()
                    .filter(line -> line.startsWith(prefix))
                    .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                    .findFirst()
                    .orElseThrow();
        } catch (Exception e) {
            throw new IllegalStateException("GET /metrics failed", e);
        }
    }
}
