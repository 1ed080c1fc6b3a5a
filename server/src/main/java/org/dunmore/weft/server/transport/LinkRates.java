package org.dunmore.weft.server.transport;

import java.nio.ByteBuffer;
import java.util.OptionalDouble;
import org.dunmore.weft.server.config.ServerConfig.Federation;

/** The rates of this site's link as its operator states them, in Mbit/s of IP packets. An unknown rate is infinite. */
public record LinkRates(double uplinkMegabits, double downlinkMegabits) {
    public static final LinkRates UNKNOWN = new LinkRates(PacingPolicy.UNLIMITED, PacingPolicy.UNLIMITED);

    /** Headers take 3.5% of a link, and the acknowledgements of a transfer in the other direction up to 4.5%. */
    private static final double PAYLOAD_BYTES_PER_MEGABIT = 0.92 * 1e6 / 8;

    /** A message type that {@code MessageCodec} leaves to the transport. */
    private static final byte DOWNLINK_FRAME_TYPE = (byte) 255;

    private static final int DOWNLINK_FRAME_BYTES = 1 + Integer.BYTES;

    /** Returns the payload bytes a second at which a connection leaves the uplink's queue empty. */
    double getUplinkRate() {
        return uplinkMegabits * PAYLOAD_BYTES_PER_MEGABIT;
    }

    boolean hasDownlink() {
        return Double.isFinite(downlinkMegabits);
    }

    byte[] encodeDownlinkFrame() {
        return ByteBuffer.allocate(DOWNLINK_FRAME_BYTES)
                .put(DOWNLINK_FRAME_TYPE)
                .putInt((int) Math.round(downlinkMegabits * 1000))
                .array();
    }

    /** Returns the peer's payload bytes a second, or nothing if {@code frame} is another message. */
    static OptionalDouble decodeDownlinkRate(byte[] frame) {
        if (frame.length < DOWNLINK_FRAME_BYTES || frame[0] != DOWNLINK_FRAME_TYPE) {
            return OptionalDouble.empty();
        }
        double megabits = ByteBuffer.wrap(frame).getInt(1) / 1000.0;
        return OptionalDouble.of(
                Math.clamp(megabits, Federation.MIN_MEGABITS, Federation.MAX_MEGABITS) * PAYLOAD_BYTES_PER_MEGABIT);
    }
}
