package org.dunmore.weft.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.dunmore.weft.lab.matrix.HttpEndpoint;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.dunmore.weft.lab.network.Commands;
import org.dunmore.weft.lab.network.Link;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two real servers, on a path that drops large packets without an ICMP error. Only the receiver can dial. */
@Tag("slow")
class SmallMtuTest {
    private static final int TIMEOUT_MILLIS = 60_000;

    @Test
    void largeMessageAndFileArrive(@TempDir Path directory) throws IOException, InterruptedException {
        assumeTrue(System.getenv("WEFT_RELEASE") != null, "needs the release that ./weft test builds");
        assumeTrue(System.getProperty("user.name").equals("root"), "network namespaces need root");
        ClusterSpec spec = new ClusterSpec();
        spec.serverCount = 2;
        spec.natServers = Set.of(1);
        spec.sites = Map.of("hub", Set.of(0), "camp", Set.of(1));
        spec.links = List.of(new Link("hub", "camp", 30, 10, 0));
        try (EventLoopGroup eventLoops = HttpEndpoint.createEventLoops("test", 1);
                Cluster cluster = Cluster.launchCluster(spec, directory)) {
            List<MatrixClient> clients = cluster.getServers().stream()
                    .map(server -> new HttpEndpoint(eventLoops, server.clientUrl(), 1))
                    .map(endpoint ->
                            MatrixClient.registerUser(endpoint, "user", null).join())
                    .toList();
            String roomId = clients.getFirst().createRoom("room", null).join();
            var _ = clients.getLast()
                    .joinRoom(roomId, cluster.getServers().getFirst().name())
                    .join();
            MatrixClient sender = clients.getFirst();
            MatrixClient receiver = clients.getLast();
            byte[] bytes = new byte[30_000];
            new Random(1).nextBytes(bytes);
            String uri = sender.uploadFile(bytes).join();

            dropLargePackets(cluster, 1400);
            String eventId = sender.sendMessage(
                            roomId,
                            "1",
                            MatrixClient.createTextContent(Base64.getEncoder().encodeToString(bytes))
                                    .put("url", uri))
                    .join();

            awaitEvent(receiver, roomId, eventId);
            assertThat(receiver.downloadFile(uri, TIMEOUT_MILLIS).join()).isEqualTo(bytes);
        }
    }

    private static void dropLargePackets(Cluster cluster, int mtu) throws IOException {
        List<String> command = Stream.concat(
                        cluster.getNetwork().getCommandPrefix(0).stream(), Stream.of("nft", "-f", "-"))
                .toList();
        var _ = Commands.runCommand(command, """
                table ip small_mtu {
                  chain input {
                    type filter hook input priority -1;
                    tcp sport 8448 meta length > %1$d drop
                    tcp dport 8448 meta length > %1$d drop
                  }
                }
                """.formatted(mtu));
    }

    private static void awaitEvent(MatrixClient client, String roomId, String eventId) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS);
        while (client.getEvent(roomId, eventId)
                .handle((_, failure) -> failure != null)
                .join()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("nanoseconds left for event %s", eventId)
                    .isPositive();
            Thread.sleep(100);
        }
    }
}
