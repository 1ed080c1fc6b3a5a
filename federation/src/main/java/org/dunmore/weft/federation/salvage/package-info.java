/**
 * Returns the events of a damaged or replaced store to their rooms (docs/reference/disk-repair.md). {@link
 * org.dunmore.weft.federation.salvage.SalvageImporter} imports those whose ancestors a room holds, {@code EventReissuer} signs the local
 * users' other events again, and {@code ReissueReview} repairs the state if the originals return after all.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>An event is reissued only after every member has been compared and none has filled the gap before it.
 *   <li>A reissue publishes no text that was redacted, sealed or expired.
 *   <li>A restriction that is neither imported nor reissued still removes its rights on this server.
 * </ul>
 */
package org.dunmore.weft.federation.salvage;
