# A fork under a lost promotion canceled its witness

Found by independent testing of the witness rule. A banned user of level 0 forked at a lost promotion, banned the sender of the witness or that sender's inviter, and then banned other members.

**Cause.** The fork and the witness shared a round. The trial sweep canceled both, and the second sweep took only active events as witnesses and as winning levels, so it left the fork live.

**Fix.** Step 4 uses the *admitted* events: the active ones even if the sweep has canceled them, and the live events of the batch. A change of the witnesses alone was not enough: a ban of the inviter of the winning levels' sender still succeeded, on 370 of 8,000 seeds.

**Cost.** The second sweep of a round could apply winning levels that it then canceled. No seed showed a loss from that, but [an independent test did](canceled-levels-cancel-moderation.md), and the rule has changed since.

**Tests.** `ForkPropertyTest.forksUnderALostPromotionCancelNoWitness` failed on 8,217 of 60,000 seeds. `forksGiveNoRightAfterAnAdministratorSavedTheLevels` uses the general generator. The earlier properties had only the creator as the witness, whose round no fork shares.

**Open.** A ban by a user below the lost level is no witness, and the fork can cancel it (`LostLevelsTest.forkUnderALostPromotionCancelsNoBanByALowerUser`).
If it counted, a lower user's fork could cancel honest changes in the round that bans that user, because such a witness is not decided until a later round.
