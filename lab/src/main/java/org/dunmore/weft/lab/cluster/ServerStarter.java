package org.dunmore.weft.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.lab.network.Network;

/** Starts server processes from the release that {@code ./weft} built, and tells when they serve. */
final class ServerStarter {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final int PROBE_TIMEOUT_MILLIS = 2000;
    private static final int LOG_TAIL_LINES = 20;

    private final ClusterSpec spec;
    private final Network network;
    private final ServerFiles files;

    ServerStarter(ClusterSpec spec, Network network, ServerFiles files) {
        this.spec = spec;
        this.network = network;
        this.files = files;
    }

    /** Every program of the command replaces itself with the next, so the PID is the server's. */
    ProcessId startProcess(int index) throws IOException {
        List<String> command = new ArrayList<>(List.of("setsid"));
        command.addAll(network.getCommandPrefix(index));
        if (spec.pinToOneCore) {
            command.addAll(List.of("taskset", "--cpu-list", Integer.toString(selectCore(index))));
        }
        command.add(findLauncher().toString());
        ProcessBuilder builder = new ProcessBuilder();
        String behavior = spec.hostileBehaviors.get(index);
        Long skewSeconds = spec.clockSkewSeconds.get(index);
        List<String> jvmOptions = new ArrayList<>(spec.jvmOptions);
        if (skewSeconds != null) {
            jvmOptions.add("-D" + SkewedClock.SKEW_PROPERTY + "=" + skewSeconds);
        }
        if (behavior != null) {
            builder.environment().put("WEFT_LAB_MAIN", "org.dunmore.weft.lab.hostile.HostileMain");
            command.addAll(List.of("--behavior", behavior));
        } else if (skewSeconds != null) {
            builder.environment().put("WEFT_LAB_MAIN", SkewedServerMain.class.getName());
        } else {
            command.add("server");
        }
        command.addAll(List.of("--config", files.getConfigFile(index).toString()));
        builder.environment().put("WEFT_JVM_OPTIONS", String.join(" ", jvmOptions));
        Process process = builder.command(command)
                .directory(files.getServerDirectory(index).toFile())
                .redirectInput(Path.of("/dev/null").toFile())
                .redirectOutput(Redirect.appendTo(files.getLogFile(index).toFile()))
                .redirectErrorStream(true)
                .start();
        return ProcessId.findProcess(process.pid());
    }

    private static Path findLauncher() throws IOException {
        String release = System.getenv("WEFT_RELEASE");
        if (release == null) {
            throw new IOException(
                    "WEFT_RELEASE is not set: run through ./weft, or set it to the output of ./weft build");
        }
        return Path.of(release, "weft");
    }

    private int selectCore(int index) {
        String coreList = ProcessId.readField(ProcessHandle.current().pid(), "Cpus_allowed_list")
                .orElseThrow();
        List<Integer> cores = List.copyOf(IndexRanges.parseIndexes(coreList, Integer.MAX_VALUE));
        return cores.get(spec.listLocalIndexes().indexOf(index) % cores.size());
    }

    /** Returns whether the server answers clients. Throws if it exited, or if it was started too long ago. */
    boolean checkServing(int index, ProcessId process, Instant startTime) throws IOException {
        if (!process.checkRunning()) {
            throw new IOException(describeFailure(index, "exited at start-up"));
        }
        if (Instant.now().isAfter(startTime.plus(START_TIMEOUT))) {
            throw new IOException(describeFailure(index, "did not serve within " + START_TIMEOUT.toSeconds() + " s"));
        }
        HttpURLConnection connection = (HttpURLConnection) files.buildEndpoint(index)
                .clientUrl()
                .resolve("/_matrix/client/versions")
                .toURL()
                .openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
        connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
        try {
            return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
        } catch (IOException _) {
            return false;
        } finally {
            connection.disconnect();
        }
    }

    String describeFailure(int index, String failure) throws IOException {
        Path logFile = files.getLogFile(index);
        List<String> lines =
                new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
        return "server %d %s; %s ends with:%n%s"
                .formatted(
                        index,
                        failure,
                        logFile,
                        String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size())));
    }
}
