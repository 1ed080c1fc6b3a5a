# A claimed predecessor let an outsider act in a foreign room

- **Found by** the core tester.
- **How it showed.** Users created a room that claimed a foreign predecessor, and wrote tombstones in it. The owner's server closed the foreign room in the owner's name, moved its members, changed its addresses, and copied its bans to the outsiders.
- **Cause.** A room counted as a concurrent upgrade by its create event alone.
- **Fix.** A predecessor counts only if its tombstone names the room, and only a room's own replacements are merged. A server that lacks the predecessor follows the remaining room's copied invites.
- **Test.** `ClaimedPredecessorTest.outsidersCloseNoForeignRoom` and `outsiderMovesNoAliasAndReadsNoBan`.
- **Cost.** On a server that lacks the predecessor, addresses stay in the closed room of two concurrent upgrades unless an administrator has copied a local user's invite.
