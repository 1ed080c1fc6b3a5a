/**
 * Divides a link between sites among the connections and rooms that share it (docs/internals/link-scheduler.md).
 *
 * <ul>
 *   <li>Every byte of a gap on a WAN connection waits for a grant, except an initial window. Live frames wait for none.
 *   <li>{@link org.dunmore.weft.federation.link.Priority} is the one order of a link's connections and of a connection's streams.
 *   <li>A priority can be a peer's claim, so urgent rooms have at most half of a link, and every fourth grant ignores sizes.
 *   <li>No server coordinates a link. All that share it measure the same queue, and scale their windows by the same factor.
 * </ul>
 */
package org.dunmore.weft.federation.link;
