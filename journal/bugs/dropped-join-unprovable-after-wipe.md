# After a wipe, nobody can prove that a merge dropped a join

Found by independent testing of the clients. A join rule dropped a server's only join, and the rule's origin was wiped before that server was told. The server stayed joined in its own view and received nothing.

**Cause.** Only the origin was sure to hold the signatures in the rule's past, and it got its events back in packs that had omitted them.

**Fix.** [Keeping the signatures at a join rule](dropped-join-lacks-signature.md) was not enough: a demotion or ban of the inviter split the room in the same way. Packs now keep them at every power event.
An origin also [signs its own events again](restored-reopener-splits-room.md).

**Test.** `WipedRemoverTest`, which replaces the key too.

**Cost.** At each power event, 64 bytes and one verification for each chain that has grown since the last one.
The same holds at each leave in a room of version 12 that is not public, because there a leave can [drop an invitee's join](../../docs/spec/resolution.md#known-faults). In a public room leaves are too frequent for that, and no join needs an invite.

For packs of d310361, which omit these signatures, see [../unprovable-removals.md](../unprovable-removals.md).
