# Restoring a format 5 backup undid later deactivations and logouts

- **Found by** independent testing of the restore fixes.
- **How it showed.** With the replaced data intact, the restore warned that it was older than the backup, and ended logins worked again.
- **Cause.** A format 5 store's run ends at its last sequence number. The purge of a backup wrote once for each value in the value log, so the backup seemed to be ahead of its source.
- **Fix.** The run of a format 5 backup ends at its sequence number less an upper bound of those writes (`ValueMover.estimatePurgeWriteCount`). The exact number is stored nowhere.
- **Test.** `RunHistoryTest`. The archives of `UpgradeTest` are too small to have a value log.
- **Cost.** One scan of the event tables at the first opening of such a backup. Within about 100 writes, [the accounts decide](older-data-replaces-backup-accounts.md). Every restore of a format 5 backup warns.
