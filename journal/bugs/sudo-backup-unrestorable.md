# A backup made by root could not be restored

- **Found by** independent testing of the operator's tools.
- **How it showed.** Root was refused the restore, and the service account was told that the directory is no backup.
- **Cause.** `weft backup` had no ownership check, and an inaccessible directory looked empty.
- **Fix.** The command refuses root unless it owns the data. `restore` and `verify` name a missing permission.
- **Not done.** Changing the copy's owner as root would race with that account, which can replace the directory by a link.
- **Test.** `FileOwnershipTest`.
- **Cost.** A job in root's crontab must switch to the service account.
