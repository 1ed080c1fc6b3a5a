# A stale directory blocks joins

Found by independent testing of heals. An idle camp never learned of a new server, so joins through it got 502 and its aliases 404.

The cause, fix and cost are in [revocation-misses-idle-camp.md](revocation-misses-idle-camp.md). A join or query that names an unknown server now also asks the seeds,
and waits up to 4 s for one that was not connected. Test: `IdleDirectoryTest.everyKindOfRecordReachesEveryCamp`.
