package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.File;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The deleted copy of an upload stays in the database's files until a purge. */
@Tag("slow")
class ErasedUploadBudgetTest extends FederationFixture {
    private static final int FILE_BYTES = 6 << 20;

    @Test
    void erasedUploadIsPurgedAndLeavesTheMirror() throws Exception {
        addSouth();
        File dataDirectory = directory.resolve("north/data").toFile();
        byte[] content = new byte[FILE_BYTES];
        new Random(1).nextBytes(content);
        String eventId = MediaTest.citeFile(alice, roomId, MediaTest.uploadFile(alice, content));
        waitUntil(() -> getStatus("south").at("/server_log/hosted_bytes/north").asLong(0) > FILE_BYTES);
        federation.stopServer("north");
        federation.editConfig("north", "[storage]", "[storage]\nbudget_mib = 6\narchives = [\"hq\", \"vault\"]");
        federation.startServer("north");
        assertThat(measureDatabaseBytes(dataDirectory)).isGreaterThan(FILE_BYTES);

        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());

        waitUntil(() -> measureDatabaseBytes(dataDirectory) < FILE_BYTES / 2);
        assertThat(getStatus("north").at("/storage/problems").toString()).doesNotContain("budget");
    }

    private JsonNode getStatus(String serverName) {
        return federation.createAdminClient(serverName).get("/status");
    }

    private static long measureDatabaseBytes(File file) {
        File[] children = file.listFiles();
        if (children == null) {
            return file.length();
        }
        return Arrays.stream(children)
                .filter(child -> !child.getName().equals("media"))
                .mapToLong(ErasedUploadBudgetTest::measureDatabaseBytes)
                .sum();
    }
}
