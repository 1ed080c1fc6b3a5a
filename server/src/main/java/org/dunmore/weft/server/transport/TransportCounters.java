package org.dunmore.weft.server.transport;

import java.util.Map;
import java.util.TreeMap;

/** Totals of a {@link ProtocolDriver}. Byte counts are frame payloads, without TLS and TCP overhead. */
public final class TransportCounters {
    public long dialCount;
    public long handshakeCount;
    public long failedHandshakeCount;
    public long sentBytes;
    public long receivedBytes;

    /** The wire format of each server whose last handshake named another than this server's. */
    public final Map<String, String> otherWireFormats = new TreeMap<>();
}
