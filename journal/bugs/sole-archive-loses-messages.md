# The loss of a sole archive lost messages, and blocked joins

- **Found by** the tester of documented caveats, the disk tester and the operator's tester.
- **How it showed.** After one archive's disk was lost, old messages answered 503 for good: if the other member had left, after two redactions, or after a restore. If two members had evicted, no server could join.
- **Cause.** Eviction took a member's copy for the second one. That member could leave, be restored, or pass the sample without holding the contents.
- **Fix.** Nothing is evicted with fewer than two archives, and the check of members is deleted ([reasons](../eviction.md#two-archives)). A server with one archive stores its evicted history again while the disk has space.
- **Test.** `ArchiveLossTest`, `SoleArchiveTest`, `DiskBudgetTest.soleArchiveGetsNoHistoryAndReturnsWhatItHas`.
- **Cost.** A server with one archive grows past its budget, and refuses sends once its disk is full. It downloads its evicted history once. What does not fit stays on the sole archive, and the status says so.
