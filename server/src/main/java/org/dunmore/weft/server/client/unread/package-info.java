/**
 * Unread counts (docs/spec/history.md, journal/unread-segments.md).
 *
 * <p>{@link MessageIndex} reads each event once for all users, into {@link MessageBlock}s. An {@link UnreadCount} holds one
 * user's {@link Segments} of a room's log. A change marks the segments that it can affect as stale, and {@link
 * BlockCounter} counts those again. {@link UnreadCounter} does a bounded part of that in a request, and the rest later.
 *
 * <p>Invariants: a position that no segment covers has no unread event. Only a reset covers such a position again, so each
 * change that can make an event unread must change the fingerprint of {@link UnreadCount}. A stored count is a checkpoint
 * at any age, because it names the receipts and block invalidations that it has seen, and those are stored too.
 */
package org.dunmore.weft.server.client.unread;
