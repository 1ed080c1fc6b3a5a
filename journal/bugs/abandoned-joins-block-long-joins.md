# Abandoned joins of many accounts block other users' long joins

Left by the fix for [blocked messages](abandoned-joins-block-long-messages.md). With waiting joins of 14 accounts, another user's join with a reason of 3 kB got 429.

**Cause.** Each account took half of what was free in `WaitingBodies`, and the same requests filled their route's reserve. Any larger reserve would only need more accounts.

**Fix.** A join parses its body again after the wait, and keeps no part of it meanwhile. So a full pool can evict the newest bodies of a client that holds over twice as much as the requester would.

**Tests.** `WaitingJoinTest.waitingJoinsOfManyUsersBlockNoJoinWithALongReason`, `largestHolderLosesItsNewestJoinsWhenTheCapacityIsFull`.

**Cost.** An evicted join gets its 429 only when its wait ends. A request that finds the pool full visits all bodies, at most about 17,000.
