package org.dunmore.weft.lab.simulator;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The path of packets from one server to another. */
final class Route {

    /** Adds packets to the usage of the link with {@code linkIndex} in their path, as they enter its queue. */
    interface PacketMeter {
        void countPackets(LinkUsage usage, int linkIndex, int byteCount);
    }

    final SimulatedServer target;

    boolean blocked;
    long byteCount;
    long droppedByteCount;
    long dialCount;
    long handshakeCount;

    /** In the order in which packets cross them. */
    List<SimulatedLink> links;

    private final EventQueue queue;
    private final RandomGenerator random;

    Route(SimulatedServer target, SimulatedLink link, EventQueue queue, RandomGenerator random) {

        this.target = target;
        links = List.of(link);
        this.queue = queue;
        this.random = random;
    }

    long getBitsPerSecond() {
        long rate = Long.MAX_VALUE;
        for (SimulatedLink link : links) {
            rate = Math.min(rate, link.bitsPerSecond);
        }
        return rate;
    }

    long getDelayMicros() {
        long micros = 0;
        for (SimulatedLink link : links) {
            micros += link.delayMicros;
        }
        return micros;
    }

    long getQueueMicros() {
        long micros = 0;
        for (SimulatedLink link : links) {
            micros += link.getQueueMicros(queue.getNowMicros());
        }
        return micros;
    }

    boolean hasHalfFullQueue() {
        for (SimulatedLink link : links) {
            if (link.getQueueMicros(queue.getNowMicros()) > link.maxQueueMicros / 2) {
                return true;
            }
        }
        return false;
    }

    List<LinkUsage> listUsages() {
        return links.stream().flatMap(link -> Stream.ofNullable(link.usage)).toList();
    }

    void attributePayload(String cause, int byteCount) {
        for (SimulatedLink link : links) {
            if (link.usage != null) {
                link.usage.attributePayload(cause, byteCount);
            }
        }
    }

    /** Sends {@code bytes} of IP packets. Runs {@code onLost} instead of {@code onArrived} if they are dropped. */
    void transmitPacket(int bytes, PacketMeter meter, Runnable onArrived, Runnable onLost) {
        if (blocked) {
            droppedByteCount += bytes;
            queue.scheduleAction(0, onLost);
            return;
        }
        crossLink(links, 0, bytes, meter, onArrived, onLost);
    }

    private void crossLink(
            List<SimulatedLink> path, int index, int bytes, PacketMeter meter, Runnable onArrived, Runnable onLost) {
        SimulatedLink link = path.get(index);
        if (!link.hasCapacity(queue.getNowMicros(), bytes)) {
            droppedByteCount += bytes;
            if (link.usage != null) {
                link.usage.recordDrop(bytes);
            }
            queue.scheduleAction(link.getQueueMicros(queue.getNowMicros()) + link.delayMicros, onLost);
            return;
        }
        if (link.usage != null) {
            link.usage.recordQueueDelay(link.getQueueMicros(queue.getNowMicros()));
            meter.countPackets(link.usage, index, bytes);
        }
        boolean isLast = index == path.size() - 1;
        Runnable onCrossed = isLast ? onArrived : () -> crossLink(path, index + 1, bytes, meter, onArrived, onLost);
        byteCount += isLast ? bytes : 0;
        boolean lost = link.lossProbability > 0 && random.nextDouble() < link.lossProbability;
        queue.scheduleAction(
                link.enqueuePacket(queue.getNowMicros(), bytes),
                () -> (lost || blocked || !target.isPowered() ? onLost : onCrossed).run());
    }
}
