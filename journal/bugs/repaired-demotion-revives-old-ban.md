# A repair of a later demotion writes a ban that an earlier heal canceled

Found by independent testing of the core. A concurrent promotion canceled a ban. In a later split the promotion was undone by a demotion that lost its key, and the repair of that demotion made the moderator's server write the old ban again.

**Cause.** The lapse rule ignored every repair, because a repair is no user's decision. But this one repeated the decision of a user who had seen the ban lost.

**Fix.** A repair counts as the event that it names, if that descends from the revocation and was written while it was lost.

**Test.** `LapsedRevocationTest.banStaysCanceledAfterARepairedDemotionOfItsTarget`, which fails without the fix in the default room version. **Cost.** One more event is read for such a repair.
