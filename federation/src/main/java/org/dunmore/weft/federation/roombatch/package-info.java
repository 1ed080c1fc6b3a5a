/**
 * Replicates small rooms through homes, so that a camp needs neither a simultaneous contact with each member nor a dial of it
 * (docs/spec/room-batches.md).
 *
 * <ul>
 *   <li>While a member is not known to hold an event, it gets the event or tips that cover it. A server that lacks a tip requests
 *       the events beyond its heads. Convergence rests only on these two rules.
 *   <li>Cursors are hints. After each start, all tips are compared again, so a restore of either end costs only time.
 *   <li>A pack is built by the read rights of its time. A later erasure or removal voids the unacknowledged batches.
 *   <li>An import pays the budgets of the origin's link, and never those of the home that has delivered it.
 * </ul>
 */
package org.dunmore.weft.federation.roombatch;
