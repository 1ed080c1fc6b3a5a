package org.dunmore.weft.server.http;

/**
 * The resources that the clients of one {@link HttpServer} may take.
 *
 * @param maxBufferedRequestBytes the sum of the requests, heads included, that are incomplete or await a response
 * @param maxBufferedResponseBytes the sum of the responses that sockets have not taken yet
 * @param timeoutMillis how long a client may neither send nor acknowledge a byte, unless it waits for a handler
 */
public record HttpLimits(
        int maxConnections,
        int maxBodyBytes,
        int maxBufferedRequestBytes,
        int maxBufferedResponseBytes,
        long timeoutMillis) {
    public static final HttpLimits DEFAULT = new HttpLimits(16_384, 256 << 10, 16 << 20, 32 << 20, 180_000);
}
