# An added account accepted a lost user's invite

- **Found by** a review of [an earlier fix](user-add-gives-away-lost-account.md).
- **How it showed.** After a wipe in a split, the operator added another person under a lost user's name. That user's pending invite returned before the account, and the newcomer joined the private room.
- **Cause.** Only an account row or an own join showed a former holder. An invite does not say which holder it is for.
- **Fix.** While an account can return, a provisional account accepts or declines only the invites that this server has authored since its creation, other than copies by an upgrade. The rest get 503. `weft user join` and `weft user confirm` decide sooner.
- **Rejected.** Making the account unconfirmed at an invite lets any remote user stop its sends. Comparing the invite's timestamp rests on clocks.
- **Test.** `AccountMergeTest.addedAccountAcceptsNoInviteOfALostAccountThatHasNotReturned`, and the tests of invites in `ProvisionalAccountTest`.
- **Cost.** New invites from other servers wait too, until every server has answered or the operator acts. One replicated table, `PROVISIONAL_ACCOUNTS`.
- **The room's name** was still shown (LOSS-30). Both kinds of sync and the pushes now omit such an invite, unless the client already lists it. It appears with the next sync after the wait, without a push. Tests: `ProvisionalAccountTest.syncShowsNoInviteOfALostAccount`, `syncDoesNotEndAnInviteThatItHasShown` and `WithheldInvitePushTest`.
- **Its withdrawal** still reached `/sync`, with the room's ID, the sender and the reason, as a tester showed on real servers. Only a pending invite counted as withheld. Now one that a kick or a ban has ended counts too, unless the client lists it. Test: `ProvisionalAccountTest.syncReportsTheWithdrawalOnlyOfAnInviteThatItHasShown`.
- **Not fixed.** An account that knows the room's ID, or can read a space that lists it, still gets its summary (`ProvisionalAccountTest.hierarchyDescribesNoRoomOfAnInviteOfALostAccount`, expected to fail). By the code, a `/sync` with a token from before a further loss lists the room under `leave`. If the lost account never returns and had joined no room, nothing shows that it existed.
