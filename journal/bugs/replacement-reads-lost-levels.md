# The replacement of canceled power levels had lost its key

Found by independent testing of the ranked replay. After a heal in two steps, a ban canceled an unrelated edit of the power levels, and with it a moderator's topic and invite that depended on nothing in that edit.

**Cause.** Events that cite canceled power levels read a replacement. Of two branches, that took the one with the later *last* edit, whereas the key goes to the one with the better *first* edit. So the events were authorized against levels that had lost.

**Fix.** For the power levels, the replacement is the winner among the heads. `LevelBranches` compares two heads with a Fenwick tree over their lineages, because a walk for each reading event would be quadratic.
A replacement of a join rule or seal still compares only the heads themselves, so it can differ from the winner if users of different ranks wrote one branch.

**Cost.** A comparison takes O(log² n) steps in a lineage of n events. No released room has the ranked replay, so no verdict of a released store changes.

**Tests.** `LostLevelsTest.lostLevelsReplaceNoCanceledLevels` and `RankedReplayCostTest.resolvesReplacementsBetweenLongBranchesOfLevels`.
On the seeds 8,000,000 to 8,039,999, which no rule was tuned on, every property of `RevocationPropertyTest`, `ForkPropertyTest` and `HealPropertyTest` has as many failures as before. None of them detects this bug.
