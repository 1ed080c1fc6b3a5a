# A restore gave a reactivated account back to its earlier holder

Found by independent testing of the operator's tools. After a restore over data that did not continue the backup, a deactivated person's token read the next holder's rooms.

- **Cause.** `Accounts.copyDeactivations` copied only accounts that were still deactivated.
- **Fix.** A deactivation that the backup lacks ends the backup's logins and password, also if a reactivation followed it. [The operator reactivates the account](restore-over-stale-data-revives-account.md).
- **Test.** `ReactivationTest.restoreKeepsAReactivatedAccountOfDivergedData`.
- **Cost.** The present holder needs a new password.
