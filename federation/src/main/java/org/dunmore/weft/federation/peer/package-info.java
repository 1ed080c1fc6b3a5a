/**
 * Finds the other servers and keeps connections to them: the directory, dials, liveness and each peer's turn
 * (docs/internals/connections.md).
 *
 * <p>Invariants: a peer has at most one connection, and only {@link org.dunmore.weft.federation.peer.ConnectionPlanner}
 * dials. The two ends of a connection measure it separately, so a sender stays within each limit that its peer could
 * apply, whatever it has measured itself. A small difference between two directories costs bytes in proportion to that
 * difference, apart from one bucket of hashes for each record.
 */
package org.dunmore.weft.federation.peer;
