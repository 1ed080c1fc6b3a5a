# A waiting join is written after a logout

Left by the fix for [a declined invite](declined-invite-joins-anyway.md). A join waited for the room's history, its user logged out, and the join was written when the history arrived.

**Cause.** The access token was checked only before the wait.

**Fix.** Joins and state requests check it again before they write, and get 401.

**Test.** `WaitingJoinTest.logoutEndsAnEarlierJoin`.

**Cost.** None. The history is still fetched.
