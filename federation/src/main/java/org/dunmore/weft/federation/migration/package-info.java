/**
 * Converts and indexes data that an earlier release has stored. Nothing here serves a peer.
 *
 * <p>Each migration starts with the server, and a crash or the restore of an old backup repeats it.
 */
package org.dunmore.weft.federation.migration;
