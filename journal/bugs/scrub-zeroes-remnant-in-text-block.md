# A scrub zeroed the remnant of an erased state event

- **Found by** independent testing of storage.
- **How it showed.** After a backup or purge, `verify`, every backup, the export and joins through that server failed with "erased content is not a remnant".
- **Cause.** The scrub kept only the texts of rows that were not erased. A state event of type `m.room.message` that arrived erased in a large pack has its remnant `{}` in the block. No test had erased events in a block.
- **Fix.** The scrub keeps every text that a row points to. `StoreRepair` rewrites damaged rows once, and drops the stored packs of their room, which may have been built from the zeros.
- **Test.** `TextStoreTest.scrubChangesNoEvent` and `repairRestoresZeroedRemnants`; `UpgradeTest` opens a store that format 5 damaged.
- **Cost.** The first start reads the rows of each room that has a text block.
