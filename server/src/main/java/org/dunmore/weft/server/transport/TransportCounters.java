package org.dunmore.weft.server.transport;

/** Totals of a {@link ProtocolDriver}. Byte counts are frame payloads, without TLS and TCP overhead. */
public final class TransportCounters {
    public long dialCount;
    public long handshakeCount;
    public long failedHandshakeCount;
    public long sentBytes;
    public long receivedBytes;
}
