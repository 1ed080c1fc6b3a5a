# A heal in two steps omits a ban that is live again (open)

Found by the tester of the ranked replay; version 12 loses the ban too. One heal cancels a moderator's ban by a demotion, and the next cancels that demotion. The ban stays out of the state
until some later merge has inputs that differ in its key.

**Cause.** Both inputs of the second heal map the key to the old join, and an unconflicted key keeps its event.

No fix was tried. One way: also select a winner between that event and each event that is live now, and canceled in some inputs but not all. `StateStore.findUnconflictedEvent` and the checker
answer from the inputs without a resolution, and would have to exclude those keys. It changes the rules, so it must precede a release.

**Test.** `RankedMergeTest.banReturnsWhenTheDemotionOfItsSenderIsCanceledInALaterHeal`, expected to fail. `RevocationPropertyTest` fails on 10 of 60,000 seeds, and its test of a banned user's forks on 12,
probably for this reason; CI runs fewer.
