package org.dunmore.weft.lab.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks each kind of network with real sockets in real processes. */
@Tag("slow")
class NetworkTest {
    private static final int PASS_TIMEOUT_MILLIS = 30_000;
    private static final int DROP_TIMEOUT_MILLIS = 300;
    private static final int TRANSFER_BYTES = 100_000;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final List<Probe> probes = new ArrayList<>();

    @AfterEach
    void releaseResources() throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }

    @Test
    void namespaceCutsAndCounts() throws IOException {
        Network network = createNamespace(Map.of(), List.of());
        startProbes(network, 4);
        checkCutAndHeal(List.of(network));
        checkOneWayCut(List.of(network));
    }

    @Test
    void proxyCutsAndCounts() throws IOException {
        Network network = new ProxyNetwork(4);
        resources.push(network::destroyNetwork);
        network.configureNetwork();
        startProbes(network, 4);
        checkCutAndHeal(List.of(network));
    }

    @Test
    void hostsCutAndCountWithinAndBetweenThem() throws IOException {
        List<String> addresses = List.of("198.18.0.1", "198.18.0.2");
        List<List<String>> enterCommands = List.of(
                createNamespace(Map.of(), List.of()).getCommandPrefix(0),
                createNamespace(Map.of(), List.of()).getCommandPrefix(0));
        String peerNamespace = enterCommands.get(1).getLast().replace("--net=", "");
        NamespaceNetwork.runIpBatch(
                enterCommands.get(0), "link add uplink type veth peer name uplink netns " + peerNamespace);
        List<Network> hosts = new ArrayList<>();
        for (int host = 0; host < 2; host++) {
            List<String> enter = enterCommands.get(host);
            NamespaceNetwork.runIpBatch(
                    enter, "address add " + addresses.get(host) + "/24 dev uplink\nlink set uplink up");
            Network network = new MultiHostNetwork(addresses, host, 4, index -> index / 2, enter);
            network.configureNetwork();
            hosts.add(network);
            for (int index = 2 * host; index < 2 * host + 2; index++) {
                startProbe(
                        Commands.concatenateArguments(enter, network.getCommandPrefix(index)),
                        network.getAddresses(index));
            }
        }
        checkCutAndHeal(hosts);
        checkOneWayCut(hosts);
        hosts.getFirst().destroyNetwork();
        assertThat(Commands.runCommand(
                        Commands.concatenateArguments(enterCommands.get(0), List.of("nft", "list tables")), ""))
                .doesNotContain("weft_host");
    }

    /** Asserts lower bounds only, which hold on a loaded machine. It prints the figures. */
    @Test
    void linkDelaysAndLimitsOnlyTrafficBetweenSites() throws IOException {
        Network network = createNamespace(
                Map.of("west", Set.of(0, 2), "east", Set.of(1, 3)), List.of(new Link("west", "east", 200, 8, 0)));
        startProbes(network, 4);
        Probe west = probes.get(0);
        double roundTripMillis = west.timeTransfer(probes.get(1), 1, PASS_TIMEOUT_MILLIS);
        double transferMillis = west.timeTransfer(probes.get(1), 2_000_000, PASS_TIMEOUT_MILLIS);
        double localMillis = west.timeTransfer(probes.get(2), 100_000_000, PASS_TIMEOUT_MILLIS);
        System.out.printf(
                "200 ms, 8 Mbit/s: round trip %.1f ms, 2 MB in %.0f ms; within a site 100 MB in %.0f ms%n",
                roundTripMillis, transferMillis, localMillis);
        assertThat(roundTripMillis).isGreaterThan(200);
        assertThat(transferMillis).isGreaterThan(2200);
        assertThat(localMillis).as("would take 100 s over the link").isBetween(0.0, 50_000.0);
        checkCutAndHeal(List.of(network));
    }

    @Test
    void packetsCrossBothUplinksAndTheLinkBetweenTheirSites() throws IOException {
        Map<String, Set<Integer>> sites = Map.of("west", Set.of(0), "east", Set.of(1));
        List<Link> links = List.of(
                new Link(Link.OUTSIDE, "west", 100, 80, 0.8, 0),
                new Link(Link.OUTSIDE, "east", 100, 80, 0),
                new Link("west", "east", 100, 80, 0));
        Network network = createNamespace(sites, links);
        network.addFlowCounters(new LinkTable(4, sites, links, Set.of()).listFlows());
        startProbes(network, 4);
        Probe west = probes.get(0);
        assertThat(west.timeTransfer(probes.get(1), 1, PASS_TIMEOUT_MILLIS)).isGreaterThan(300);
        assertThat(west.timeTransfer(probes.get(1), TRANSFER_BYTES, PASS_TIMEOUT_MILLIS))
                .isGreaterThan(1300);
        assertThat(west.timeTransfer(probes.get(2), TRANSFER_BYTES, PASS_TIMEOUT_MILLIS))
                .isGreaterThan(1100);
        Map<Integer, Long> bytes = network.readFlowBytes();
        assertThat(IntStream.range(0, 6).mapToLong(direction -> bytes.get(direction) / TRANSFER_BYTES))
                .as("transfers by direction")
                .containsExactly(0L, 2L, 1L, 0L, 1L, 0L);
    }

    private void checkCutAndHeal(List<Network> hosts) throws IOException {
        checkReachability((_, _) -> true);
        List<Flow> cut = Flow.listBetween(List.of(Set.of(0), Set.of(1, 2)), false);
        setRules(hosts, cut, List.of());
        BiPredicate<Integer, Integer> isUncut =
                (source, destination) -> cut.stream().noneMatch(flow -> flow.contains(source, destination));
        // First on established connections, then on new ones.
        checkReachability(isUncut);
        checkReachability(isUncut);

        setRules(hosts, List.of(), cut);
        Map<Integer, Long> earlierBytes = new HashMap<>();
        for (Network host : hosts) {
            earlierBytes.putAll(host.readServerBytes());
        }
        for (int[] pair : new int[][] {{0, 1}, {2, 0}, {1, 2}, {0, 3}}) {
            assertThat(probes.get(pair[0]).timeTransfer(probes.get(pair[1]), TRANSFER_BYTES, PASS_TIMEOUT_MILLIS))
                    .isPositive();
        }
        long countedBytes = 0;
        Map<Integer, Long> serverBytes = new HashMap<>();
        for (Network host : hosts) {
            countedBytes += host.readCountedBytes();
            serverBytes.putAll(host.readServerBytes());
        }
        assertThat(countedBytes).isBetween(2L * TRANSFER_BYTES, 3L * TRANSFER_BYTES - 1);
        assertThat(IntStream.range(0, 4)
                        .mapToLong(index -> (serverBytes.get(index) - earlierBytes.get(index)) / TRANSFER_BYTES))
                .as("transfers of each server")
                .containsExactly(3L, 2L, 2L, 1L);
    }

    private void checkOneWayCut(List<Network> hosts) throws IOException {
        List<Flow> cut = Flow.listBetween(List.of(Set.of(0), Set.of(2)), true);
        setRules(hosts, cut, List.of(cut.getFirst().reverse()));
        assertThat(probes.get(2).timeTransfer(probes.get(0), 1000, DROP_TIMEOUT_MILLIS))
                .isEqualTo(Probe.TIMED_OUT);
        assertThat(hosts.getFirst().readCountedBytes()).as("bytes from 2 to 0").isGreaterThan(1000);
    }

    private void checkReachability(BiPredicate<Integer, Integer> isReachable) throws IOException {
        for (int source = 0; source < probes.size(); source++) {
            for (int destination = 0; destination < probes.size(); destination++) {
                boolean expected = isReachable.test(source, destination);
                int timeoutMillis = expected ? PASS_TIMEOUT_MILLIS : DROP_TIMEOUT_MILLIS;
                assertThat(probes.get(source).timeTransfer(probes.get(destination), 1, timeoutMillis) > 0)
                        .as("%d reaches %d", source, destination)
                        .isEqualTo(expected);
            }
        }
    }

    private static void setRules(List<Network> hosts, List<Flow> dropped, List<Flow> counted) throws IOException {
        for (Network host : hosts) {
            host.setRules(dropped, counted);
        }
    }

    private Network createNamespace(Map<String, Set<Integer>> sites, List<Link> links) throws IOException {
        assumeTrue(System.getProperty("user.name").equals("root"), "network namespaces need root");
        String name = "weft-test-" + UUID.randomUUID();
        Network network = new NamespaceNetwork(name, NamespaceNetwork.allocateSlot(name), 4, sites, links, 1);
        resources.push(network::destroyNetwork);
        network.configureNetwork();
        return network;
    }

    private void startProbes(Network network, int count) throws IOException {
        for (int index = 0; index < count; index++) {
            startProbe(network.getCommandPrefix(index), network.getAddresses(index));
        }
    }

    private void startProbe(List<String> commandPrefix, ServerAddresses addresses) throws IOException {
        probes.add(new Probe(commandPrefix, addresses));
        resources.push(probes.getLast());
    }
}
