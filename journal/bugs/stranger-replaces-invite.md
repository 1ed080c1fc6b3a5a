# A server outside a room replaces an invite to it

**Fixed** [later](../invites.md): the first invite stays listed, and a decline ends only the listed one. From [the recorded bugs](../recorded-bugs.md). A server that knows a room's ID sends a user an invite under that ID, and `/sync` shows it in place of the true one. Both are stored, and a join asks both servers.

**Cause.** Only the room's history tells the two apart, and the invitee's server has none.

**Tried.** At a second inviting server, fetch the history from the first as a decline does, and prefer the invite that it holds. The test passed in the simulator, but the invitee's server stored 4,005 events
that no user had asked for. Two hostile servers could repeat that for any number of rooms, with 5,000 events of 64 KiB each, and fill the disk and the queue of joins. With a quota they could use it up and forge as before. It was not kept.

**Rejected without a run.** Listing the first invite passes the test, but lets the stranger's precede the true one.
Asking each inviting server about the other's invite gives two denials, of which one is a lie. The room's ID names only the create event, whose server may have left or be unreachable.

A fix needs a check of a history that stores nothing.

**Test.** `UntrustedClaimTest.serverOutsideARoomCannotReplaceAnInviteToIt`.
