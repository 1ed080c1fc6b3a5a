# After a restore or wipe, a client kept an invite that had ended

Found by the record check.

**Cause.** A token of an unknown boot lost its invites, although room IDs do not depend on the disk.

**Fix.** The token keeps them.

**Test.** `ResumedClientTest.inviteThatEndedDuringAWipeEndsInTheLeaveSection`.

**Cost.** None.

## More than two invites

Found by independent testing of the sync fixes. A token holds two invites. A longer list is stored, and was lost with the disk. All 64 room IDs would make a token of 3 kB, against a documented 350 characters.

**Fix.** A token records that its list was lost. Its client then gets a `leave` for each invite that ends in a room on this disk, and for each entry of `EndedInvites`, which keeps a user's latest 64 withdrawn or answered invites from other servers.

**Tests.** `ResumedClientTest.threeInvitesThatEndedDuringAWipeEndInTheLeaveSection` and `inviteOfALostListEndsOnceWheneverItsWithdrawalArrives`, and `EndedInviteTest`.

**Cost.** The new table `ENDED_INVITES`, which d310361 ignores, and 4 bytes in such a token. Its client can get a `leave` for an invite that it never had.

**Still open.** If the server confirmed the withdrawal of a remote invite before the loss, and the client had not synced since, no record of that invite remains.
`ResumedClientTest.oneOfThreeInvitesEndsAlthoughARestoreLostItsWithdrawal` is expected to fail.
