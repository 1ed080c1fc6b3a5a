# A restore promised a user the rooms of both copies, and ended the backup's

Found by independent testing of the operator's tools. The user was active in the backup and in the diverged data, which had one more deactivation and reactivation.

- **Cause.** The merged account ends with the replaced data's ID, which the backup's joins do not list. `Accounts.copyDeactivations` kept those joins only if the backup had no ID at all. The tests forked the data only before the first deactivation.
- **Fix.** It also keeps them if the backup's account is active, except those that this account ends itself.
- **Test.** `ReactivationTest.restoreKeepsTheRoomsOfABackupThatLacksTheLastDeactivation`.
- **Cost.** If such an account has changed its holder, the operator must run `weft user deactivate` before the reactivation, as the restore says.
