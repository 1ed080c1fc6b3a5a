package org.dunmore.weft.lab.simulator;

/**
 * One core's time, charged for what the driver can observe. A live event that a server receives, stores, relays once and
 * shows to a client adds up to about 900 microseconds, and an event of a gap to about 10, as on real servers.
 */
final class SimulatedCpu {
    private static final double POLL_MICROS = 40;
    private static final double HANDSHAKE_MICROS = 1000;
    private static final double FRAME_MICROS = 20;

    /** TLS and a system call. */
    private static final double FLUSH_MICROS = 84;

    /** Decryption, decoding and hashing, which duplicates cost too. */
    private static final double RECEIVED_BYTE_MICROS = 0.08;

    private static final double SENT_BYTE_MICROS = 0.005;
    private static final double STORED_BYTE_MICROS = 0.05;

    /** A signature, and the fixed cost of an import. */
    private static final double APPEND_MICROS = 225;

    /** A response to one syncing client, with its commit. */
    private static final double SYNC_RESPONSE_MICROS = 1300;

    private static final long SYNC_INTERVAL_MICROS = 10_000;

    private final EventQueue queue;
    private final double costFactor;
    private double idleMicros;
    private long nextSyncMicros;

    /** {@code costFactor} multiplies every cost. */
    SimulatedCpu(EventQueue queue, double costFactor) {
        this.queue = queue;
        this.costFactor = costFactor;
    }

    /** Returns the time until the charged work is done. */
    long getBacklogMicros() {
        return Math.max(0, (long) idleMicros - queue.getNowMicros());
    }

    void chargePoll() {
        chargeMicros(POLL_MICROS);
    }

    void chargeHandshake() {
        chargeMicros(HANDSHAKE_MICROS);
    }

    void chargeReceivedFrame(int byteCount) {
        chargeMicros(FRAME_MICROS + byteCount * RECEIVED_BYTE_MICROS);
    }

    void chargeFlush(int byteCount) {
        chargeMicros(FLUSH_MICROS + byteCount * SENT_BYTE_MICROS);
    }

    void chargeStoredBytes(int byteCount) {
        chargeMicros(byteCount * STORED_BYTE_MICROS);
    }

    void chargeAppend() {
        chargeMicros(APPEND_MICROS);
        if (queue.getNowMicros() >= nextSyncMicros) {
            nextSyncMicros = queue.getNowMicros() + SYNC_INTERVAL_MICROS;
            chargeMicros(SYNC_RESPONSE_MICROS);
        }
    }

    private void chargeMicros(double micros) {
        idleMicros = Math.max(idleMicros, (double) queue.getNowMicros()) + costFactor * micros;
    }
}
