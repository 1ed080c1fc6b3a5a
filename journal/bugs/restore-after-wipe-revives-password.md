# A restore after a wipe revived a replaced password

- **Found by** the tester of the operator's tools.
- **How it showed.** A wiped server had reached only a replica that missed a reset, so the old password got 503. After the restore of an older backup, that password worked.
- **Cause.** A restore ended the wait for all passwords, although it keeps the returned ones of the replaced data.
- **Fix.** The wait continues, and only the backup's own passwords are exempt.
- **Test.** `OutdatedDiskTest.restoreAfterAWipeAdmitsOnlyThePasswordsOfItsBackup`.
- **Cost.** One row for each account of the backup, until the log is complete. A restore that precedes the first start on the empty disk still [accepts such a password](../outdated-replica-credentials.md).
