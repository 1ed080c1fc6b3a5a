# A promotion that lost its key keeps its power on forks (open)

Found by the tester of the ranked replay; version 12 does not have it. A promotion loses to a higher user's concurrent power levels, so the user has level 0 in every current state.
Their hostile server later forks from the promotion, and its bans and join rules stand. A hostile administrator can prepare that on purpose, also through `users_default`.

**Cause.** An event is authorized by its own auth events unless they are canceled. A loser stays live, and no later event is a demotion, because the level is already 0.

No fix was tried. One way: power levels also have the changes from each live power levels event that is in their past, outside their lineage, and not yet superseded. It changes the rules, so it must precede a release.
The tester also read a like gap: an entry is removed while it equals `users_default`, and the default is lowered later.

**Test.** `RankedMergeTest.promotionThatLostItsKeyGivesNoPowerOnAFork`, expected to fail.
