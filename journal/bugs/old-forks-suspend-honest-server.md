# Old forks suspend an honest server

Found by independent testing of the core. A new member suspended a server for 128 s for the forks of its 12 past restores.

**Cause.** The suspension doubled with each fork beyond four, and a new member receives all of them at once.

**Fix.** Up to 32 forks, the count that already separates restores from a flood, nobody is suspended. A first fix kept suspensions of 2 s, which `audit/repeated-restore` reported as penalties of
honest servers from the fifth restore on. They bounded nothing, because an attacker could pause for as long.

Over 32 forks then still counted as a flood, and a pack with them as invalid. Their age cannot be proven: their origin chooses the timestamps, and can merge them itself.
So the history for a join has an allowance of its own, 256 forks for each source. A member that got the 33rd fork later still put its origin on probation for an hour, however rare the forks were.
Up to 256, that now needs more than 4 forks and one more an hour (`ForkProbationTest`). So an attacker that forks once an hour stays off probation for ten days.

**Tests.** `SlowPeerTest.restoresUpToTheForkLimitSuspendNobody`, `newMemberFollowsAServerWithOldForks`, `newMemberFollowsAServerWithVeryManyOldForks`. The second used to fail in its set-up, whose 40 restores within minutes are a flood to the old member too. They are now an hour apart.

**Open.** `membersFollowAServerWithVeryManyRecentForks` keeps that workload, and is expected to fail: the old member suspends the honest server for an hour. A slow fork flood sends the same events at the same times,
so a higher limit would give up the documented bound of 64 forks for an attacker.

**Cost.** An attacker gets up to 64 of its own forks into a server before the suspension of an hour, and 256 more into a server that joins through it.
