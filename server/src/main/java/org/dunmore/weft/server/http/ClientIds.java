package org.dunmore.weft.server.http;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.HexFormat;

/** A client ID names the holder of one share of the server: a user ID, or the address of requests without a login. */
final class ClientIds {
    /** A host can choose any address within its /64 prefix. */
    private static final int IPV6_PREFIX_BYTES = 8;

    private ClientIds() {}

    static String fromAddress(InetAddress address) {
        return address instanceof Inet6Address
                ? HexFormat.of().formatHex(address.getAddress(), 0, IPV6_PREFIX_BYTES)
                : address.getHostAddress();
    }

    static boolean isUser(String clientId) {
        return clientId.startsWith("@");
    }
}
