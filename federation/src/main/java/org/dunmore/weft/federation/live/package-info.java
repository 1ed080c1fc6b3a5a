/**
 * Builds one tree for each room, and the lazy links that check it (docs/internals/live.md).
 *
 * <ul>
 *   <li>A parent ranks above its child, so the tree has no cycle. Each room has its own ranking.
 *   <li>Presence reports are hints: a false one can delay a repair, but not prevent it.
 *   <li>Every lazy or eager link is among its room's active links, so an update need not visit the others.
 * </ul>
 */
package org.dunmore.weft.federation.live;
