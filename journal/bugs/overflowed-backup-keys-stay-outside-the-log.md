# Backup keys stayed outside the server log when space returned

- **Found by** a review of the log's quotas (DATA-42).
- **How it showed.** Keys that had exceeded their share stayed on one disk after the replicas had granted more.
- **Cause.** Only a new row was checked against the quota.
- **Fix.** A pass every 10 minutes moves the rows for which there is space. It waits while a deletion may still return.
- **Test.** `LogQuotaTest.overflowedBackupKeyEntersTheLogWhenTheQuotaGrows`.
- **Cost.** While the log is full, each pass reads the overflow table, at 640 rows a second.
