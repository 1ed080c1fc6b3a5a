# Diverged format 5 data undid a deactivation of the backup

Found by an independent review of the restore fixes, on real servers. A format 5 release had restored an older backup. After the restore of the newer one, a deactivated user's token worked.

- **Cause.** The data had all accounts and as many logins, so it counted as a continuation.
- **Fix.** Data has diverged if it has a device whose number the backup has issued, and that the backup lacks. A comparison that fails on a damaged table also counts as diverged, so that the revocations are still copied.
- **Tests.** `ReplacedDataTest.slightlyOlderDataUndoesNoChangeOfAFormat5Backup`, `damagedAccountsPreventNoCopyOfTheRevocations`.
- **Open.** A change between the backups that deletes no device leaves no sign, such as a deleted registration token, or a password reset or deactivation of a user without a login
  (`divergedFormat5DataUndoesNoPasswordChangeOfTheBackup`, expected to fail). Counting each difference as divergence would undo the later changes of every real continuation.
- **Cost.** None.
