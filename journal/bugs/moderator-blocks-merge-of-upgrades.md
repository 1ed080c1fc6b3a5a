# A moderator prevented the merge of two upgrades

- **Found by** the core tester.
- **How it showed.** After a moderator's `org.dunmore.weft.tombstone` that named the remaining room, both rooms stayed open.
- **Cause.** That event counted as a withdrawn merge, although its sender could not upgrade.
- **Fix.** Only tombstones of users who could upgrade are read.
- **Test.** `ClaimedPredecessorTest.moderatorsSubstituteAndALateServerPreventNoMerge`.
- **Cost.** None.
