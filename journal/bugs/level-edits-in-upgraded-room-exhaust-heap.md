# Edits in an upgraded room exhausted the heap, and stalled other servers

- **Found by** the stress tester.
- **How it showed.** 931 edits of 2,400 levels ended a server. Each update by a bot in the old room stopped all members for seconds.
- **Cause.** The copier kept an object for each write of each level, and parsed a key's whole lineage at every change.
- **Fix.** It reads a level's writes from the room's registers, and keeps four bits for each state event. A change that means only the old room causes no review.
- **Test.** `UpgradeMergeTest.editsAfterTheUpgradeRetainNoMemoryForEachEntry`.
- **Cost.** None.
