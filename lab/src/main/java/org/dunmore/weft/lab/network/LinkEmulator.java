package org.dunmore.weft.lab.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A process that reads IPv4 packets from a TUN device and writes them back when their link delivers them. The second
 * octets of a packet's addresses name its sites. Arguments: the loss seed, then a {@link #formatArgument} for each
 * direction of each link. A line of standard input in that format changes a direction.
 */
public final class LinkEmulator {
    static final String DEVICE = "links";
    static final String READY_LINE = "ready";

    private static final int TTL_OFFSET = 8;
    private static final int SOURCE_SITE_OFFSET = 13;
    private static final int DESTINATION_SITE_OFFSET = 17;
    private static final long START_NANOS = System.nanoTime();

    private record Packet(byte[] bytes, long arrivalNanos) implements Delayed {
        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(arrivalNanos - getElapsedNanos(), TimeUnit.NANOSECONDS);
        }

        @Override
        public int compareTo(Delayed other) {
            return Long.compare(arrivalNanos, ((Packet) other).arrivalNanos);
        }
    }

    private LinkEmulator() {}

    static String formatArgument(int sourceOctet, int destinationOctet, Link link) {
        return getQueueKey(sourceOctet, destinationOctet) + "," + link.roundTripMillis() + ","
                + link.megabitsPerSecond() + "," + link.lossPercent();
    }

    private static int getQueueKey(int sourceOctet, int destinationOctet) {
        return (sourceOctet & 0xFF) << 8 | (destinationOctet & 0xFF);
    }

    private static long getElapsedNanos() {
        return System.nanoTime() - START_NANOS;
    }

    public static void main(String[] arguments) throws Throwable {
        SplittableRandom random = new SplittableRandom(Long.parseLong(arguments[0]));
        Map<Integer, LinkQueue> queues = new ConcurrentHashMap<>();
        Consumer<String> configureDirection = argument -> {
            double[] fields = Arrays.stream(argument.split(",", -1))
                    .mapToDouble(Double::parseDouble)
                    .toArray();
            queues.put((int) fields[0], new LinkQueue(fields[1], fields[2], fields[3], random.split()));
        };
        Stream.of(arguments).skip(1).forEach(configureDirection);
        Thread.ofPlatform()
                .daemon()
                .start(() -> new BufferedReader(new InputStreamReader(System.in, UTF_8))
                        .lines()
                        .forEach(configureDirection));
        TunDevice device = new TunDevice(DEVICE);
        // Bounded by the links: each direction holds its queue and the packets in flight.
        DelayQueue<Packet> inFlight = new DelayQueue<>();
        Thread.ofPlatform().daemon().start(() -> receivePackets(device, queues, inFlight));
        System.out.println(READY_LINE);
        while (true) {
            device.writePacket(inFlight.take().bytes());
        }
    }

    private static void receivePackets(TunDevice device, Map<Integer, LinkQueue> queues, DelayQueue<Packet> inFlight) {
        try {
            while (true) {
                byte[] bytes = device.readPacket();
                LinkQueue queue = queues.get(getQueueKey(bytes[SOURCE_SITE_OFFSET], bytes[DESTINATION_SITE_OFFSET]));
                if (queue != null && bytes[0] >> 4 == 4 && bytes[TTL_OFFSET] != 0) {
                    long arrivalNanos = queue.schedulePacket(getElapsedNanos(), bytes.length);
                    if (arrivalNanos != LinkQueue.DROPPED) {
                        inFlight.add(new Packet(bytes, arrivalNanos));
                    }
                }
            }
        } catch (Throwable e) {
            throw new IllegalStateException("link emulator cannot read packets", e);
        }
    }
}
