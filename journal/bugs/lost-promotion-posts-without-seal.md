# A user whose promotion lost its key posted on a fork without a seal

Found by independent testing of the fix for forks. In an announcement room, a hostile server's messages that cited only a lost promotion were all shown.

**Cause.** `Evasions` searched the winning lineage for the event that took the right away, and no state of that lineage had granted it.

**Fix.** If a message ignores no demotion, it ignores the oldest winning power levels outside its past. Later edits do not change that event, so the evidence accumulates. This also covers a lost `events_default` or `users_default`.

**Limit.** As for a demotion, only the server that wrote those levels seals. If a ban canceled the promotion and the message has all winning levels in its past, a seal needs another edit of the levels
(`AutoSealTest.sealsAUserWhoPostsUnderAPromotionThatABanCanceled`, expected to fail). The seal would have to name the ban of another user, which the specification and the checker do not permit.

**Tried for the limit.** If the current state denies the right and `Evasions` finds no cause, it asked `Promotions.hasRevokedPromotion` for a local revocation in the current lineage that canceled
a promotion outside that lineage. The test passed, and so did three new ones: no seal after an honest split of four hours, none after a repeated promotion, and the lift of a provisional seal.
It was not kept. By reading, the checker's `isAutomaticSeal` refuses a seal that names another user's ban, so it would report `unsent_event`. Accepting every such seal weakens that rule;
an exact rule needs the promotion chain in `check-sends.js`. `HonestSealFaultTest` and real servers were not run with it.

**Test.** `AutoSealTest.sealsAUserWhoPostsUnderAPromotionThatLostItsKey`.

**Cost.** No format or protocol change. Honest messages of a split under lost power levels now count toward a seal, as those that ignore a demotion do. The time of the search was not measured.
