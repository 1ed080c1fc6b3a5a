# A join behind the heal of other rooms timed out

**Found by** an independent review of recent fixes. At 24 kbit/s, a join got 502 after 100 s while its source was sending the gaps of three other rooms.

**Cause.** A join's timeout was extended for the large packs of [other joins](parallel-slow-joins-time-out.md) on its connection, but not for those of a heal. A decline uses the same fetch.

**Fix.** The large packs of every other room count. A source on probation, as after an invalid pack, loses that time, also for its earlier attempts.

**Tried.** Ignoring only the bytes that arrive during probation. A hostile source had earned the whole 15 minutes before its first pack could be checked (`HostileJoinSourceTest.joinFailsWithinTwoMinutesIfNoSourceSendsAnEvent`).

## Joins with two sources

Independent testing also saw the last of three parallel joins, each through two members at 32 kbit/s, get no response in 500 s. In the simulator it succeeds after 583 s, and no run hung: the joins alternate between their sources, which share the link.
With six joins, two failed after 754 s, because a last candidate that was reached after 256 s got no time for other rooms' packs. It now gets what remains of the 15 minutes.

**Tests.** `SlowJoinTest.joinWaitsBehindTheHealOfAnotherRoom` and `joinsWithTwoSourcesWaitBehindEachOther`.

**Cost.** A hostile source can hold a join that has no other source for 15 more minutes with large packs of a shared room, if they are valid or too slow to end. Before, that took a second join.
A join still fails, and can be repeated, if other packs take over 15 minutes, or if its own takes over 256 s.
