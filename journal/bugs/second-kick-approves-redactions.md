# A second kick approved redactions that the first had canceled

Found by independent testing of earlier suspicions. Both sides of a split kicked one moderator. Only the kick that won the member key was examined, and it had the redactions in its past, so they were erased.
Two bans did the same. Two demotions were suspected too, and a test confirmed that.

Every concurrent revocation now counts: see [the rule](rejoin-activates-canceled-redactions.md), which also has the cost.
Tests: `CanceledRedactionTest.secondRemovalDoesNotApproveRedaction` and `secondDemotionDoesNotApproveRedaction`.
