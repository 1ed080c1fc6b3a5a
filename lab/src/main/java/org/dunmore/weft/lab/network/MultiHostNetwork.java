package org.dunmore.weft.lab.network;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Servers on the real addresses of several hosts, with rules in a dedicated nftables table on each host.
 *
 * <p>Servers of one host share its address, so ports identify them. Each runs with its own group ID, and source NAT
 * moves the connections that this group dials into the server's own port range. Every host can compute those ranges.
 * Rules match the connection's reply tuple, which holds the translated port on both hosts and within one host.
 */
public final class MultiHostNetwork implements Network {
    /** Leaves each server 128 source ports. A port is used once for each destination. */
    public static final int MAX_SERVERS_PER_HOST = 250;

    private static final int FIRST_FEDERATION_PORT = 10000;
    private static final String FEDERATION_PORTS =
            FIRST_FEDERATION_PORT + "-" + (FIRST_FEDERATION_PORT + MAX_SERVERS_PER_HOST - 1);
    private static final int FIRST_CLIENT_PORT = 12000;
    private static final int FIRST_ADMIN_PORT = 14000;
    private static final int FIRST_SOURCE_PORT = 32768;
    private static final int SOURCE_PORT_COUNT = 32000;
    private static final int FIRST_GROUP_ID = 50000;
    private static final String INPUT_CHAIN = "chain input { type filter hook input priority 0; }\n";

    private final List<String> hostAddresses;
    private final int hostIndex;
    private final int[] hostIndexes;
    private final int sourcePortsPerServer;
    private final FirewallTable table;

    /** {@code getHostIndex} maps a server index to an index in {@code hostAddresses}, and never decreases. */
    public MultiHostNetwork(List<String> hostAddresses, int hostIndex, int serverCount, IntUnaryOperator getHostIndex) {
        this(hostAddresses, hostIndex, serverCount, getHostIndex, List.of());
    }

    /** {@code enterHostCommand} lets a test use a network namespace as the host. */
    MultiHostNetwork(
            List<String> hostAddresses,
            int hostIndex,
            int serverCount,
            IntUnaryOperator getHostIndex,
            List<String> enterHostCommand) {
        this.hostAddresses = hostAddresses;
        this.hostIndex = hostIndex;
        hostIndexes = IntStream.range(0, serverCount).map(getHostIndex).toArray();
        int serverHostCount = hostIndexes[serverCount - 1] - hostIndexes[0] + 1;
        sourcePortsPerServer = SOURCE_PORT_COUNT / Math.ceilDiv(serverCount, serverHostCount);
        table = new FirewallTable(enterHostCommand, "weft_host_" + hostIndex);
    }

    /** Creates the table. It replaces one that a run left behind when its host lost every process at once. */
    @Override
    public void configureNetwork() throws IOException {
        Set<Integer> indexes = IntStream.range(0, hostIndexes.length)
                .filter(index -> hostIndexes[index] == hostIndex)
                .boxed()
                .collect(Collectors.toSet());
        table.deleteTable();
        table.createTable(indexes, INPUT_CHAIN + (indexes.isEmpty() ? "" : buildServerChains(indexes)));
        setRules(List.of(), List.of());
    }

    /** Returns the chains that translate the source ports of this host's servers and count their bytes. */
    private String buildServerChains(Set<Integer> indexes) {
        String translations = indexes.stream()
                .map(index -> "meta skgid %d tcp dport %s snat to %s:%s\n"
                        .formatted(FIRST_GROUP_ID + index, FEDERATION_PORTS, getHost(index), formatSourcePorts(index)))
                .collect(Collectors.joining());
        // A dial that reuses the addresses of a closed connection keeps its translation, which may be another server's.
        String staleTranslations = indexes.stream()
                .map(index -> "meta skgid %d ct direction original tcp dport %s tcp sport != %s drop\n"
                        .formatted(FIRST_GROUP_ID + index, FEDERATION_PORTS, formatSourcePorts(index)))
                .collect(Collectors.joining());
        String countDialer = "ct reply proto-src " + FEDERATION_PORTS + " counter name ct reply proto-dst "
                + FirewallTable.formatCounterMap(indexes, this::formatSourcePorts);
        String countAcceptor = "counter name ct reply proto-src "
                + FirewallTable.formatCounterMap(indexes, this::formatFederationPort);
        return """
                chain translated { type nat hook postrouting priority 99;
                %1$s}
                chain received { type filter hook input priority 1;
                ip daddr %2$s meta l4proto tcp ct direction reply %3$s
                ip daddr %2$s meta l4proto tcp ct direction original %4$s
                }
                chain sent { type filter hook postrouting priority 101;
                %5$s
                ip saddr %2$s meta l4proto tcp ct direction original %3$s
                ip saddr %2$s meta l4proto tcp ct direction reply %4$s
                }
                """.formatted(translations, hostAddresses.get(hostIndex), countDialer, countAcceptor, staleTranslations);
    }

    private String getHost(int serverIndex) {
        return hostAddresses.get(hostIndexes[serverIndex]);
    }

    private int getIndexInHost(int serverIndex) {
        int first = serverIndex;
        while (first > 0 && hostIndexes[first - 1] == hostIndexes[serverIndex]) {
            first--;
        }
        return serverIndex - first;
    }

    private String formatFederationPort(int serverIndex) {
        return Integer.toString(FIRST_FEDERATION_PORT + getIndexInHost(serverIndex));
    }

    private String formatSourcePorts(int serverIndex) {
        int first = FIRST_SOURCE_PORT + getIndexInHost(serverIndex) * sourcePortsPerServer;
        return first + "-" + (first + sourcePortsPerServer - 1);
    }

    @Override
    public ServerAddresses getAddresses(int serverIndex) {
        IntFunction<String> format =
                firstPort -> getHost(serverIndex) + ":" + (firstPort + getIndexInHost(serverIndex));
        String federation = format.apply(FIRST_FEDERATION_PORT);
        return new ServerAddresses(
                federation, federation, format.apply(FIRST_CLIENT_PORT), format.apply(FIRST_ADMIN_PORT));
    }

    @Override
    public List<String> getCommandPrefix(int serverIndex) {
        return List.of("setpriv", "--keep-groups", "--regid", Integer.toString(FIRST_GROUP_ID + serverIndex));
    }

    @Override
    public void setRules(List<Flow> dropped, List<Flow> counted) throws IOException {
        table.replaceRules(Map.of("input", FirewallTable.buildInputRules(dropped, counted, this::buildMatches)));
    }

    private Stream<String> buildMatches(Flow flow) {
        return Stream.of(buildMatch("original", flow), buildMatch("reply", flow.reverse()));
    }

    /** Matches the packets in {@code direction} of connections that the sources of {@code dialed} opened. */
    private String buildMatch(String direction, Flow dialed) {
        return ("ip daddr %s meta l4proto tcp ct direction %s ct reply ip daddr . ct reply proto-dst %s"
                        + " ct reply ip saddr . ct reply proto-src %s")
                .formatted(
                        hostAddresses.get(hostIndex),
                        direction,
                        FirewallTable.formatSet(
                                dialed.sources(), index -> getHost(index) + " . " + formatSourcePorts(index)),
                        FirewallTable.formatSet(
                                dialed.destinations(), index -> getHost(index) + " . " + formatFederationPort(index)));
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
        table.addFlowCounters(flows, this::buildMatches);
    }

    @Override
    public Map<Integer, Long> readFlowBytes() throws IOException {
        return table.readFlowBytes();
    }

    @Override
    public String describeMethod() {
        return "nftables drops on each of " + hostAddresses.size() + " hosts";
    }

    @Override
    public void destroyNetwork() throws IOException {
        table.deleteTable();
    }
}
