# An upgrade woke the phone of a member who had muted the room

- **Found by** the tester of clients, as a lead.
- **How it showed.** The invite to the replacement was pushed with `prio: high`, unless the server's automatic join came first.
- **Cause.** The user's rules for the room are copied only with that join.
- **Fix.** The copied invite of a joined member is never pushed. A forged mark suppresses only the forger's own invite.
- **Test.** `PushTest.inviteThatMovesAMemberIsNotPushed`.
- **Cost.** A user who left the old room concurrently with the upgrade sees that invite without a push.
