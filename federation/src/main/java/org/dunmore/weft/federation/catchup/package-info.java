/**
 * Decides when a room's events are fetched from outside its tree, and how sources share a gap (docs/internals/catch-up.md).
 *
 * <ul>
 *   <li>Only stored events count as progress.
 *   <li>A report delays a fetch by a fixed time. Beyond that, only stored gaps of other rooms do, each by a bounded time.
 *   <li>The policies are functions without state, and nothing here sends a message.
 * </ul>
 */
package org.dunmore.weft.federation.catchup;
