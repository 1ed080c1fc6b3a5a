# A fork canceled the power levels of its witness

Found by independent testing of the ranked replay. A user of level 0 forked at a lost promotion and banned members, although an administrator had saved the power levels since.

**Cause.** The fork also banned the sender of an edit in the winning lineage. In the round's first trial that canceled the edit, so a concurrent edit won, and the saves under the canceled one were no witnesses. The fork's other bans became effective.

**Fix.** In a trial with undecided active events, a witness may also have its levels in the lineage of the winner at the start of the sweep.

**Tried.** Applying the winning levels at the start of such a trial also passed the test, but lost 673 seals, not 670, on the seeds below.

**Cost.** Such a trial selects the power levels' winner twice.

**Test.** `LostLevelsTest.forkCancelsNoLevelsOfItsWitness`. `WitnessedSplit` has no concurrent edits on the winning side, so it missed the case.
On the seeds 8,000,000 to 8,039,999, which no rule was tuned on, `DeputySplit` with cycles has 26 failures, not 27, and every other property of the core as many as before.
