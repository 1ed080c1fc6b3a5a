package org.dunmore.weft.lab.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A process that reads IPv4 packets from a TUN device and writes them back when their links deliver them. The second
 * octets of a packet's addresses name its sites. The argument is the loss seed. Standard input has a {@link
 * #formatDirection} for each direction, then a {@link #formatPath} for each pair of sites, then an empty line. Further
 * lines change a direction.
 */
public final class LinkEmulator {
    static final String DEVICE = "links";
    static final String READY_LINE = "ready";

    private static final int TTL_OFFSET = 8;
    private static final int SOURCE_SITE_OFFSET = 13;
    private static final int DESTINATION_SITE_OFFSET = 17;
    private static final long START_NANOS = System.nanoTime();

    private record Packet(byte[] bytes, List<Integer> remainingPath, long arrivalNanos) implements Delayed {
        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(arrivalNanos - getElapsedNanos(), TimeUnit.NANOSECONDS);
        }

        @Override
        public int compareTo(Delayed other) {
            return Long.compare(arrivalNanos, ((Packet) other).arrivalNanos);
        }
    }

    private final SplittableRandom random;
    private final Map<Integer, LinkQueue> queuesByDirection = new HashMap<>();
    private final Map<Integer, List<Integer>> paths = new HashMap<>();

    /** Bounded by the links: each direction holds its queue and the packets in flight. */
    private final DelayQueue<Packet> inFlight = new DelayQueue<>();

    private LinkEmulator(long lossSeed) {
        random = new SplittableRandom(lossSeed);
    }

    static String formatDirection(int direction, Link link) {
        return "direction,%d,%s,%s,%s\n"
                .formatted(direction, link.roundTripMillis(), link.megabitsPerSecond(), link.lossPercent());
    }

    static String formatPath(int sourceOctet, int destinationOctet, List<Integer> directions) {
        return directions.stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", "path," + getPathKey(sourceOctet, destinationOctet) + ",", "\n"));
    }

    private static int getPathKey(int sourceOctet, int destinationOctet) {
        return (sourceOctet & 0xFF) << 8 | (destinationOctet & 0xFF);
    }

    private static long getElapsedNanos() {
        return System.nanoTime() - START_NANOS;
    }

    public static void main(String[] arguments) throws Throwable {
        new LinkEmulator(Long.parseLong(arguments[0])).forwardPackets();
    }

    private void forwardPackets() throws Throwable {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        input.lines().takeWhile(line -> !line.isEmpty()).forEach(this::applySetting);
        Thread.ofPlatform().daemon().start(() -> input.lines().forEach(this::applySetting));
        TunDevice device = new TunDevice(DEVICE);
        Thread.ofPlatform().daemon().start(() -> receivePackets(device));
        System.out.println(READY_LINE);
        while (true) {
            Packet packet = inFlight.take();
            if (packet.remainingPath.isEmpty()) {
                device.writePacket(packet.bytes);
            } else {
                enqueuePacket(packet.bytes, packet.remainingPath);
            }
        }
    }

    private synchronized void applySetting(String line) {
        List<Double> fields =
                Stream.of(line.split(",", -1)).skip(1).map(Double::valueOf).toList();
        int key = fields.getFirst().intValue();
        if (line.startsWith("path")) {
            paths.put(key, fields.stream().skip(1).map(Double::intValue).toList());
        } else {
            queuesByDirection.put(key, new LinkQueue(fields.get(1), fields.get(2), fields.get(3), random.split()));
        }
    }

    private synchronized void enqueuePacket(byte[] bytes, List<Integer> path) {
        long arrivalNanos =
                requireNonNull(queuesByDirection.get(path.getFirst())).schedulePacket(getElapsedNanos(), bytes.length);
        if (arrivalNanos != LinkQueue.DROPPED) {
            inFlight.add(new Packet(bytes, path.subList(1, path.size()), arrivalNanos));
        }
    }

    private void receivePackets(TunDevice device) {
        try {
            while (true) {
                byte[] bytes = device.readPacket();
                List<Integer> path = paths.get(getPathKey(bytes[SOURCE_SITE_OFFSET], bytes[DESTINATION_SITE_OFFSET]));
                if (path != null && bytes[0] >> 4 == 4 && bytes[TTL_OFFSET] != 0) {
                    enqueuePacket(bytes, path);
                }
            }
        } catch (Throwable e) {
            throw new IllegalStateException("link emulator cannot read packets", e);
        }
    }
}
