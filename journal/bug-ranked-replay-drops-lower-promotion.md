# A lower user's promotion is lost beside a higher user's demotion (open)

Found by the tester of the ranked replay. In version 12 the lower user's power levels win and a repair repeats the demotion, so both changes stay. In the ranked replay the higher user's win, and no repair repeats a promotion.
Version 12 loses the higher user's concurrent promotion instead. To keep both needs a merge by entry. No fix was tried.

**Test.** `RankedMergeTest.promotionSurvivesAHigherUsersConcurrentDemotionOfAnotherUser`, expected to fail.
