/**
 * Carries device records and to-device messages between servers, also if the two ends are never online together
 * (docs/spec/mailbox.md).
 *
 * <ul>
 *   <li>Only the destination's signed receipt deletes a payload at its origin. Every other copy may be refused or lost.
 *   <li>A server that forwards a batch cannot read, alter, reorder or acknowledge it.
 *   <li>No message of a home extends the time after which the other home gets its turn, or ends the dials of the destination.
 *   <li>Forwarded batches have a quota for each origin and each destination, and an expiry.
 * </ul>
 */
package org.dunmore.weft.federation.mailbox;
