package org.dunmore.weft.server.http;

/**
 * The resources that the clients of one {@link HttpServer} may take.
 *
 * @param maxBufferedRequestBytes the sum of the requests, heads included, that are incomplete or await a response
 * @param maxBufferedResponseBytes the sum of the responses that sockets have not taken yet
 * @param timeoutMillis how long a connection may stay idle, take to send a request, or take to accept a response
 */
public record HttpLimits(
        int maxConnections,
        int maxBodyBytes,
        int maxBufferedRequestBytes,
        int maxBufferedResponseBytes,
        long timeoutMillis) {
    /** The timeout lets a client on a 256 kbit/s link read a response of 5 MB. */
    public static final HttpLimits DEFAULT = new HttpLimits(16_384, 256 << 10, 16 << 20, 32 << 20, 180_000);
}
