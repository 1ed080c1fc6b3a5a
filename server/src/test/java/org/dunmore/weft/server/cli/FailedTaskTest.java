package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.concurrent.atomic.AtomicBoolean;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ProtocolDecorator;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.StoredRows;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A request that fails half way commits nothing, and verification finds what such a request could leave. */
class FailedTaskTest extends FederationFixture {
    @Test
    void verifyFindsAWrongSampleOfTheBranchIndex() {
        federation.stopServer("north");
        StoredRows.putValue(directory.resolve("north/data"), Table.BRANCH_INDEX.createKey(0, 0, 10), new byte[] {20});
        assertThatThrownBy(() -> runOn("north", "verify")).hasMessageContaining("branch index of room");
    }

    @Test
    void failedAppendIsNotCommitted() throws Exception {
        JsonNode expected = getSummary("north");
        federation.stopServer("north");
        AtomicBoolean armed = new AtomicBoolean(true);
        ProtocolDecorator decorator = (node, _) -> {
            node.getRooms().addAppendListener(_ -> {
                if (armed.getAndSet(false)) {
                    throw new UnsatisfiedLinkError("injected");
                }
            });
            return node;
        };
        try (var _ = Server.start(ServerConfig.load(federation.getConfigFile("north")), new SystemTime(), decorator)) {
            assertThatThrownBy(() -> TrainingRun.sendMessages(alice, roomId, 1)).isInstanceOf(ConfigException.class);
            assertThat(armed).isFalse();
            waitUntil(() -> catchThrowable(() -> getSummary("north")) == null);
            assertThat(getSummary("north")).isEqualTo(expected);
            TrainingRun.sendMessages(alice, roomId, 1);
        }
        assertThat(runOn("north", "verify"))
                .contains(expected.path("event_count").asInt() + 1 + " events");
    }
}
