# A ban under a promotion that lost its key was undone, and never repaired

Found by independent testing of the fix for forks. The heal canceled a new moderator's ban, and repeating the promotion did not restore it.

**Cause.** The replay [canceled the ban](lost-promotion-evicts-invitees.md), and `LocalRevocation.hasLapsed` took every later promotion of its sender for a reason to let it lapse.

**Fix.** The ban now survives the heal. If a witness cancels it after a partial heal, it lapses only if its sender kept the level or a promoter was revoked.

**Cost.** Such a ban returns whenever its sender is promoted again, unless it was lifted.

**Tests.** `RankedMergeTest.keepsTheBanOfAUserWhosePromotionLostItsKey` and `repeatsABanThatAWitnessCanceledOnceThePromotionIsRepeated`.
