package org.dunmore.weft.lab.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.dunmore.weft.lab.network.Commands.concatenateArguments;
import static org.dunmore.weft.lab.network.Commands.runCommand;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All servers in one network namespace, each on its own loopback address {@code 127.SITE.x.y}.
 *
 * <p>Clients enter through a veth pair that also has loopback addresses, {@code 127.77.SLOT.1} and {@code .2}. These
 * cannot clash with a real network, and a client that outlives the namespace cannot send a packet off the machine.
 */
public final class NamespaceNetwork implements Network {
    public static final int MAX_SERVERS = 2000;

    private static final int MAX_SLOT = 254;
    private static final int MAX_SITES = 150;
    private static final int NO_SITE_OCTET = 100;
    private static final int FEDERATION_PORT = 8448;
    private static final int FIRST_CLIENT_PORT = 12000;
    private static final int FIRST_ADMIN_PORT = FIRST_CLIENT_PORT + MAX_SERVERS;

    /** Captures the local address, the remote address and the received bytes of a line of {@code ss}. */
    private static final Pattern SOCKET_LINE =
            Pattern.compile("(127[.\\d]+)]?:\\d+ +\\S*?(127[.\\d]+)]?:\\d+.* bytes_received:(\\d+)");

    private final String name;
    private final int slot;
    private final int serverCount;
    private final NavigableMap<String, Set<Integer>> sites;
    private LinkTable links;
    private final long lossSeed;
    private final FirewallTable table;
    private @Nullable Process emulator;

    /** Refers to the namespace {@code name}, for which {@link #allocateSlot} returned {@code slot}. */
    public NamespaceNetwork(
            String name, int slot, int serverCount, Map<String, Set<Integer>> sites, List<Link> links, long lossSeed) {
        this.lossSeed = lossSeed;
        this.name = name;
        this.slot = slot;
        this.serverCount = serverCount;
        this.sites = new TreeMap<>(sites);
        this.links = new LinkTable(serverCount, sites, links, Set.of());
        table = new FirewallTable(getEnterCommand(), "weft");
    }

    /** Creates the namespace and its veth pair. The kernel's unique device names arbitrate between launchers. */
    public static int allocateSlot(String name) throws IOException {
        try {
            runCommand("ip", "netns", "add", name);
        } catch (IOException e) {
            throw new IOException("a cluster needs root, iproute2 and nftables: " + e.getMessage(), e);
        }
        for (int slot = 1; ; slot++) {
            try {
                runCommand("ip", "link", "add", "weft" + slot, "type", "veth", "peer", "name", "client", "netns", name);
                return slot;
            } catch (IOException e) {
                if (slot == MAX_SLOT) {
                    runCommand("ip", "netns", "delete", name);
                    throw e;
                }
            }
        }
    }

    /** Sets up addresses, routes and the firewall, and starts the link emulator if there are links. */
    @Override
    public void configureNetwork() throws IOException {
        if (sites.size() > MAX_SITES) {
            throw new IllegalArgumentException("cluster has " + sites.size() + " sites, the limit is " + MAX_SITES);
        }
        configureVeth(List.of(), "weft" + slot, getVethAddress(1), getVethAddress(2));
        configureVeth(getEnterCommand(), "client", getVethAddress(2), getVethAddress(1));
        runIpBatch(getEnterCommand(), "link set lo up");
        Set<Integer> indexes = IntStream.range(0, serverCount).boxed().collect(Collectors.toSet());
        table.createTable(indexes, """
                chain input { type filter hook input priority 0; }
                chain output { type filter hook output priority 0; }
                chain received { type filter hook input priority 1; counter name ip daddr %1$s; }
                chain sent { type filter hook output priority 1; counter name ip saddr %1$s; }
                """.formatted(FirewallTable.formatCounterMap(indexes, this::getFederationHost)));
        setRules(List.of(), List.of());
        if (!links.getDirections().isEmpty()) {
            startLinkEmulator();
        }
    }

    private static void configureVeth(List<String> prefix, String device, String address, String peer)
            throws IOException {
        runCommand(
                concatenateArguments(prefix, List.of("sysctl", "-w", "net.ipv4.conf." + device + ".route_localnet=1")),
                "");
        // The route must be in the local table to take precedence over that table's 127.0.0.0/8.
        runIpBatch(prefix, """
                link set %1$s mtu 65535 up
                address add %2$s/32 dev %1$s scope global
                route add %3$s/32 dev %1$s src %2$s table local
                """.formatted(device, address, peer));
    }

    /** Routes locally generated packets between linked sites out through a TUN device, which returns them later. */
    private void startLinkEmulator() throws IOException {
        StringBuilder script = new StringBuilder("""
                tuntap add %1$s mode tun
                link set %1$s mtu %2$d txqueuelen 20000 up
                route add 127.0.0.0/8 dev %1$s
                rule add preference 2 lookup local
                rule add preference 3 nop
                rule delete preference 0
                """.formatted(LinkEmulator.DEVICE, LinkQueue.MTU));
        StringBuilder settings = new StringBuilder(formatDirections(List.of()));
        List<String> siteNames = Stream.concat(Stream.of(LinkTable.NO_SITE), sites.keySet().stream())
                .toList();
        for (String source : siteNames) {
            for (String target : siteNames) {
                List<Integer> path = links.findPath(source, target);
                if (!path.isEmpty()) {
                    script.append("rule add preference 1 iif lo from 127.%d.0.0/16 to 127.%d.0.0/16 goto 3\n"
                            .formatted(getSiteOctet(source), getSiteOctet(target)));
                    settings.append(LinkEmulator.formatPath(getSiteOctet(source), getSiteOctet(target), path));
                }
            }
        }
        runIpBatch(getEnterCommand(), script.toString());
        String device = "net.ipv4.conf." + LinkEmulator.DEVICE;
        runInside(List.of(
                "sysctl",
                "-w",
                device + ".route_localnet=1",
                device + ".accept_local=1",
                device + ".rp_filter=0",
                "net.ipv4.conf.all.rp_filter=0"));
        emulator = new ProcessBuilder(concatenateArguments(
                        getEnterCommand(), Commands.buildJavaCommand(LinkEmulator.class, Long.toString(lossSeed))))
                .redirectErrorStream(true)
                .start();
        configureEmulator(settings + "\n");
        String firstLine = emulator.inputReader(UTF_8).readLine();
        if (!LinkEmulator.READY_LINE.equals(firstLine)) {
            throw new IOException("link emulator failed to start: " + firstLine);
        }
    }

    @Override
    public void applyInitialWindow() throws IOException {
        try (InputStream script = requireNonNull(getClass().getResourceAsStream("/initial-window.sh"))) {
            runCommand(
                    concatenateArguments(
                            getEnterCommand(),
                            List.of("bash", "-s", "apply", "root", Integer.toString(FEDERATION_PORT))),
                    new String(script.readAllBytes(), UTF_8));
        }
    }

    private int getSiteOctet(String site) {
        return site.equals(LinkTable.NO_SITE)
                ? NO_SITE_OCTET
                : NO_SITE_OCTET + 1 + sites.headMap(site).size();
    }

    private String getFederationHost(int serverIndex) {
        int siteOctet = getSiteOctet(links.getSite(serverIndex));
        return "127." + siteOctet + "." + serverIndex / 250 + "." + (serverIndex % 250 + 1);
    }

    private String getVethAddress(int lastOctet) {
        return "127.77." + slot + "." + lastOctet;
    }

    @Override
    public ServerAddresses getAddresses(int serverIndex) {
        String federation = getFederationHost(serverIndex) + ":" + FEDERATION_PORT;
        return new ServerAddresses(
                federation,
                federation,
                getVethAddress(2) + ":" + (FIRST_CLIENT_PORT + serverIndex),
                getVethAddress(2) + ":" + (FIRST_ADMIN_PORT + serverIndex));
    }

    @Override
    public List<String> getCommandPrefix(int serverIndex) {
        return getEnterCommand();
    }

    /**
     * Drops at the receiver. The sender also zeroes the TTL, for the link emulator to discard: a packet sent in a cut
     * then neither uses the link nor arrives after the heal.
     */
    @Override
    public void setRules(List<Flow> dropped, List<Flow> counted) throws IOException {
        table.replaceRules(Map.of(
                "input",
                FirewallTable.buildInputRules(dropped, counted, flow -> Stream.of(buildMatch(flow))),
                "output",
                dropped.stream().map(flow -> buildMatch(flow) + " ip ttl set 0").toList()));
    }

    private String buildMatch(Flow flow) {
        return "ip saddr " + FirewallTable.formatSet(flow.sources(), this::getFederationHost) + " ip daddr "
                + FirewallTable.formatSet(flow.destinations(), this::getFederationHost);
    }

    @Override
    public long readCountedBytes() throws IOException {
        return table.readCountedBytes();
    }

    @Override
    public Map<Integer, Long> readServerBytes() throws IOException {
        return table.readServerBytes();
    }

    @Override
    public void addFlowCounters(List<Flow> flows) throws IOException {
        table.addFlowCounters(flows, flow -> Stream.of(buildMatch(flow)));
    }

    @Override
    public Map<Integer, Long> readFlowBytes() throws IOException {
        return table.readFlowBytes();
    }

    @Override
    public Map<ServerPair, Long> readConnectionBytes() throws IOException {
        List<String> hosts = IntStream.range(0, serverCount)
                .mapToObj(this::getFederationHost)
                .toList();
        String sockets = runCommand(
                concatenateArguments(
                        getEnterCommand(),
                        List.of(
                                "ss",
                                "--tcp",
                                "--info",
                                "--numeric",
                                "--oneline",
                                "state",
                                "established",
                                "sport %1$d or dport %1$d".formatted(FEDERATION_PORT))),
                "");
        return SOCKET_LINE
                .matcher(sockets)
                .results()
                .collect(Collectors.toMap(
                        match -> new ServerPair(hosts.indexOf(match.group(2)), hosts.indexOf(match.group(1))),
                        match -> Long.valueOf(match.group(3)),
                        Long::sum));
    }

    @Override
    public void changeLink(Link link) throws IOException {
        List<Link> oldDirections = links.getDirections();
        links = links.withLink(link);
        configureEmulator(formatDirections(oldDirections));
    }

    private void configureEmulator(String lines) throws IOException {
        Writer input = requireNonNull(emulator, "this process has started no link emulator")
                .outputWriter(UTF_8);
        input.write(lines);
        input.flush();
    }

    private String formatDirections(List<Link> omittedDirections) {
        List<Link> directions = links.getDirections();
        return IntStream.range(0, directions.size())
                .filter(index -> !omittedDirections.contains(directions.get(index)))
                .mapToObj(index -> LinkEmulator.formatDirection(index, directions.get(index)))
                .collect(Collectors.joining());
    }

    @Override
    public String describeMethod() {
        return "nftables drops in a network namespace"
                + (links.getDirections().isEmpty() ? "" : "; links emulated on a TUN device");
    }

    @Override
    public void destroyNetwork() throws IOException {
        if (!Files.exists(getNamespaceFile())) {
            return;
        }
        runCommand("ip", "netns", "pids", name)
                .lines()
                .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
                .forEach(ProcessHandle::destroyForcibly);
        // An interrupted call may have deleted the device already.
        if (runCommand("ip", "-netns", name, "link", "show", "type", "veth").contains(" client@")) {
            runIpBatch(getEnterCommand(), "link delete client");
        }
        runCommand("ip", "netns", "delete", name);
    }

    private Path getNamespaceFile() {
        return Path.of("/run/netns", name);
    }

    private List<String> getEnterCommand() {
        return List.of("nsenter", "--net=" + getNamespaceFile());
    }

    private void runInside(List<String> command) throws IOException {
        runCommand(concatenateArguments(getEnterCommand(), command), "");
    }

    static void runIpBatch(List<String> prefix, String script) throws IOException {
        runCommand(concatenateArguments(prefix, List.of("ip", "-batch", "-")), script + "\n");
    }
}
