package org.dunmore.weft.federation.relay;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.jspecify.annotations.Nullable;

/**
 * A byte stream in both directions within one connection: one hop of a relayed connection. It takes turns
 * with the connection's rooms, and sends only within the credit that the other side has granted.
 */
final class Circuit implements Connection.StreamWorker {
    /** The initial credit in each direction. A live message waits behind it for 1 s at 256 kbit/s. */
    static final int MIN_WINDOW_BYTES = 32 << 10;

    /** Permits 14 Mbit/s over a round trip of 600 ms. */
    private static final int MAX_WINDOW_BYTES = 1 << 20;

    /** The window is this multiple of the bytes that were consumed in a round trip + {@link #MIN_PERIOD_MILLIS}. */
    private static final int WINDOW_PERIOD_COUNT = 3;

    private static final long MIN_PERIOD_MILLIS = 50;
    private static final int CHUNK_COST = 30;

    /** The owner of a circuit. */
    interface Listener {
        /** Receives bytes. The other side gets new credit only for those that are passed to {@link Circuit#consumeBytes}. */
        void onReceived(byte[] bytes);

        /** Reports that {@code byteCount} queued bytes were passed to the connection. */
        void onSent(int byteCount);

        void onClosed();
    }

    /** The end of this circuit's last turn in its {@link TrunkQueue}. */
    long finishTag = Long.MIN_VALUE;

    private final RelayLink link;
    private final Connection connection;
    private final int id;
    private final int minWindowBytes;

    /** Null unless the connection is this circuit's trunk. */
    private final @Nullable TrunkQueue trunk;

    private final Scheduler scheduler;
    private final Listener listener;
    private ByteWriter queue = new ByteWriter();
    private int queueOffset;
    private long sendCreditBytes;
    private int receiveCreditBytes;
    private int unconsumedBytes;
    private long periodStartMillis;
    private long periodBytes;
    private long previousPeriodBytes;
    private boolean closed;

    Circuit(
            RelayLink link,
            int id,
            int minWindowBytes,
            @Nullable TrunkQueue trunk,
            Scheduler scheduler,
            Listener listener) {
        this.minWindowBytes = minWindowBytes;
        this.trunk = trunk;
        sendCreditBytes = minWindowBytes;
        receiveCreditBytes = minWindowBytes;
        this.link = link;
        this.id = id;
        this.scheduler = scheduler;
        this.listener = listener;
        connection = link.connection;
    }

    int getQueuedBytes() {
        return queue.size() - queueOffset;
    }

    void writeBytes(byte[] bytes) {
        if (!closed) {
            queue.writeBytes(bytes);
            scheduleData(bytes.length);
        }
    }

    void consumeBytes(int byteCount) {
        long elapsedMillis = scheduler.getNow() - periodStartMillis;
        long periodMillis = MIN_PERIOD_MILLIS + connection.getPeer().getResponseRoundTripMillis();
        if (elapsedMillis >= periodMillis) {
            previousPeriodBytes = periodBytes * periodMillis / elapsedMillis;
            periodBytes = 0;
            periodStartMillis += elapsedMillis;
        }
        periodBytes += byteCount;
        unconsumedBytes -= byteCount;
        int windowBytes = Math.clamp(
                WINDOW_PERIOD_COUNT * Math.max(periodBytes, previousPeriodBytes), minWindowBytes, MAX_WINDOW_BYTES);
        int creditBytes = windowBytes - unconsumedBytes - receiveCreditBytes;
        if (!closed && creditBytes >= minWindowBytes / 4) {
            receiveCreditBytes += creditBytes;
            sendControlMessage(new RelayMessage.Credit(id, creditBytes));
        }
    }

    void handleData(byte[] bytes) {
        if (bytes.length > receiveCreditBytes) {
            throw new MalformedDataException(
                    bytes.length + " bytes exceed the circuit's credit of " + receiveCreditBytes);
        }
        receiveCreditBytes -= bytes.length;
        unconsumedBytes += bytes.length;
        listener.onReceived(bytes);
    }

    void handleCredit(int byteCount) {
        sendCreditBytes = Math.min(MAX_WINDOW_BYTES, sendCreditBytes + byteCount);
        scheduleData(0);
    }

    void sendControlMessage(RelayMessage message) {
        if (trunk == null) {
            link.sendMessage(message);
        } else {
            trunk.addMessage(message);
        }
    }

    private void scheduleData(int addedBytes) {
        if (trunk == null) {
            connection.scheduleOutbound(this);
        } else {
            trunk.addCircuit(this, addedBytes);
        }
    }

    /** Discards the queued bytes, and tells the other side and the listener. */
    void close() {
        if (!closed) {
            sendControlMessage(new RelayMessage.Close(id));
            handleClosed();
        }
    }

    void handleClosed() {
        if (!closed) {
            closed = true;
            link.removeCircuit(id);
            listener.onClosed();
        }
    }

    @Override
    public boolean hasWork() {
        return !closed && getQueuedBytes() > 0 && sendCreditBytes > 0;
    }

    @Override
    public long runSlice() {
        sendData(connection.getChunkBytes());
        return CHUNK_COST;
    }

    /** Sends at most {@code maxBytes} of the queue, and returns how many. */
    int sendData(int maxBytes) {
        int byteCount = (int) Math.min(sendCreditBytes, Math.min(getQueuedBytes(), maxBytes));
        link.sendMessage(
                new RelayMessage.Data(id, Arrays.copyOfRange(queue.getBuffer(), queueOffset, queueOffset + byteCount)));
        sendCreditBytes -= byteCount;
        queueOffset += byteCount;
        if (queueOffset >= getQueuedBytes()) {
            queue = new ByteWriter().writeBytes(queue.getBuffer(), queueOffset, getQueuedBytes());
            queueOffset = 0;
        }
        listener.onSent(byteCount);
        return byteCount;
    }
}
