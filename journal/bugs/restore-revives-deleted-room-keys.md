# A restore returned room keys that a user had deleted from a key backup

- **Found by** the recovery tester.
- **How it showed.** A deleted key got 200 after `weft restore`, although the replaced data and all replicas lacked it.
- **Cause.** Backup keys were chunks, whose deletion has no record.
- **Fix.** They are ordinary rows of the log ([design](../deletion-records.md)).
- **Test.** `ReplicatedStoreTest.deletedBackupKeyLeavesARestoredBackup`.
- **Cost.** A record for each deleted key. The first start after a restore merges all backup keys of the replaced data before it answers.
