# A restore gave an earlier holder's invites to the next holder

Found by an independent review of the restore fixes, on real servers. The account was reactivated on an empty disk, and the backup had pending invites to private rooms.

- **Cause.** The restore copied the active account, whose record could not name events that its disk never held.
- **Fix.** [Such an account cannot log in](restore-over-stale-data-revives-account.md), and the restore tells the operator to repeat the deactivation if the holder has changed.
  The restore also ends the user's pending invites in both stores, because an invite can be repeated. A reactivation hides the delivered ones at once.
- **Tests.** `ReactivationTest.inviteOfTheBackupAdmitsNoNextHolderAfterOnlyAReactivation`, `inviteOfOlderDataAdmitsNoHolderOfTheBackup`, `RestoreAccessTest.deliveredInviteOfTheBackupIsHiddenFromTheNextHolder`.
- **Open.** A reactivation alone keeps the backup's joined rooms (`roomOfTheBackupAdmitsNoNextHolderAfterOnlyAReactivation`, expected to fail). The same two stores result if the backup is the later one,
  and leaves would then [remove the present holder from all rooms](restore-over-stale-data-revives-account.md).
- **Tried.** Keeping only the backup's joins whose timestamps follow the replaced data's deactivation. The test passed, but a slow clock then wrote leaves for the present holder, which cannot be undone (`restoreKeepsTheRoomsOfABackupWithASlowClock`).
- **Cost.** The repeated deactivation also ends the next holder's own rooms. The present holder's pending invites must be sent again.
