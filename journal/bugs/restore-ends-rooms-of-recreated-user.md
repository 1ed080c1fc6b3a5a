# A restore removed an active user whom the backup showed as deactivated from all rooms

Found by independent testing of the operator's tools. The user had been created again on an empty disk, so their joins listed no deactivation.

- **Cause.** `Accounts.keepCurrentMemberships` required an active account in the backup too.
- **Fix.** It requires one only in the replaced data. It keeps no join that the backup itself holds, because older data may show the earlier holder's join as current.
- **Test.** `ReactivationTest.restoreKeepsTheJoinsOfAnActiveUserWhomTheBackupShowsAsDeactivated`.
- **Cost.** Such a restore loads the backup's rooms once more.
