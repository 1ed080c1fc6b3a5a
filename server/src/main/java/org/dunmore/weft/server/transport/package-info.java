/**
 * Connects the federation protocol to sockets: DNS, TCP, TLS, framing and pacing (docs/reference/slow-links.md).
 *
 * <p>Invariants: only the event loop calls the protocol, and nothing on that loop blocks. TCP's measurements may end at a
 * proxy, so the protocol also gets the duration of TLS. What is learned of a path, such as a segment limit, changes the
 * cost of a connection, and never whom it authenticates.
 */
package org.dunmore.weft.server.transport;
