/**
 * Enforces {@code m.room.retention} (docs/reference/retention.md). {@link org.dunmore.weft.federation.retention.RetentionEnforcer} hides
 * expired messages, and later erases this server's own. {@code ExpiryPulls} tells a joining server which messages have expired elsewhere.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A lifetime counts this server's running time since a message arrived, and no other server's clock.
 *   <li>Hiding is reversible, and erasure follows it only after the quarantine.
 *   <li>The server log records how far messages are hidden and erased, so a data loss shows neither again.
 * </ul>
 */
package org.dunmore.weft.federation.retention;
