# A promotion that lost its key kept its power on forks

Found by independent testing of the ranked replay; version 12 does not have it. A promotion lost to a higher user's concurrent power levels, so the user had level 0 in every current state.
Their hostile server later forked from the promotion, and its bans and join rules stood. The same held for `users_default`, a lower threshold, a demotion of a ban's target, and an entry that was removed while it equaled a default that was lowered later.

**Cause.** An event was authorized by its own auth events unless they were canceled, and only an explicit change restricted. A loser stays live, and no later event is a demotion, because the level is already 0.

**Fix.** Step 4 of a sweep checks each event against the newest winning power levels that do not follow it (`LevelLineage`). Between equal ranks the shorter lineage now wins,
or a user with a lost promotion to that rank could win the key with one later edit. Redactions of other servers' events needed no change: rule 4.3 of docs/spec/history.md reads the winning lineage.

**Why a fork needs a witness.** Take a promotion P, a ban B by its user that cites only P, and the creator's concurrent levels W. In one run B is written during the split.
In another, a hostile server signs B a year after the heal, in a room that has had no state event since. Both give the frontier {B, W}, and the signer chooses the timestamp.
The first fix canceled B in both runs, which [undid honest moderation](lost-promotion-evicts-invitees.md). B is now spared unless it ignores a witness, so the bug remains in a room that nobody has moderated since the heal.

**Tried.** Applying only levels that are concurrent with the event let a fork evade them by citing them while they still lost (1 of 100,000 seeds).

**Cost.** With the new order of equal ranks, 4,905 of 100,000 heavily moderated splits lose a demotion until its repair, against 4,474.
A sweep makes one more pass, with a binary search for each event.

**Tests.** `LostLevelsTest`, `RankedMergeTest.promotionThatLostItsKeyGivesNoPowerOnAFork`, and `ForkPropertyTest.forksGiveNoRightThatTheCurrentLevelsDeny`, which failed on 526 of 50,000 seeds and now fails on 1 of 100,000 (from seed 1,000,000).
In that one the demoter's join depends on the target's concurrent join rule. The earlier properties forked only for banned users, and never changed a default.
