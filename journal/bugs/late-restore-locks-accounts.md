# A late restore locked the accounts that the operator had created again

- **Found by** the recovery tester.
- **How it showed.** The operator ran `weft user add` on an empty disk, and restored a backup afterwards.
- **Cause.** The records of the replaced data lost the mark that they were written after a loss, so two passwords were concurrent.
- **Fix.** They keep that mark if the replaced data was still recovering.
- **Test.** `RecoveryProcedureTest.lateRestoreKeepsThePasswordThatTheOperatorSetAfterTheLoss`.
- **Cost.** None. If that recovery had ended, the account is still locked, because the backup could be the later fork.
