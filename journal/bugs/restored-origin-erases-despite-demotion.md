# A restored origin erased for a moderator whom it had demoted

Found by an independent review of the erasure fixes. After a restore in a split, the origin reached only the moderator's stale server, and erased.
A room counted as recovered once any one member had confirmed it, although the server that held the lost demotion was still uncompared.

[`ConfirmationGate`](slow-link-erases-before-demotion.md) now waits while any server may return lost events, also after a merely suspected loss. Waiting only for the stored members
was rejected, because a holder may have joined after the backup. So a server that stays down postpones erasures for moderators' redactions until its key is revoked, or for 7 days.
The test is `IncompleteRoomErasureTest.restoredOriginAwaitsEachServer`.

**Cost.** That wait. Meanwhile the text is hidden, but stays on the disks.
