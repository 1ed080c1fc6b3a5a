package org.dunmore.weft.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.federation.admission.Penalty;
import org.dunmore.weft.lab.network.Commands;
import org.dunmore.weft.lab.network.Flow;
import org.dunmore.weft.lab.network.MultiHostNetwork;
import org.dunmore.weft.lab.network.NamespaceNetwork;
import org.dunmore.weft.lab.network.Network;
import org.dunmore.weft.lab.network.ProxyNetwork;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Server processes and the firewall between them. Methods take indexes of the whole cluster and act on those that run
 * on this host, so in a multi-host run every host makes the same calls. Thread-safe.
 */
public final class Cluster implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(60);
    private static final Map<Penalty.Kind, String> PENALTY_PREFIXES = Map.of(
            Penalty.Kind.THROTTLE, "WARN Connection - Delaying ",
            Penalty.Kind.REFUSAL, "WARN Connection - Refusing ",
            Penalty.Kind.SUSPENSION, "WARN Subscription - Throttling ");
    private static final int MAX_STARTING_SERVERS = 2 * Runtime.getRuntime().availableProcessors();

    private final Path directory;
    private final ClusterState state;
    private final Network network;
    private final ServerFiles files;
    private final ServerStarter starter;
    private final List<ServerEndpoint> servers;

    /** Set before the lock is taken, so that a start in progress gives way to {@link #close}. */
    private volatile boolean closing;

    private boolean closed;
    private boolean owned;
    private @Nullable Process reaper;

    private Cluster(Path directory, ClusterState state) throws IOException {
        this.directory = directory;
        this.state = state;
        ClusterSpec spec = state.spec;
        if (spec.useProxy) {
            network = new ProxyNetwork(spec.serverCount);
        } else if (spec.hosts.isEmpty()) {
            network = new NamespaceNetwork(
                    state.namespace, state.namespaceSlot, spec.serverCount, spec.sites, spec.links, spec.seed);
        } else {
            network = new MultiHostNetwork(resolveHosts(spec), spec.hostIndex, spec.serverCount, spec::getHostIndexOf);
        }
        files = new ServerFiles(directory, spec, network);
        starter = new ServerStarter(spec, network, files);
        servers = IntStream.range(0, spec.serverCount)
                .mapToObj(files::buildEndpoint)
                .toList();
    }

    private static List<String> resolveHosts(ClusterSpec spec) throws IOException {
        List<String> addresses = new ArrayList<>();
        for (String host : spec.hosts) {
            addresses.add(Stream.of(InetAddress.getAllByName(host))
                    .filter(Inet4Address.class::isInstance)
                    .map(InetAddress::getHostAddress)
                    .findFirst()
                    .orElseThrow(() -> new IOException("host " + host + " has no IPv4 address")));
        }
        if (Set.copyOf(addresses).size() < addresses.size()) {
            throw new IOException("hosts " + spec.hosts + " repeat an address: " + addresses);
        }
        return addresses;
    }

    /**
     * Starts this host's servers in {@code directory} and returns when all serve. They end with this process, unless
     * {@link #detachCluster} is called.
     */
    public static Cluster launchCluster(ClusterSpec spec, Path directory) throws IOException {
        spec.validateFields();
        Path absoluteDirectory = Files.createDirectories(directory).toRealPath();
        if (Files.exists(absoluteDirectory.resolve("servers"))) {
            throw new IOException(directory + " holds an earlier cluster: take it down and delete it, or use another");
        }
        ClusterState state = new ClusterState();
        state.spec = spec;
        if (spec.hosts.isEmpty() && !spec.useProxy) {
            state.namespaceSlot = NamespaceNetwork.allocateSlot(state.namespace);
        }
        Cluster cluster = new Cluster(absoluteDirectory, state);
        try {
            cluster.bringUp();
        } catch (IOException | RuntimeException e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }

    /** Refers to the cluster that another process launched in {@code directory}. */
    static Cluster attachCluster(Path directory) throws IOException {
        return new Cluster(directory.toRealPath(), ClusterState.load(directory));
    }

    private synchronized void bringUp() throws IOException {
        owned = true;
        Runtime.getRuntime().addShutdownHook(new Thread(this::closeIfOwned));
        saveState();
        reaper = new ProcessBuilder(Commands.buildJavaCommand(Reaper.class, directory.toString()))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("reaper.log").toFile())
                .start();
        network.configureNetwork();
        if (state.spec.appliesInitialWindow()) {
            network.applyInitialWindow();
        }
        files.createFiles();
        Set<Integer> seedsFirst = new LinkedHashSet<>(state.spec.listSeedServers());
        seedsFirst.addAll(state.spec.listLocalIndexes());
        startServers(seedsFirst);
    }

    /** Applies or lifts {@link ClusterSpec#diskSpeeds}. A new cluster's disks have their full speed. */
    public void throttleDisks(boolean isThrottled) {
        files.throttleDisks(isThrottled);
    }

    /** Lets the cluster outlive this process. */
    synchronized void detachCluster() {
        owned = false;
        if (reaper != null) {
            // Process.destroy would also close the reaper's standard input.
            reaper.toHandle().destroyForcibly();
        }
    }

    private void closeIfOwned() {
        closing = true;
        synchronized (this) {
            try {
                if (owned) {
                    close();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Returns the servers of all hosts, by index. */
    public List<ServerEndpoint> getServers() {
        return servers;
    }

    /** Returns the network, for its counters and links. Change its rules only through this class. */
    public Network getNetwork() {
        return network;
    }

    /** Returns the PEM file of the federation's root certificate. */
    public Path getRootCertificateFile() {
        return files.getRootCertificateFile();
    }

    /** Returns the TOML file of a server of this host. */
    public Path getConfigFile(int index) {
        return files.getConfigFile(index);
    }

    /** Atomically replaces the last cut. With {@code oneWay}, drops only what a group sends to the groups after it. */
    public synchronized void cutGroups(List<? extends Set<Integer>> groups, boolean oneWay) throws IOException {
        state.cut = Flow.listBetween(groups, oneWay);
        applyRules();
    }

    /** Also drops the packets between {@code first} and {@code second}, in both directions, until the next heal. */
    public synchronized void blockPair(Set<Integer> first, Set<Integer> second) throws IOException {
        Flow flow = new Flow(first, second);
        state.blocks.addAll(List.of(flow, flow.reverse()));
        applyRules();
    }

    /** Removes the cut and the blocks, and restarts the count of {@link #readCutBytes}. */
    public synchronized void healNetwork() throws IOException {
        if (!listDroppedFlows().isEmpty()) {
            state.counted = listDroppedFlows().stream()
                    .flatMap(flow -> Stream.of(flow, flow.reverse()))
                    .distinct()
                    .toList();
        }
        state.cut = List.of();
        state.blocks.clear();
        applyRules();
    }

    synchronized List<Flow> listDroppedFlows() {
        return Stream.concat(state.cut.stream(), state.blocks.stream()).toList();
    }

    private void applyRules() throws IOException {
        List<Flow> dropped = new ArrayList<>(listDroppedFlows());
        if (!state.poweredOff.isEmpty()) {
            Flow flow = new Flow(
                    state.poweredOff,
                    Set.copyOf(IntStream.range(0, servers.size()).boxed().toList()));
            dropped.addAll(List.of(flow, flow.reverse()));
        }
        network.setRules(dropped, state.counted);
        saveState();
    }

    /**
     * Returns the IP bytes that this host's servers received across the last healed cut since its heal. A later cut,
     * block, power loss or start after one restarts the count.
     */
    public long readCutBytes() throws IOException {
        return network.readCountedBytes();
    }

    /** Returns the federation IP bytes that each server of this host has sent and received, by index. */
    public Map<Integer, Long> readFederationBytes() throws IOException {
        return network.readServerBytes();
    }

    /**
     * Stops the processes, discards their unsynced writes and drops their packets until they are started. Call {@link
     * #killServers} once every host has done this, so that no peer sees a connection close.
     */
    public synchronized void powerOffServers(Set<Integer> indexes) throws IOException {
        if (!state.spec.powerLossServers.containsAll(indexes)) {
            throw new IOException("servers " + indexes + " cannot all lose power: only " + state.spec.powerLossServers
                    + " have their own disks");
        }
        pauseServers(indexes);
        for (int index : filterLocal(indexes)) {
            files.getLoopDisk(index).shutDownFileSystem();
        }
        state.poweredOff.addAll(indexes);
        applyRules();
    }

    /** Returns whether one of {@code indexes} lost power and has not been started. */
    public synchronized boolean isAnyPoweredOff(Set<Integer> indexes) {
        return !Collections.disjoint(indexes, state.poweredOff);
    }

    /** Sends SIGKILL and waits for the exits. */
    public synchronized void killServers(Set<Integer> indexes) throws IOException {
        List<Integer> started =
                indexes.stream().filter(state.processes::containsKey).toList();
        started.forEach(index -> state.pastUsage.put(index, readUsage(index)));
        signalServers(indexes, "KILL", process -> !process.checkRunning());
        started.forEach(state.processes::remove);
        for (int index : filterLocal(indexes)) {
            if (state.poweredOff.contains(index)) {
                files.getLoopDisk(index).recoverFileSystem();
            }
        }
        saveState();
    }

    /** Starts those that are not running, and returns when they serve. */
    public synchronized void startServers(Set<Integer> indexes) throws IOException {
        if (state.poweredOff.removeAll(indexes)) {
            applyRules();
        }
        Deque<Integer> waiting = new ArrayDeque<>(filterLocal(indexes));
        waiting.removeIf(index -> findRunningProcess(index).isPresent());
        Map<Integer, Instant> startTimes = new LinkedHashMap<>();
        while (!waiting.isEmpty() || !startTimes.isEmpty()) {
            if (closing) {
                throw new IOException("cluster in " + directory + " is going down");
            }
            while (!waiting.isEmpty() && startTimes.size() < MAX_STARTING_SERVERS) {
                int index = waiting.remove();
                state.processes.put(index, starter.startProcess(index));
                startTimes.put(index, Instant.now());
                saveState();
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            for (var iterator = startTimes.entrySet().iterator(); iterator.hasNext(); ) {
                var entry = iterator.next();
                ProcessId process = requireNonNull(state.processes.get(entry.getKey()));
                if (starter.checkServing(entry.getKey(), process, entry.getValue())) {
                    iterator.remove();
                }
            }
        }
    }

    public synchronized void pauseServers(Set<Integer> indexes) throws IOException {
        signalServers(indexes, "STOP", process -> process.checkPaused() || !process.checkRunning());
    }

    public synchronized void resumeServers(Set<Integer> indexes) throws IOException {
        signalServers(indexes, "CONT", process -> !process.checkPaused());
    }

    private void signalServers(Set<Integer> indexes, String signal, Predicate<ProcessId> hasReacted)
            throws IOException {
        List<ProcessId> processes = indexes.stream()
                .flatMap(index -> findRunningProcess(index).stream())
                .collect(Collectors.toCollection(ArrayList::new));
        // The exit status is ignored: a process may exit by itself just before the signal.
        List<String> pids =
                processes.stream().map(process -> Long.toString(process.pid())).toList();
        Commands.runCommand(
                Commands.concatenateArguments(List.of("sh", "-c", "kill -s \"$@\" || true", "sh", signal), pids), "");
        Instant deadline = Instant.now().plus(SIGNAL_TIMEOUT);
        processes.removeIf(hasReacted);
        while (!processes.isEmpty()) {
            if (Instant.now().isAfter(deadline)) {
                throw new IOException(processes + " did not react to SIG" + signal + " within " + SIGNAL_TIMEOUT);
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            processes.removeIf(hasReacted);
        }
    }

    /** Copies the data directories. A running server is paused for the copy, which is then that of a crash. */
    public synchronized void snapshotDisks(Set<Integer> indexes) throws IOException {
        Set<Integer> running = indexes.stream()
                .filter(index -> describeStatus(index).equals("running"))
                .collect(Collectors.toSet());
        pauseServers(running);
        for (int index : filterLocal(indexes)) {
            replaceDirectory(files.getDataDirectory(index), files.getSnapshotDirectory(index));
        }
        resumeServers(running);
    }

    /** Replaces the data directories of killed servers with their last snapshots. */
    public synchronized void restoreDisks(Set<Integer> indexes) throws IOException {
        for (int index : filterLocal(indexes)) {
            requireKilled(index);
            replaceDirectory(files.getSnapshotDirectory(index), files.getDataDirectory(index));
        }
    }

    /** Deletes the data directories of killed servers. Keys and configuration stay. */
    public synchronized void wipeDisks(Set<Integer> indexes) throws IOException {
        for (int index : filterLocal(indexes)) {
            requireKilled(index);
            Commands.runCommand("rm", "-rf", files.getDataDirectory(index).toString());
        }
    }

    private void requireKilled(int index) {
        if (findRunningProcess(index).isPresent()) {
            throw new IllegalStateException("server " + index + " must be killed before its disk is replaced");
        }
    }

    private static void replaceDirectory(Path source, Path target) throws IOException {
        if (!Files.isDirectory(source)) {
            throw new IOException("cannot copy " + source + ", which does not exist");
        }
        Commands.runCommand("rm", "-rf", target.toString());
        Commands.runCommand("cp", "-a", source.toString(), target.toString());
        // A later power loss must not truncate the copy.
        Commands.runCommand(
                "find",
                target.toString(),
                target.resolve("..").toString(),
                "-maxdepth",
                "1",
                "-exec",
                "sync",
                "{}",
                "+");
    }

    /** Returns the usage of this host's servers, by index. It omits a process that crashed by itself. */
    public synchronized Map<Integer, ResourceUsage> readResourceUsage() {
        Map<Integer, ResourceUsage> usage = new TreeMap<>();
        state.spec.listLocalIndexes().forEach(index -> usage.put(index, readUsage(index)));
        return usage;
    }

    private ResourceUsage readUsage(int index) {
        ResourceUsage past = state.pastUsage.getOrDefault(index, new ResourceUsage(0, 0, 0));
        return findRunningProcess(index)
                .map(process -> past.combineWith(process.readUsage()))
                .orElse(new ResourceUsage(0, past.peakRssMib(), past.cpuSeconds()));
    }

    /** Returns {@code running}, {@code paused}, {@code killed} or {@code crashed} for a server of this host. */
    synchronized String describeStatus(int index) {
        return findRunningProcess(index)
                .map(process -> process.checkPaused() ? "paused" : "running")
                .orElse(state.processes.containsKey(index) ? "crashed" : "killed");
    }

    /** Returns one message, with the end of its log, for each server of this host that exited without being killed. */
    public synchronized List<String> describeCrashes() throws IOException {
        List<String> messages = new ArrayList<>();
        for (int index : state.processes.keySet()) {
            if (findRunningProcess(index).isEmpty()) {
                messages.add(starter.describeFailure(index, "crashed"));
            }
        }
        return messages;
    }

    /** Returns the lines in which this host's servers have logged a penalty of {@code kind}. */
    public List<String> listPenalties(Penalty.Kind kind) throws IOException {
        List<String> messages = new ArrayList<>();
        for (ServerEndpoint server : getServers()) {
            Path logFile = files.getLogFile(server.index());
            if (Files.exists(logFile)) {
                new String(Files.readAllBytes(logFile), UTF_8)
                        .lines()
                        .filter(line -> line.contains(PENALTY_PREFIXES.get(kind)))
                        .forEach(line -> messages.add("server " + server.index() + ": " + line));
            }
        }
        return messages;
    }

    /** Names the method of cuts and link conditions, for a report. */
    public String describeMethod() {
        return network.describeMethod();
    }

    /** Returns the default TCP congestion control of the servers' network, for a report. */
    public String readCongestionControl() throws IOException {
        return Commands.runCommand(
                Commands.concatenateArguments(
                        network.getCommandPrefix(0), List.of("cat", "/proc/sys/net/ipv4/tcp_congestion_control")),
                "");
    }

    private Optional<ProcessId> findRunningProcess(int index) {
        return Optional.ofNullable(state.processes.get(index)).filter(ProcessId::checkRunning);
    }

    private List<Integer> filterLocal(Set<Integer> indexes) {
        return indexes.stream()
                .filter(index -> state.spec.getHostIndexOf(index) == state.spec.hostIndex)
                .toList();
    }

    private void saveState() throws IOException {
        ClusterState.writeJson(directory.resolve(ClusterState.FILE_NAME), state);
        ObjectNode description = JsonNodeFactory.instance.objectNode();
        var entries = description.putArray("servers");
        for (ServerEndpoint server : servers) {
            ProcessId process = state.processes.get(server.index());
            entries.addObject()
                    .put("name", server.name())
                    .put("client_url", server.clientUrl().toString())
                    .put("admin_url", server.adminUrl().toString())
                    .put("admin_token", server.adminToken())
                    .put("pid", process == null ? null : Long.valueOf(process.pid()))
                    .put(
                            "data_directory",
                            files.getDataDirectory(server.index()).toString());
        }
        ClusterState.writeJson(directory.resolve("cluster.json"), description);
    }

    /** Kills the servers and removes the network. Their data and logs stay. */
    @Override
    public void close() throws IOException {
        closing = true;
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
            throttleDisks(false);
            signalServers(state.processes.keySet(), "KILL", process -> !process.checkRunning());
            for (int index : state.spec.listLocalIndexes()) {
                if (files.hasLoopDisk(index)) {
                    files.getLoopDisk(index).unmountFileSystem();
                }
            }
            network.destroyNetwork();
            Files.deleteIfExists(directory.resolve(ClusterState.FILE_NAME));
            detachCluster();
        }
    }
}
