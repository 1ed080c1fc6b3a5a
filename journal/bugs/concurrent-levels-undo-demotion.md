# Unrelated concurrent power levels undid a demotion

Found by independent testing of earlier suspicions. The creator demoted a moderator while an administrator gave another user level 10. The moderator kept level 50, and their concurrent redactions erased five messages.

**The erasure** is prevented because a redaction is judged by every concurrent revocation, also one that lost (`CanceledRedactionTest.concurrentLevelsDoNotApproveRedaction`).

**The lost demotion.** A power levels event replaces the whole map, so any concurrent edit could undo a demotion. The demotion's server now lowers the entry again in the current levels
([concurrent-kick-lifts-ban.md](concurrent-kick-lifts-ban.md)). The test is `RevocationRepairTest.repeatsADemotionAndKeepsTheConcurrentPromotion`. A raised threshold is not repeated
(`UnrepairedMergeTest.raisedThresholdHoldsDespiteConcurrentLevels`).

**Cost.** One more state event for each lost demotion. The target keeps the level until the repair arrives.
