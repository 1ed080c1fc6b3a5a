# A restore gave a reactivated account the rooms of its previous holder

- **Found by** independent testing of the restore fixes.
- **How it showed.** The new password read new messages of a private room that no other server shared. Kept logins also got 400 for their later filter IDs.
- **Cause.** The restore copied each account's final state, which had no trace of the deactivation, and no filters.
- **Fix.** An account counts its reactivations. If the count exceeds the backup's, the first start stores a deferred leave for each of its memberships. That is written after the room's recovery, unless a later join has come back. Filters are copied with the logins.
- **Not done.** Kicks, bans and ordinary leaves in unshared rooms are lost with those rooms' other events.
- **Tests.** `RestoreAccessTest.reactivatedAccountKeepsOnlyTheRoomsThatItJoinedAgain` and `keptLoginKeepsItsLaterFilter`.
- **Cost.** Two optional fields of an account. The new holder must join unshared rooms again.
- **Later.** The count and its mark gave way to [one rule](restore-in-split-undoes-rejoin.md), which also covers invites.
