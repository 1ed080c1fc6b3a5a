# After two losses, a reset can keep another person's secret storage

Superseded in 0.6.0 by [account IDs](../account-ids.md).

- **Found by** a tester of the fixes, on real servers (LOSS-33).
- **How it showed.** An added account wrote after a heal, a dead disk and a restore in a split. A reset then gave the former holder the other person's secret storage and master key. So did a reset on the restored disk before the second heal.
- **Cause.** The replica's row had the added account's value, and only its undo entry had the former holder's. `UndoLog` took that row for the lost one, and the restored disk's entry replaced the replica's.
- **Fix.** Two entries of one scope are merged. The result accounts for the row versions of both, and keeps the value that the lost disk had recorded. If the reset has already run, the row gets that value. The format is unchanged.
- **Test.** In `ProvisionalAccountTest`, for both orders of rows and entries: `resetAfterAHealAndAWriteToARestoredDiskReturnsTheDataOfTheFormerHolder`, `resetOnARestoredDiskBeforeTheSecondHealReturnsTheDataOfTheFormerHolder` and `resetAfterWritesToTwoDisksReturnsTheDataOfTheFormerHolder`.
- **Cost.** If the lost disk had met only an outdated replica, the former holder can get that replica's value instead of a later one.
- **Open.** The added account writes a row after the backup and again after the restore, and the lost disk has recorded no former value for it. If that disk's row returns before its entry, it counts as the former holder's. It then replaces a former value that has returned earlier, or stays where there was none. An entry has one value, and records return in any order, so a fix needs the scope in each record. `resetAfterWritesToTwoDisksReturnsTheDataOfTheFormerHolderIfTheEntriesReturnLast` is expected to fail.
