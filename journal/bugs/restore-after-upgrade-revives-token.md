# Restoring the backup from before an upgrade revived a deleted registration token

Found by independent testing of the operator's tools. It needed a new or a swept token, and no login since the backup.

- **Cause.** Any token row that differed from the backup's made the data count as diverged.
- **Fix.** New tokens have `token_format` and count as later. Older ones are compared without `age_ms`. That field alone proves nothing, because a sweep of older data adds it too.
- **Test.** `ReplacedDataTest.changeAfterAnUpgradeFollowsAFormat5Backup`.
- **Cost.** One field in format 6.
