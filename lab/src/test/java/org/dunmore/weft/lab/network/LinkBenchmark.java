package org.dunmore.weft.lab.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures the link emulator with real TCP connections. Needs root. docs/internals/lab.md has the command and the figures. */
final class LinkBenchmark {
    private static final int TIMEOUT_MILLIS = 120_000;
    private static final int TRANSFER_SECONDS = 20;

    private static final int START_INTERVAL_SECONDS = 2;

    private interface Measurement {
        String measureNetwork(Network network, int byteCount) throws IOException;
    }

    private LinkBenchmark() {}

    public static void main(String[] arguments) {
        double[][] conditions = {
            {600, 10, 0}, {600, 10, 0.1}, {600, 2, 0.1}, {900, 0.256, 1}, {20, 100, 0}, {10, 500, 0}
        };
        Stream.of(conditions)
                .parallel()
                .map(values -> measureLink(
                        new Link("west", "east", values[0], values[1], values[2]), 1, LinkBenchmark::measureTransfers))
                .forEachOrdered(IO::println);
        Stream.of(
                        new Link("west", "east", 600, 10, 0.1),
                        new Link("west", "east", 700, 1, 1),
                        new Link("west", "east", 50, 20, 1))
                .parallel()
                .flatMap(link -> Stream.of(1, 4)
                        .map(senderCount -> measureLink(
                                link,
                                senderCount,
                                (network, byteCount) -> measureSharing(network, byteCount, senderCount))))
                .forEachOrdered(IO::println);
    }

    private static String measureLink(Link link, int eastServerCount, Measurement measurement) {
        String name = "weft-benchmark-" + UUID.randomUUID();
        Map<String, Set<Integer>> sites = Map.of(
                "west",
                Set.of(0),
                "east",
                IntStream.rangeClosed(1, eastServerCount).boxed().collect(Collectors.toSet()));
        try {
            Network network = new NamespaceNetwork(
                    name, NamespaceNetwork.allocateSlot(name), 1 + eastServerCount, sites, List.of(link), 1);
            try {
                network.configureNetwork();
                return link + ": "
                        + measurement.measureNetwork(
                                network, (int) (link.megabitsPerSecond() * 125_000 * TRANSFER_SECONDS));
            } finally {
                network.destroyNetwork();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns how long each sender takes for an equal part of {@code byteCount}, if they start one after another. */
    private static String measureSharing(Network network, int byteCount, int senderCount) throws IOException {
        List<Probe> probes = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(senderCount)) {
            for (int index = 0; index <= senderCount; index++) {
                probes.add(new Probe(network.getCommandPrefix(index), network.getAddresses(index)));
            }
            List<CompletableFuture<Long>> durations = IntStream.rangeClosed(1, senderCount)
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> timeTransfer(probes.get(index), probes.getFirst(), byteCount / senderCount),
                            CompletableFuture.delayedExecutor(
                                    (long) START_INTERVAL_SECONDS * index, TimeUnit.SECONDS, executor)))
                    .toList();
            return "transfers of "
                    + durations.stream().map(CompletableFuture::join).toList() + " ms";
        } finally {
            probes.forEach(Probe::close);
        }
    }

    private static long timeTransfer(Probe sender, Probe receiver, int byteCount) {
        try {
            return Math.round(sender.timeTransfer(receiver, byteCount, TIMEOUT_MILLIS));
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
