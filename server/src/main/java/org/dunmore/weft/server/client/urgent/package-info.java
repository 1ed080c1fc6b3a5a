/**
 * Tells users which urgent messages they must acknowledge, and who has acknowledged or holds one. Every answer derives from
 * room events and from other servers' claims, so this package stores nothing that a restore could lose.
 */
package org.dunmore.weft.server.client.urgent;
