package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;

/**
 * Reports packets that arrive behind a lost one. The socket then yields no bytes, for seconds if the retransmission is lost
 * too, and the protocol would find the response overdue and turn to another source.
 */
final class ArrivalWatcher {
    private static final long CHECK_MICROS = 500_000;

    /** Covers a retransmission timeout over a long round trip. */
    private static final int MAX_SILENT_CHECK_COUNT = 8;

    private final Channel channel;
    private final Runnable listener;
    private int remainingCheckCount;
    private int outOfOrderPacketCount;
    private boolean bytesRead;

    ArrivalWatcher(Channel channel, Runnable listener) {
        this.channel = channel;
        this.listener = listener;
    }

    /** Watches the socket until a few seconds after its last large frame or unreadable packet. */
    void recordLargeFrame() {
        if (remainingCheckCount == 0) {
            Sockets.scheduleWhileOpen(channel, CHECK_MICROS, this::checkArrivals);
        }
        remainingCheckCount = MAX_SILENT_CHECK_COUNT;
    }

    void recordRead() {
        bytesRead = true;
    }

    private void checkArrivals() {
        int packetCount = TcpInfo.read(channel).outOfOrderPacketCount();
        if (!bytesRead && packetCount != outOfOrderPacketCount) {
            remainingCheckCount = MAX_SILENT_CHECK_COUNT;
            listener.run();
        }
        outOfOrderPacketCount = packetCount;
        bytesRead = false;
        if (--remainingCheckCount > 0) {
            Sockets.scheduleWhileOpen(channel, CHECK_MICROS, this::checkArrivals);
        }
    }
}
