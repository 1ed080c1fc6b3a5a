# An unrelated edit of the levels canceled a new moderator's changes

Found by independent testing of the witness rule. One side of a split promoted a moderator, and the other lowered `users_default` from 10 to 0, or gave the moderator's target the level 10. The heal canceled the moderator's changes.

**Cause.** The two tests that need no witness were wider than their twins in step 3 of a sweep. One applied `users_default` to a user with an entry. The other compared the target with the sender's winning level.

**Fix.** The first test exempts a sender who has an entry only in the lost levels. The second uses only the event's rank.

**Cost.** Until there is a witness, a lost promotion also removes a user who was concurrently promoted to below the lost level.

**Test.** `LostLevelsTest.keepsABanUnderALostPromotionThatNoConcurrentEditRestricts`.
