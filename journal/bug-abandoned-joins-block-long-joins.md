# Abandoned joins of many accounts block other users' long joins (open)

Left by the fix for [blocked messages](bug-abandoned-joins-block-long-messages.md). With waiting joins of 14 accounts, another user's join with a reason of 3 kB gets 429.

**Cause.** Each account takes half of what is free in `WaitingBodies`, and the same requests fill their route's reserve. No further fix was tried.

**Test.** `WaitingJoinTest.waitingJoinsOfManyUsersBlockNoJoinWithALongReason`, expected to fail.
