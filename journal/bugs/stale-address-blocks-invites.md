# A stale address blocks invites

Found by independent testing of heals. An idle camp kept dialing a server's former address, although its seed knew the new one.

The cause, fix and cost are in [revocation-misses-idle-camp.md](revocation-misses-idle-camp.md). Test: `IdleDirectoryTest.everyKindOfRecordReachesEveryCamp`.
