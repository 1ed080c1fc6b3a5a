# A second restore of a replica rolled back the logs that it stores

- **Found by** the restore tester, in the fix of [a restore that emptied a replica](../table-declarations.md). No release has it.
- **How it showed.** After restores of an old and then of the latest backup, the logs' wiped owner got a replaced password and an ended login back.
- **Cause.** A replaced store of another lineage always counted as later, although it was only the old backup.
- **Fix.** A restore marks each log until its owner next writes it. A marked log is later only by its write count.
- **Test.** `LogHostTest.restoredLogReplacesALaterBackupOnlyAfterAWriteOfItsOwner`.
- **Cost.** One byte for each hosted log.
