package org.dunmore.weft.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.lab.matrix.HttpEndpoint;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Covers what the {@code cluster} subcommands do not reach. scripts/test-cluster.sh covers those. */
class ClusterTest {
    private static final Set<Integer> SERVER = Set.of(0);
    private static final long SKEW_SECONDS = 86_400;

    @Test
    void pinsSkewsAndReplacesDisks(@TempDir Path directory) throws IOException {
        assumeTrue(System.getenv("WEFT_RELEASE") != null, "needs the release that ./weft test builds");
        ClusterSpec spec = new ClusterSpec();
        spec.serverCount = 1;
        spec.useProxy = true;
        spec.pinToOneCore = true;
        spec.clockSkewSeconds = Map.of(0, SKEW_SECONDS);
        try (EventLoopGroup eventLoops = HttpEndpoint.createEventLoops("test", 1);
                Cluster cluster = Cluster.launchCluster(spec, directory)) {
            long pid = JsonMapper.shared()
                    .readTree(directory.resolve("cluster.json"))
                    .at("/servers/0/pid")
                    .asLong();
            assertThat(ProcessId.readField(pid, "Cpus_allowed_list").orElseThrow())
                    .matches("\\d+");

            HttpEndpoint endpoint =
                    new HttpEndpoint(eventLoops, cluster.getServers().getFirst().clientUrl(), 1);
            MatrixClient client =
                    MatrixClient.registerUser(endpoint, "sender", null).join();
            String roomId = client.createRoom("room", null).join();
            String earlyId = client.sendMessage(roomId, "1", MatrixClient.createTextContent("early"))
                    .join();
            cluster.snapshotDisks(SERVER);
            String lateId = client.sendMessage(roomId, "2", MatrixClient.createTextContent("late"))
                    .join();
            assertThatThrownBy(() -> cluster.restoreDisks(SERVER)).hasMessageContaining("must be killed");

            ResourceUsage firstUsage = cluster.readResourceUsage().get(0);
            cluster.killServers(SERVER);
            cluster.restoreDisks(SERVER);
            cluster.startServers(SERVER);
            long timestamp = JsonMapper.shared()
                    .readTree(client.getEvent(roomId, earlyId).join())
                    .required("origin_server_ts")
                    .asLong();
            assertThat((timestamp - System.currentTimeMillis()) / 1000).isBetween(SKEW_SECONDS - 3600, SKEW_SECONDS);
            assertThatThrownBy(client.getEvent(roomId, lateId)::join).hasMessageContaining("M_NOT_FOUND");
            assertThat(cluster.readResourceUsage().get(0).cpuSeconds()).isGreaterThan(firstUsage.cpuSeconds());

            cluster.killServers(SERVER);
            cluster.wipeDisks(SERVER);
            assertThat(cluster.describeCrashes()).isEmpty();
            cluster.startServers(SERVER);
            // Until the operator accepts the loss, a replica may still return the login and the account.
            assertThatThrownBy(client.getEvent(roomId, earlyId)::join).hasMessageContaining("WEFT_CATCHING_UP");
            assertThatThrownBy(MatrixClient.registerUser(endpoint, "sender", null)::join)
                    .hasMessageContaining("WEFT_CATCHING_UP");
            ServerEndpoint server = cluster.getServers().getFirst();
            new HttpEndpoint(eventLoops, server.adminUrl(), 1)
                    .sendRequest(HttpMethod.POST, "/_weft/admin/v1/data_loss/accept", server.adminToken(), new byte[0])
                    .join();
            var _ = MatrixClient.registerUser(endpoint, "sender", null).join();
            assertThatThrownBy(client.getEvent(roomId, earlyId)::join).hasMessageContaining("M_UNKNOWN_TOKEN");
        }
    }
}
