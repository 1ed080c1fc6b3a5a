# Old forks suspend an honest server

Found by the core tester. A new member suspended a server for 128 s for the forks of its 12 past restores.

**Cause.** The suspension doubled with each fork beyond four, and a new member receives all of them at once.

**Fix.** Up to 32 forks, the count that already separates restores from a flood, a suspension lasts at most 2 s.

**Open.** Over 32 forks still count as a flood. Their age cannot be proven: their origin chooses the timestamps, and can merge them itself.

**Tests.** `SlowPeerTest.newMemberFollowsAServerWithOldForks`; `newMemberFollowsAServerWithVeryManyOldForks` is expected to fail.

**Cost.** An attacker that pauses for 2 s gets up to 64 of its own forks into a server before the suspension of an hour.
