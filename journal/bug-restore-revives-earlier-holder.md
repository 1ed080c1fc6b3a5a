# A restore gave a reactivated account back to its earlier holder

Found by the operator tester. After a restore over data that did not continue the backup, a deactivated person's token read the next holder's rooms.

- **Cause.** `Accounts.copyDeactivations` copied only accounts that were still deactivated.
- **Fix.** It also copies an active account whose last deactivation the backup lacks, and deletes the backup's logins.
- **Test.** `ReactivationTest.restoreKeepsAReactivatedAccountOfDivergedData`.
- **Cost.** The present holder logs in again.
