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
    private final CircuitWindow receiveWindow;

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
            CircuitWindow sendWindow,
            CircuitWindow receiveWindow,
            @Nullable TrunkQueue trunk,
            Scheduler scheduler,
            Listener listener) {
        this.receiveWindow = receiveWindow;
        this.trunk = trunk;
        sendCreditBytes = sendWindow.minBytes;
        receiveCreditBytes = receiveWindow.minBytes;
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
        long periodMillis = receiveWindow.getPeriodMillis(connection.getPeer().getResponseRoundTripMillis());
        if (elapsedMillis >= periodMillis) {
            previousPeriodBytes = periodBytes * periodMillis / elapsedMillis;
            periodBytes = 0;
            periodStartMillis += elapsedMillis;
        }
        periodBytes += byteCount;
        unconsumedBytes -= byteCount;
        int windowBytes = receiveWindow.computeBytes(Math.max(periodBytes, previousPeriodBytes));
        int creditBytes = windowBytes - unconsumedBytes - receiveCreditBytes;
        if (!closed && creditBytes >= receiveWindow.minBytes / 4) {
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
        sendCreditBytes = Math.min(CircuitWindow.MAX_BYTES, sendCreditBytes + byteCount);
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
