# A stranger's to-device messages pushed uploads and key backups out of the server log

- **Found by** the tester of hostile peers.
- **How it showed.** 15 MiB for a user with 12 devices filled the log. A wipe then lost another user's upload and room key.
- **Cause.** A message is stored for each device, and shared one limit with uploads and backup keys.
- **Fix.** Uploads have their own quota. The stored messages of one source get an eighth of the other quota, and those of all sources half. The status names the tables that have rows outside the log.
- **Test.** `InboxLogShareTest`; `LogQuotaTest.floodOfOneSourceLeavesTheMessagesOfOthersInTheLog`.
- **Cost.** A source's messages beyond its share, which is at least 32 MiB in an empty log, have no copy. A replica of 0.4.0 still has one quota for all records.
