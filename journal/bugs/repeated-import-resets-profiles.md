# A repeated import reset profiles after a restore

- **Found by** the recovery tester.
- **How it showed.** `weft user import` reverted a display name and deleted an avatar.
- **Cause.** After a loss, creating an existing account with its password succeeds, and the caller then stored the initial profile.
- **Fix.** Only a new account gets a profile.
- **Test.** `RecoveryProcedureTest.repeatedImportAfterARestoreKeepsProfiles`.
- **Cost.** None.
