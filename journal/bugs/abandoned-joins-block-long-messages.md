# Abandoned joins block long messages

Found by an independent review of the fix for [the exhausted heap](abandoned-joins-exhaust-heap.md). Two accounts abandoned 32 MiB of joins, and every other user got 429 for a message of 3 kB.

**Cause.** The total was twice one client's limit, and a full pool refused whoever came next.

**Fix.** A client may hold only as much as stays free, so the largest holder is refused first. A dozen accounts can still use up the pool in turn, so each endpoint also has a reserve of 1 MiB.
Eviction as in `FairPool` frees nothing here, because the handlers keep their parsed bodies.

**Tests.** `WaitingJoinTest.waitingJoinsOfTwoUsersLeaveCapacityForAThirdUsersJoin` and `waitingJoinsOfManyUsersBlockNoLongMessage`.

**Cost.** Up to 1 MiB more for each endpoint whose handlers wait. Many accounts together can still cause 429 for bodies over 2 KiB at an endpoint at which their own requests wait.
