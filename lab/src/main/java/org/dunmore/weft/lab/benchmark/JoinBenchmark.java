package org.dunmore.weft.lab.benchmark;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.dunmore.weft.lab.cluster.Cluster;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.cluster.ResourceUsage;
import org.dunmore.weft.lab.load.Tasks;
import org.dunmore.weft.lab.load.TextGenerator;
import org.dunmore.weft.lab.load.Traffic;
import org.dunmore.weft.lab.matrix.HttpEndpoint;
import org.dunmore.weft.lab.matrix.MatrixClient;

/**
 * Fills a room through four real servers, and then times the join of a user on each of three others, which have just
 * started. Every server has one core. The arguments are the number of messages and a new directory.
 * Needs root (docs/performance.md).
 */
public final class JoinBenchmark {
    private static final int WRITER_COUNT = 4;
    private static final int JOINER_COUNT = 3;
    private static final int CONNECTION_COUNT = 64;
    private static final long SETTLE_MILLIS = 10_000;

    private JoinBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        int messageCount = Integer.parseInt(arguments[0]);
        ClusterSpec spec = new ClusterSpec();
        spec.serverCount = WRITER_COUNT + JOINER_COUNT;
        spec.pinToOneCore = true;
        EventLoopGroup eventLoops = HttpEndpoint.createEventLoops("benchmark", 1);
        try (Cluster cluster = Cluster.launchCluster(spec, Path.of(arguments[1]))) {
            List<MatrixClient> users = cluster.getServers().stream()
                    .map(server -> new HttpEndpoint(eventLoops, server.clientUrl(), CONNECTION_COUNT))
                    .map(endpoint ->
                            MatrixClient.registerUser(endpoint, "user", null).join())
                    .toList();
            String sourceName = cluster.getServers().getFirst().name();
            String roomId = users.getFirst().createRoom("history", null).join();
            List<MatrixClient> writers = users.subList(0, WRITER_COUNT);
            writers.forEach(writer -> writer.joinRoom(roomId, sourceName).join());
            List<String> lastIds = sendMessages(writers, roomId, messageCount);
            for (int index = WRITER_COUNT; index < users.size(); index++) {
                Thread.sleep(SETTLE_MILLIS);
                MatrixClient joiner = users.get(index);
                ResourceUsage before =
                        requireNonNull(cluster.readResourceUsage().get(index));
                long startNanos = System.nanoTime();
                joiner.joinRoom(roomId, sourceName).join();
                double seconds = (System.nanoTime() - startNanos) / 1e9;
                ResourceUsage after = requireNonNull(cluster.readResourceUsage().get(index));
                lastIds.forEach(eventId -> joiner.getEvent(roomId, eventId).join());
                System.out.printf(
                        Locale.ROOT,
                        "join %.2f s, %.2f s of the joiner's CPU, %.0f MiB peak%n",
                        seconds,
                        after.cpuSeconds() - before.cpuSeconds(),
                        after.peakRssMib());
            }
        } finally {
            var _ = eventLoops.shutdownGracefully();
        }
    }

    /** Returns the ID of the last message on each connection. */
    private static List<String> sendMessages(List<MatrixClient> writers, String roomId, int messageCount) {
        TextGenerator text = new TextGenerator(new Traffic(1, 1, 55, 450, Traffic.Text.ENGLISH, 0, 0));
        int connectionCount = writers.size() * CONNECTION_COUNT;
        return Tasks.mapItems(IntStream.range(0, connectionCount).boxed().toList(), connectionCount, connection -> {
            RandomGenerator random = new SplittableRandom(connection);
            String eventId = "";
            for (int number = connection; number < messageCount; number += connectionCount) {
                eventId = writers.get(connection % writers.size())
                        .sendMessage(roomId, "t" + number, MatrixClient.createTextContent(text.generateBody(random)))
                        .join();
            }
            return eventId;
        });
    }
}
