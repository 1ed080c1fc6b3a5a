package org.dunmore.weft.lab.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Measures the link emulator with real TCP connections. Needs root. docs/lab.md has the command and the figures. */
final class LinkBenchmark {
    private static final int TIMEOUT_MILLIS = 120_000;
    private static final int TRANSFER_SECONDS = 20;

    private LinkBenchmark() {}

    public static void main(String[] arguments) {
        double[][] conditions = {
            {600, 10, 0}, {600, 10, 0.1}, {600, 2, 0.1}, {900, 0.256, 1}, {20, 100, 0}, {10, 500, 0}
        };
        Stream.of(conditions)
                .parallel()
                .map(values -> measureLink(new Link("west", "east", values[0], values[1], values[2])))
                .forEachOrdered(IO::println);
    }

    private static String measureLink(Link link) {
        String name = "weft-benchmark-" + UUID.randomUUID();
        Map<String, Set<Integer>> sites = Map.of("west", Set.of(0), "east", Set.of(1));
        try {
            Network network =
                    new NamespaceNetwork(name, NamespaceNetwork.allocateSlot(name), 2, sites, List.of(link), 1);
            try {
                network.configureNetwork();
                return link + ": "
                        + measureTransfers(network, (int) (link.megabitsPerSecond() * 125_000 * TRANSFER_SECONDS));
            } finally {
                network.destroyNetwork();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String measureTransfers(Network network, int byteCount) throws IOException {
        try (Probe west = new Probe(network.getCommandPrefix(0), network.getAddresses(0));
                Probe east = new Probe(network.getCommandPrefix(1), network.getAddresses(1))) {
            double[] roundTrips = new double[9];
            for (int index = 0; index < roundTrips.length; index++) {
                roundTrips[index] = west.timeTransfer(east, 1, TIMEOUT_MILLIS);
            }
            Arrays.sort(roundTrips);
            double coldMillis = west.timeTransfer(east, byteCount, TIMEOUT_MILLIS);
            double warmMillis = west.timeTransfer(east, byteCount, TIMEOUT_MILLIS);
            return "median round trip %.1f ms; payload %.3f Mbit/s, then %.3f on the same connection"
                    .formatted(
                            roundTrips[roundTrips.length / 2],
                            byteCount / coldMillis / 125,
                            byteCount / warmMillis / 125);
        }
    }
}
