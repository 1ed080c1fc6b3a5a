package org.dunmore.weft.lab.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import org.dunmore.weft.lab.cluster.Cluster;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.network.Commands;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code demo} subcommand. */
@Command(name = "demo", description = "Split and heal a small federation, then keep it up to try. Needs no root.")
public final class DemoCommand implements Callable<Integer> {
    @Option(names = "--exit", description = "Stop after the heal.")
    boolean exitAfterHeal;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterSpec spec = new ClusterSpec();
        spec.serverCount = Demo.USERNAMES.size();
        spec.seed = new SecureRandom().nextLong();
        spec.useProxy = true;
        Path directory = Files.createTempDirectory("weft-demo-");
        System.out.println("Starting " + spec.serverCount + " servers in " + directory);
        Cluster cluster = Cluster.launchCluster(spec, directory);
        Demo demo = new Demo(cluster);
        demo.runSplitAndHeal();
        // Only now, so that a failure leaves the servers' logs.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(cluster, directory)));
        if (!exitAfterHeal) {
            demo.runInteractively();
            Thread.currentThread().join();
        }
        return 0;
    }

    private static void removeCluster(Cluster cluster, Path directory) {
        try {
            cluster.close();
            Commands.runCommand("rm", "-rf", directory.toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
