# After a wipe, nobody can prove that a merge dropped a join

Found by the tester of the clients. A join rule dropped a server's only join, and the rule's origin was wiped before that server was told. The server stayed joined in its own view and received nothing.

**Cause.** Only the origin was sure to hold the signatures in the rule's past, and it got its events back in packs that had omitted them.

**Fix.** [Keeping the signatures at a join rule](bug-dropped-join-lacks-signature.md) was not enough: a demotion or ban of the inviter split the room in the same way. Packs now keep them at every power event.
An origin also [signs its own events again](bug-restored-reopener-splits-room.md).

**Test.** `WipedRemoverTest`, which replaces the key too.

**Cost.** At each power event, 64 bytes and one verification for each chain that has grown since the last one.
Signatures are not kept at the leave of a user whose server stays. If such a leave drops an invitee's join, which is a [known fault](../docs/resolution.md#known-faults), only its origin can prove that.

**Open.** Two cases of `WipedRemoverTest` are expected to fail, both after a change of that origin's key: such a leave, and a join rule that arrived in a pack of d310361.
