package org.dunmore.weft.lab.simulator;

import java.util.random.RandomGenerator;

/** The path of packets from one server to another. */
final class Route {

    final SimulatedServer target;

    SimulatedLink link;
    boolean blocked;
    long byteCount;
    long droppedByteCount;
    long dialCount;
    long handshakeCount;

    private final EventQueue queue;
    private final RandomGenerator random;

    Route(SimulatedServer target, SimulatedLink link, EventQueue queue, RandomGenerator random) {

        this.target = target;
        this.link = link;
        this.queue = queue;
        this.random = random;
    }

    /** Sends {@code bytes} of IP packets. Runs {@code onLost} instead of {@code onArrived} if they are dropped. */
    void transmitPacket(int bytes, Runnable onArrived, Runnable onLost) {
        if (blocked) {
            droppedByteCount += bytes;
            queue.scheduleAction(0, onLost);
            return;
        }
        if (!link.hasCapacity(queue.getNowMicros(), bytes)) {
            droppedByteCount += bytes;
            queue.scheduleAction(link.getQueueMicros(queue.getNowMicros()) + link.delayMicros, onLost);
            return;
        }
        byteCount += bytes;
        boolean lost = link.lossProbability > 0 && random.nextDouble() < link.lossProbability;
        queue.scheduleAction(
                link.enqueuePacket(queue.getNowMicros(), bytes),
                () -> (lost || blocked || !target.isPowered() ? onLost : onArrived).run());
    }
}
