# A restore dropped an account of a format 5 backup

Found by independent testing of the operator's tools. A format 5 release had restored an older backup and run. The restore of the newest backup then lost its last account.

- **Cause.** Format 5 records no runs. The data had the backup's database ID and a higher sequence number, so it counted as a continuation, and its accounts replaced the backup's.
- **Fix.** Data that lacks an account of the backup, or has counted fewer logins, has diverged. [A deleted device](format5-fork-drops-deactivation.md) is a third sign.
- **Test.** `ReplacedDataTest.slightlyOlderDataUndoesNoChangeOfAFormat5Backup`.
- **Cost.** None.
