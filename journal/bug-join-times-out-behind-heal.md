# A join behind the heal of other rooms times out

**Found by** a tester who reviewed recent fixes. At 24 kbit/s, a join got 502 after 100 s while its source was sending the gaps of three other rooms.

**Cause.** A join's timeout is extended for the large packs of [other joins](bug-parallel-slow-joins-time-out.md) on its connection, but not for those of a heal. A decline uses the same fetch.

**Open.** Repeat the join after the heal. `SlowJoinTest.joinWaitsBehindTheHealOfAnotherRoom` is expected to fail.
