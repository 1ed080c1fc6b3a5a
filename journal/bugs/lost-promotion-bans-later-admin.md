# A lost promotion let a moderator ban or seal a later administrator

Found by independent testing of the fix for forks. A moderator whose promotion to 100 was lost or canceled banned, on a fork or in the split, a user whom the other side had promoted above the moderator.

**Cause.** Step 3 of a sweep tested the target's promotion against the lost rank. Steps 4 and 5 lowered the rank afterwards, and the round of the lower rank skipped the test.

**Fix.** Step 6 repeats step 3, and then step 5 if that cancels an event. Step 4 needs no [witness](lost-promotion-evicts-invitees.md) if the winning branch promoted the target.

**Cost.** A sweep that lowers a rank makes up to two more passes.

**Tests.** `LostLevelsTest.lostRankOutranksNoPromotionOfTheTarget` and `canceledRankOutranksNoPromotionOfTheTarget`. No property reported a removal that holds wrongly. `ForkPropertyTest.forksRemoveNoUserWhomTheCreatorPromoted` does, and failed on 3 of 2,000 seeds.
