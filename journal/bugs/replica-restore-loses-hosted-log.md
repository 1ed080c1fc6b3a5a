# The restore of a replica dropped the logs that it held for other servers

- **Found by** the recovery tester, on real servers.
- **How it showed.** A server's disk was dead, and its only replica was restored over intact data. The later accounts were lost, and a reset password worked again.
- **Cause.** `ReplacedData` copied a list of tables that lacked `HOSTED_LOGS`, and a rebuild dropped each table that nobody had declared. The same list lacked the transaction tags of other servers,
  retained and overflowing to-device messages, overflowing key backups, and the transaction IDs of `/sendToDevice`.
- **Fix.** `HostedLogMerge` serves a restore and a rebuild. Each table now [declares](../table-declarations.md) what those do with it.
- **Test.** `LogHostTest.mergeKeepsTheLaterCopyOfEachRecord`, `DataLossParityTest`.
- **Cost.** A write count in the totals of each hosted log.
