# Each evaluation of a moderator's redaction walked all power levels events

**Found by** the reviewer of the fixes for repairs. With 20,000 edits of the levels and 1,000 redactions, two pages took 9.5 s, and a send in another room 4.7 s.

**Cause.** The test for a canceled promotion chain walked the lineages of the power levels and of the sender's membership, without a cache. So did the decision to erase.
The search for a promotion cached only its start, which does not help backward pagination, and the search for a repair cached nothing.

**Fix.** No lineage is read unless a possible revocation outside the redaction's past lacks the lineage's newest event. The searches for grants and promotions keep checkpoints,
and that for a repair keeps skip pointers.

**Test.** `RepairCostTest`.

**Cost.** About 1 MiB more for a room at most, and one map entry for each skipped event. A redaction with such a revocation still costs one check for each distinct user who has edited the levels.
