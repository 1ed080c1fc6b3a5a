package org.dunmore.weft.server.config;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code host:port} notation of addresses, with IPv6 literals in brackets. */
public final class HostAndPort {
    private static final Pattern PATTERN =
            Pattern.compile("(?:([A-Za-z0-9._-]{1,253})|\\[([0-9A-Fa-f:.]{2,45})]):([0-9]{1,5})");
    private static final int MAX_PORT = 65_535;

    private HostAndPort() {}

    /** Returns an unresolved address. Throws {@link IllegalArgumentException} if {@code text} is malformed. */
    public static InetSocketAddress parse(String text) {
        Matcher matcher = PATTERN.matcher(text);
        if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
            throw new IllegalArgumentException(
                    "expected host:port, such as \"192.0.2.1:8448\" or \"[::1]:8448\", found \"" + text + "\"");
        }
        String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group(3)));
    }

    public static String format(InetSocketAddress address) {
        return NetUtil.toSocketAddressString(address);
    }
}
