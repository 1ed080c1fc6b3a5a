# A wiped server kept waiting for a seed that had recovered, or trusted one that had not

- **Found by** the tester of the last fixes. The first half was a regression of the fix for wiped seeds.
- **How it showed.** A server and its only seed were wiped. After both had recovered, registrations got 503 until a restart. If the seed ran 0.4.0, the wait ended at once instead, and a lost user ID could be registered.
- **Cause.** The seed's first list said that its directory was lost, and no other was requested. A seed of 0.4.0 cannot say that.
- **Fix.** A peer that reports a lost directory is asked again until the wait ends. A seed of an earlier release ends the wait only if it knew this server.
- **Test.** `RecoveredSeedTest.waitEndsOnceTheSeedHasRecovered`, `WipedSeedTest.seedOfAnEarlierReleaseEndsTheWaitOnlyIfItKnewTheServer`.
- **Cost.** One list a minute between two wiped servers. An empty server that no peer ever knew, and whose seeds run 0.4.0, needs `weft accept-data-loss`.
