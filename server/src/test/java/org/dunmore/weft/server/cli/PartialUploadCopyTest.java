package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Ten users have each uploaded 1.5 MB to north when its only replica, south, connects with space for 8 MiB. */
@Tag("slow")
class PartialUploadCopyTest extends FederationFixture {
    private static final int FILE_COUNT = 10;
    private static final int FILE_BYTES = 1_500_000;
    private static final int MIN_COPY_COUNT = 3;

    @Test
    void concurrentCopiesCompleteAsFarAsTheReplicaHasSpace() throws Exception {
        federation.addServer("south");
        federation.stopServer("south");
        federation.editConfig("south", "[storage]", "[storage]\nbudget_mib = 160");
        for (int index = 0; index < FILE_COUNT; index++) {
            JsonClient user = index == 0 ? alice : federation.registerUser("north", "user" + index);
            String uri = MediaTest.uploadFile(user, MediaTest.createContent(FILE_BYTES));
            MediaTest.citeFile(user, TrainingRun.createRoom(user, "files"), uri);
        }

        federation.startServer("south");
        ServerConfig replicaConfig = ServerConfig.load(federation.getConfigFile("south"));
        String seed = HostAndPort.format(replicaConfig.federation().listen());
        federation.editConfig("north", "seeds = []", "seeds = [\"%s\"]".formatted(seed));
        waitUntil(() -> getLogCount("south", "hosted_bytes/north") > MIN_COPY_COUNT * FILE_BYTES);
        for (int attempt = 0; attempt < 50 && countCompleteCopies() < MIN_COPY_COUNT; attempt++) {
            Thread.sleep(100);
        }

        assertThat(countCompleteCopies())
                .as("complete copies in %d hosted bytes", getLogCount("south", "hosted_bytes/north"))
                .isGreaterThanOrEqualTo(MIN_COPY_COUNT);
    }

    private long countCompleteCopies() {
        return FILE_COUNT - getLogCount("north", "unarchived_uploads");
    }

    private long getLogCount(String serverName, String path) {
        return federation
                .createAdminClient(serverName)
                .get("/status")
                .at("/server_log/" + path)
                .asLong(0);
    }
}
