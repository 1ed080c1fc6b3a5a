# A lower user's promotion is lost beside a higher user's demotion (open)

Found by independent testing of the ranked replay. In version 12 the lower user's power levels win and a repair repeats the demotion, so both changes stay. In the ranked replay the higher user's win, and no repair repeats a promotion.
Version 12 loses the higher user's concurrent promotion instead.

**Cause.** A key holds one event, and neither event has both changes, so no choice of a winner keeps both.

**Tried.** Power levels with a promotion win, and the repair repeats the demotion. On 20,000 random splits, those that lose a demotion rose from 974 to 1,552, and in 3 a user's fork kept a right that the current levels denied, against none.
Any moderator's fork would also undo a creator's demotion while the creator's server is down, and a raised threshold for good.

**Rejected by reasoning.** A repair of promotions. An owner who sees level 0 and confirms it writes no change, so the repair could not tell that refusal from an unrelated edit, and would grant a right against it.
Such a repair changes no verdict, so a later release can still add one.

**Test.** `RankedMergeTest.promotionSurvivesAHigherUsersConcurrentDemotionOfAnotherUser`, expected to fail.
