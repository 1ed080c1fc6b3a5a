package org.dunmore.weft.lab.cluster;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.lab.network.Flow;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} subcommands, which control a cluster that outlives each of them. */
@Command(name = "cluster", description = "Run server processes on this machine and cut the network between them.")
public final class ClusterCommand {
    interface Action {
        void run(Cluster cluster) throws IOException;
    }

    interface ServerAction {
        void run(Cluster cluster, Set<Integer> indexes) throws IOException;
    }

    static final class Directory {
        @Option(names = "--dir", required = true, description = "The cluster's directory.")
        Path path = Path.of("");

        /** Holds a file lock, because each command rewrites the cluster's state. */
        void runAttached(Action action) throws IOException {
            if (!Files.isDirectory(path)) {
                throw new IOException("--dir " + path + " is not a directory");
            }
            try (FileChannel lockFile = FileChannel.open(
                    path.resolve("launcher.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lockFile.lock();
                action.run(Cluster.attachCluster(path));
            }
        }
    }

    static final class Servers {
        @Mixin
        Directory directory = new Directory();

        @Parameters(paramLabel = "INDEXES", description = "Server indexes, such as 3,7 or 0-9.")
        String indexes = "";

        void runAttached(ServerAction action) throws IOException {
            directory.runAttached(cluster -> action.run(cluster, parseIndexes(cluster, indexes)));
        }
    }

    private static Set<Integer> parseIndexes(Cluster cluster, String text) {
        return IndexRanges.parseIndexes(text, cluster.getServers().size());
    }

    @Command(name = "up", description = "Start the servers, and write cluster.json when all serve.")
    void bringUp(
            @Mixin Directory directory,
            @Option(names = "--servers", required = true, paramLabel = "N") int serverCount,
            @Option(names = "--pin", description = "Pin each server to one core.") boolean pinToOneCore,
            @Option(names = "--own-disks", description = "Give each server a file system, so that it can lose power.")
                    boolean hasOwnDisks,
            @Option(names = "--hostile", paramLabel = "INDEX=BEHAVIOR", description = "Run a hostile server.") @Nullable
                    Map<Integer, String> hostileBehaviors,
            @Option(names = "--site", paramLabel = "NAME=INDEXES", description = "Give servers a site label.") @Nullable
                    Map<String, String> sites)
            throws IOException {
        ClusterSpec spec = new ClusterSpec();
        spec.serverCount = serverCount;
        spec.seed = new SecureRandom().nextLong();
        spec.pinToOneCore = pinToOneCore;
        spec.powerLossServers = hasOwnDisks ? Set.copyOf(spec.listLocalIndexes()) : Set.of();
        spec.hostileBehaviors = requireNonNullElse(hostileBehaviors, Map.of());
        spec.sites = new LinkedHashMap<>();
        requireNonNullElse(sites, Map.<String, String>of())
                .forEach((name, indexes) -> spec.sites.put(name, IndexRanges.parseIndexes(indexes, serverCount)));
        Cluster.launchCluster(spec, directory.path).detachCluster();
        System.out.println(serverCount + " servers are up; see " + directory.path.resolve("cluster.json"));
    }

    @Command(name = "cut", description = "Silently drop all federation packets between the groups.")
    void cutGroups(
            @Mixin Directory directory,
            @Option(names = "--one-way", description = "Drop only what a group sends to the groups after it.")
                    boolean oneWay,
            @Parameters(arity = "2..*", paramLabel = "GROUP", description = "Server indexes, such as 0-9,12.")
                    List<String> groups)
            throws IOException {
        directory.runAttached(cluster -> cluster.cutGroups(
                groups.stream().map(group -> parseIndexes(cluster, group)).toList(), oneWay));
    }

    @Command(name = "heal", description = "Remove the cut.")
    void healNetwork(@Mixin Directory directory) throws IOException {
        directory.runAttached(Cluster::healNetwork);
    }

    @Command(name = "status", description = "Print each server's state, and the cut.")
    void printStatus(@Mixin Directory directory) throws IOException {
        directory.runAttached(cluster -> {
            System.out.printf(
                    "%5s  %-16s %-8s %12s %8s  %s%n", "index", "name", "state", "peak RSS MiB", "CPU s", "URL");
            cluster.readResourceUsage().forEach((index, usage) -> {
                ServerEndpoint server = cluster.getServers().get(index);
                System.out.printf(
                        "%5d  %-16s %-8s %12.0f %8.1f  %s%n",
                        index,
                        server.name(),
                        cluster.describeStatus(index),
                        usage.peakRssMib(),
                        usage.cpuSeconds(),
                        server.clientUrl());
            });
            if (cluster.listDroppedFlows().isEmpty()) {
                System.out.println("no cut; bytes across the last cut since its heal: " + cluster.readCutBytes());
            }
            for (Flow flow : cluster.listDroppedFlows()) {
                System.out.println("dropped: from " + IndexRanges.formatIndexes(flow.sources()) + " to "
                        + IndexRanges.formatIndexes(flow.destinations()));
            }
        });
    }

    @Command(name = "down", description = "Kill the servers and remove their network. Data and logs stay.")
    void takeDown(@Mixin Directory directory) throws IOException {
        directory.runAttached(Cluster::close);
    }

    @Command(name = "kill", description = "Send SIGKILL to servers.")
    void killServers(@Mixin Servers servers) throws IOException {
        servers.runAttached(Cluster::killServers);
    }

    @Command(name = "power-off", description = "Kill servers and discard their unsynced writes. Needs --own-disks.")
    void powerOffServers(@Mixin Servers servers) throws IOException {
        servers.runAttached((cluster, indexes) -> {
            cluster.powerOffServers(indexes);
            cluster.killServers(indexes);
        });
    }

    @Command(name = "start", description = "Start killed servers, and return when they serve.")
    void startServers(@Mixin Servers servers) throws IOException {
        servers.runAttached(Cluster::startServers);
    }

    @Command(name = "pause", description = "Send SIGSTOP to servers.")
    void pauseServers(@Mixin Servers servers) throws IOException {
        servers.runAttached(Cluster::pauseServers);
    }

    @Command(name = "resume", description = "Send SIGCONT to servers.")
    void resumeServers(@Mixin Servers servers) throws IOException {
        servers.runAttached(Cluster::resumeServers);
    }
}
