# Thousands of tombstones in an upgraded room stall its server

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of the fixes, on real servers.
- **How it shows.** If an excluded user of an upgrade and a second account write 2,000 level changes and 2,000 tombstones, each later state event of that room stalls the server. Other rooms have waited 28 s.
- **Cause.** `WithdrawalRights.coversUser` tested each tombstone against all level events.
- **Fix.** `LevelEventSearches` tests each level event once for an exclusion and a sender, and keeps the first matches. With 1,600 events of each kind, a further state event allocates 83 MB on three servers in place of 1,576 MB.
- **Test.** `UpgradeExclusionTest.workForAStateEventIsLinearInTheLevelChangesAndTombstones`.
- **Cost.** Each event of such a room still reads all its tombstones, and lists the level events once for each of their senders. So thousands of accounts can still multiply the work.
