# Each evaluation of a moderator's redaction walked all power levels events

**Found by** an independent review of the fixes for repairs. With 20,000 edits of the levels and 1,000 redactions, two pages took 9.5 s, and a send in another room 4.7 s.

**Cause.** The test for a canceled promotion chain walked the lineages of the power levels and of the sender's membership, without a cache. So did the decision to erase.
The search for a promotion cached only its start, which does not help backward pagination, and the search for a repair cached nothing.

**Fix.** No lineage is read unless a possible revocation outside the redaction's past lacks the lineage's newest event. The searches for grants and promotions keep checkpoints,
and that for a repair keeps skip pointers.

**Test.** `RepairCostTest`.

**Cost.** Up to 65,536 cached grants for a room, and one map entry for each skipped event.

**Many editors.** A redaction with such a revocation at first cost one check for each distinct user who had edited the levels. It now checks only the users whom the concurrent revocations name,
and finds their grants in checkpoints that share memory (`RepairCostTest.evaluatesRedactionsIndependentlyOfTheNumberOfEditors`, `concurrentDemotionChecksOnlyItsTargetAmongTheEditors`).
It still checks every editor after over 16 concurrent revocations, or one that changes over 16 users or another property (`manyConcurrentRevocationsCheckOnlyTheirTargetsAmongTheEditors`, expected to fail).
Without that limit, every redaction would pay for each of a thousand concurrent bans.
