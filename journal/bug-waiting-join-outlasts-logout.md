# A waiting join is written after a logout (open)

Left by the fix for [a declined invite](bug-declined-invite-joins-anyway.md). A join waited for the room's history, its user logged out, and the join was written when the history arrived.

**Cause.** The access token is checked only before the wait, and a logout ends no waiting join. No fix was tried.

**Test.** `WaitingJoinTest.logoutEndsAnEarlierJoin`, expected to fail.
