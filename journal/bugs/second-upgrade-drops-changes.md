# Changes of a split were lost through two upgrades

- **Found by** the rooms tester.
- **How it showed.** A late joiner was kicked from the last room, and a raised `events_default` never reached it.
- **Cause.** Each room was copied from the one before, where the user's own join, or the level that closed it, hid the copy.
- **Fix.** [Filter, then merge](../room-upgrades.md#filter-then-merge), over all rooms of the chain.
- **Test.** `UpgradeMergeTest.changesOfASplitReachTheLastOfTwoReplacements`.
- **Cost.** Each replacement reads all earlier rooms.
