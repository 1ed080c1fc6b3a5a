# A file crossed a second metered server although an unmetered path existed

**Found by** independent testing of the join and path fixes, on real servers; a regression of [the fix for metered chains](metered-chain-never-delivers-file.md).

**Cause.** A metered server forwarded a query to all its peers at once, so the first reply won.

**Fix.** It queries its metered peers 1.5 s after the others. The delays of a path total at most 7.5 s.

**Rejected.** The full 3 s at each of the first four hops. That leaves 8 s of the search's 20 s, less than 15 round trips of 600 ms.

**Test.** `MediaPathTest.pathBehindAMeteredServerAvoidsASecondOne`.

**Cost.** A search along a metered chain takes up to 4.5 s longer. From the fifth hop on, the first reply still wins (`pathAvoidsAMeteredServerAtTheFifthHop`, expected to fail).
