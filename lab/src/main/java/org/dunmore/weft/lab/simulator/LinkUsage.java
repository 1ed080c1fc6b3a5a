package org.dunmore.weft.lab.simulator;

import java.util.Map;
import java.util.TreeMap;

/** The IP bytes that one direction of a link has carried, by cause. docs/internals/simulator.md defines the causes. */
public final class LinkUsage {
    static final String HANDSHAKES = "handshakes";
    static final String DIALS = "dials";
    static final String HEADERS = "headers";
    static final String ACKNOWLEDGEMENTS = "acknowledgements";
    static final String RETRANSMISSIONS = "retransmissions";
    /** Payload has this cause until its frame, or its whole pack, reaches the receiving server. */
    static final String UNFINISHED = "unfinished";

    private final Map<String, Long> bytesByCause = new TreeMap<>();
    private final Map<String, Long> controlBytesByType = new TreeMap<>();
    private long droppedBytes;
    private long packetCount;
    private long totalQueueMicros;

    public Map<String, Long> getBytesByCause() {
        return bytesByCause;
    }

    /** Returns the bytes of the cause {@code control}, by message type. */
    public Map<String, Long> getControlBytesByType() {
        return controlBytesByType;
    }

    /** Returns the bytes that a full queue has dropped. They take none of the link's capacity. */
    public long getDroppedBytes() {
        return droppedBytes;
    }

    public long getMeanQueueMillis() {
        return totalQueueMicros / Math.max(1, packetCount) / 1000;
    }

    void addBytes(String cause, long byteCount) {
        bytesByCause.merge(cause, byteCount, Long::sum);
    }

    /** Moves {@code byteCount} bytes from {@link #UNFINISHED} to {@code cause}. */
    void attributePayload(String cause, long byteCount) {
        addBytes(UNFINISHED, -byteCount);
        addBytes(cause, byteCount);
    }

    void attributeControl(String messageType, long byteCount) {
        attributePayload("control", byteCount);
        controlBytesByType.merge(messageType, byteCount, Long::sum);
    }

    void recordDrop(int byteCount) {
        droppedBytes += byteCount;
    }

    void recordQueueDelay(long micros) {
        packetCount++;
        totalQueueMicros += micros;
    }
}
