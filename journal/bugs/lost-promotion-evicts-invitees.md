# A heal canceled the changes of a moderator whose promotion lost its key

Found by independent testing of the [fix for forks](lost-promotion-keeps-power-on-forks.md), which caused it. Whenever both sides of a split edited the power levels, the heal dropped the topics, bans and invitees of one side's new moderators.
That happened even if the other side had promoted the same user, in an edit that became active one round later.

**Cause.** Step 4 of a sweep canceled every event that the winning levels forbid, because a change in the split and a later fork can give the same graph.

**Fix.** They differ once somebody has moderated after the heal. Step 4 now needs such a *witness* (`LevelWitnesses`), unless the winning branch itself lowered the sender or promoted the target.
The newest winning levels must forbid the event too, whether they are active or not.

**Rejected.** A witness of the event's own power levels: one more edit on the fork, by any moderator, would evade it. Any state event as a witness: a banned user's fork would count before the round of the ban.

**Cost.** Until a witness exists, a hostile server can use the lost promotion. After a partial heal, a witness cancels honest changes that arrive later. Both are expected failures in `LostLevelsTest`.
A sweep counts the witnesses that follow each event under lost levels, 64 events in one operation.

**Tests.** `HealPropertyTest` failed on 1,239 of 2,000 seeds, and passes 120,000. `RevocationProperty` had exempted any revocation whose sender is lower in concurrent levels, and now needs a cause for that.
On the 60,000 seeds from 1,000,000, which played no part in the design, ten fail a property other than for a demotion or seal that awaits its repair. They failed before too, and `RevocationPropertyTest` lists them.
