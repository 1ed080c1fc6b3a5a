# Power levels stay although their sender's join is canceled

Open. Found by independent testing of the ranked replay, on one of 23,447 random splits with a fork. A user who was no member after the heal had set the power levels, and those won the key. It probably came with [the fix for canceled levels](canceled-levels-cancel-moderation.md), before which that split canceled them.

**Cause.** A cycle. The user's edit is a witness that cancels a join rule under lost levels. Without that rule the room is closed, which cancels the user's join and so the edit.
Both trials cancel the edit and the rule, and no kept sweep cancels either. Step 5 of the round then makes both effective, so the edit is protected when the join is canceled.

**Tried.** Canceling the remainder in step 5. That cancels the edit in the independent test's split, but fails `LostLevelsTest.keepsLevelsAndAWitnessThatCancelEachOther`: an honest demotion and an honest ban that cancel each other would both be lost.

**Test.** `LostLevelsTest.levelsInACycleNeedTheJoinOfTheirSender`, an expected failure.
