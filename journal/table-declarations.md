# Each table declares what a loss does with it

A table used to be dropped by a rebuild, ignored by a restore and kept by a room's deletion unless somebody added it to one of three lists. Testers found eight bugs of that kind.
`Table` now has three constructor arguments without a default, and `StoreRebuild`, `ReplacedData` and `DeletedRooms` iterate over them.

- **One `Kind` covers a wipe and a rebuild.** Only four combinations are valid, so two arguments would only have permitted invalid ones.
- **`Restore.ADD` deletes nothing.** Applying the deletions of the replaced data was considered. An undetected rollback of a volume makes that data older than the backup, and the restore would then delete the newer rows.
- **Hosted logs have a write count,** because a replica cannot read the versions of records. On one lineage the greater count is later, and only then do deletions apply. After a loss the counts are not comparable, and the replaced data wins, since it has served last.
- **`SALVAGE`, `MERGE`, `SCAN` and `LISTENER` name code that is specific to a table.** A missing merge function or filter throws. For the other two, only `DataLossParityTest` shows that the code exists.
