/**
 * Exchanges a room's events with each peer, over links and streams (docs/internals/architecture.md#replication-of-a-room).
 *
 * <ul>
 *   <li>A stream sends its subscriber what that lacks and may read, in the order of the log. Gaps and live events share it.
 *   <li>An own event leaves only once it is durable.
 *   <li>A live event waits for at most one batch on its path through the tree.
 *   <li>An update of a room's links reads no row to estimate a gap, and visits a large room's passive links at an interval.
 * </ul>
 */
package org.dunmore.weft.federation.reconcile;
