package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.File;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The deleted copy of an upload stays in the database's files until a purge. */
@Tag("slow")
class ErasedUploadBudgetTest extends FederationFixture {
    private static final int FILE_BYTES = 6 << 20;

    private File dataDirectory;
    private String eventId;

    @BeforeEach
    void sendFile() throws Exception {
        addSouth();
        dataDirectory = directory.resolve("north/data").toFile();
        byte[] content = new byte[FILE_BYTES];
        new Random(1).nextBytes(content);
        eventId = MediaTest.citeFile(alice, roomId, MediaTest.uploadFile(alice, content));
        waitUntil(() -> getHostedBytes() > FILE_BYTES);
    }

    @Test
    void erasedUploadIsPurgedAndLeavesTheMirror() throws Exception {
        restartWithBudget();
        assertThat(measureDatabaseBytes(dataDirectory)).isGreaterThan(FILE_BYTES);

        redactFile();

        waitUntil(this::isPurged);
        assertThat(getProblems()).doesNotContain("budget");
    }

    @Test
    void uploadThatWasErasedBeforeARestartIsPurged() throws Exception {
        redactFile();
        waitUntil(() -> getHostedBytes() < FILE_BYTES / 2);

        restartWithBudget();

        waitUntil(() -> isPurged() || getProblems().contains("budget"));
        assertThat(getProblems()).doesNotContain("budget");
    }

    private void restartWithBudget() throws Exception {
        federation.stopServer("north");
        federation.editConfig("north", "[storage]", "[storage]\nbudget_mib = 6\narchives = [\"hq\", \"vault\"]");
        federation.startServer("north");
    }

    private void redactFile() {
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
    }

    private boolean isPurged() {
        return measureDatabaseBytes(dataDirectory) < FILE_BYTES / 2;
    }

    private String getProblems() {
        return getStatus("north").at("/storage/problems").toString();
    }

    private long getHostedBytes() {
        return getStatus("south").at("/server_log/hosted_bytes/north").asLong(0);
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
