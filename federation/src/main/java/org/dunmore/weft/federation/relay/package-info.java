/**
 * Carries connections as circuits through other servers: through one relay to a server that cannot be dialed
 * (docs/internals/relays.md), or through two gateways and their trunk between large sites (docs/internals/trunks.md).
 *
 * <ul>
 *   <li>The ends run their own TLS, so a relay or gateway can only delay or drop bytes.
 *   <li>Every circuit has deadlines that only the other end's frames can meet.
 *   <li>A circuit over a trunk replaces a direct dial that was answered, and falls back to it.
 *   <li>Each hop sends only within its credit, and an intermediary's queues have one limit.
 * </ul>
 */
package org.dunmore.weft.federation.relay;
