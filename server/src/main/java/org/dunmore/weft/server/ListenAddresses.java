package org.dunmore.weft.server;

import java.net.InetSocketAddress;

/** The bound addresses of a server's three listeners. */
public record ListenAddresses(InetSocketAddress federation, InetSocketAddress client, InetSocketAddress admin) {}
