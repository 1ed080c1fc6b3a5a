/**
 * Converts data that an earlier release has stored. Nothing here serves a peer.
 *
 * <p>Each migration runs at a start, finds its work in the stored data, and can be repeated. A restore of an old backup therefore needs no
 * further step.
 */
package org.dunmore.weft.server.migration;
