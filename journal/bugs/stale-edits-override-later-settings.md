# A restore revived an outdated display name

- **Found by** the tester of data losses.
- **How it showed.** A backup from the time of a recovery was restored, and the user set an avatar in a split. The heal kept the backup's name. A second restore over intact data had the same result.
- **Cause.** A restore took the record of edited fields from the backup, but the rows that it describes from the replaced data.
- **Fix.** A restore deletes the backup's record, and copies that of the replaced data.
- **Test.** `RestoredProfileTest`.
- **Cost.** None. A volume that is rolled back to a snapshot from a recovery still has its outdated record.
