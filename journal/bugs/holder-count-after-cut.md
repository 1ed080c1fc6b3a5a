# `/holders` counted too few servers just after a cut

**Found by** a simulated cut of 12 servers: the count was 3 of the 6 reachable holders.

**Cause.** The query followed tree links that the cut had broken, and timed out without the servers behind them.

**Fix.** A query that takes 3 s or more is repeated once, 2 s later, and the two sets are merged.

**Cost.** Such a request takes up to 14 s, not 6 s. The count remains a lower bound.

**Test.** `HolderCountTest.countJustAfterACutIncludesTheWholeSide`.
