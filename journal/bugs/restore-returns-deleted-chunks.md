# Deleted backup keys, to-device messages and old rows returned

- **Found by** a review of the server log.
- **How it showed.** A restore returned rows that had been outside the log, or that 0.4.0 had deleted. After a wipe, an old replica returned any row whose deletion was 65,536 deletions old.
- **Cause.** The former deletions had no record that a restore read, and the latter had left the log.
- **Fix.** Rows outside the log are numbered like queued messages. A restore drops each row whose deletion the replaced data proves; absence alone proves nothing, because that data may be older than the backup. Old deletions stay in a log that is below half of its quota.
- **Test.** `ConsumedChunksTest.restoreDropsDeletedRowsButNoneThatOlderDataNeverHad` and `restoreDropsABackupKeyThatDataFormat7HasDeletedAndNoReplicaReturnsIt`; `ReplicatedStoreTest.oldDeletionByAUserOutlastsAWipeAndAStaleReplica`.
- **Cost.** About 300 bytes of the log for each old deletion. A restore that drops a row of the log indexes it again at the next start.
