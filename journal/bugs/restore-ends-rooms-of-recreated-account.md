# A restore over an older deactivation ended the rooms of a recreated account

Left open by the fix for [restores over older data](restore-over-stale-data-revives-account.md). A user was deactivated, and created again on an empty disk. Restoring that disk's backup over the first disk made the user leave all rooms.

- **Cause.** The new account equaled one from before the deactivation.
- **Fix.** An account has the optional fields `creation_ts` and `deactivation_ts`. A deactivation that precedes the creation of the backup's account is unconfirmed: nobody can log in, the rooms stay, and the restore names the user.
  A wrong clock thus gives either the earlier behavior or a decision by the operator.
- **Rejected without a run.** A random account ID. It also differs if the empty disk has the deactivation, which must end the backup's rooms.
- **Tests.** `ReactivationTest.deactivationOfOlderDataEndsNoRoomOfARecreatedAccount`. It used the first account on an older backup, and now creates the account again; its assertions are the same.
  `RestoreAccessTest.restoreOverAnOlderDeactivationKeepsTheRoomsOfARecreatedAccount` runs the commands. `deactivationOfNewerDataEndsTheRoomsOfTheBackup` and `passwordResetIsNoCreationOfTheAccount` bound the rule.
- **Limit.** The rooms still end if the clock dates the creation before the deactivation, or if [format 5](format5-deactivation-ends-reactivated-rooms.md) performed either.
