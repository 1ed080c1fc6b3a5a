# A restore gave an earlier holder's invites to the next holder

Found by the reviewer of the restore fixes, on real servers. The account was reactivated on an empty disk, and the backup had pending invites to private rooms.

- **Cause.** The restore copied the active account, whose record could not name events that its disk never held.
- **Fix.** [Such an account cannot log in](bug-restore-over-stale-data-revives-account.md), and the restore tells the operator to repeat the deactivation if the holder has changed.
- **Test.** `ReactivationTest.inviteOfTheBackupAdmitsNoNextHolderAfterARepeatedDeactivation`.
- **Open.** A reactivation alone keeps the backup's invites and rooms (`inviteOfTheBackupAdmitsNoNextHolderAfterOnlyAReactivation`, expected to fail). The same two stores result if the backup is the later one, and they are the present holder's.
- **Cost.** The repeated deactivation also ends the next holder's own rooms.
