# A restore over older data took outdated chunk keys

- **Found by** the tester of the last fixes. It was a regression of [this fix](restore-replaces-history-with-lost-stubs.md).
- **How it showed.** The operator restored an old backup and then a new one. Evicted messages got 503, because the repaired archives held only the new chunks.
- **Cause.** Any key that differed from the backup's counted as newer.
- **Fix.** `ArchiveClock` stores when an archive last held all chunks of a store, and each eviction advances it. The keys of the store with the later value stay. Contents are taken from either.
  The lineage cannot decide: a wiped disk has another one and is newer, and a rolled-back volume has the same one and is older.
- **A second cause,** found by the tester of the operator's tools: a restore gave the later value to the whole store, also to the keys that it had not replaced, as over a disk that had started empty. Those chunks now keep their value in a row of their own, until the next comparison.
- **Test.** `OutdatedChunkKeyTest.restoreOverOlderDataKeepsTheKeysOfTheBackup`.
- **Cost.** A new table, `ARCHIVE_CLOCK`, with one write for each comparison of an archive and each evicted segment. Across a wipe, the order depends on the wall clock.
