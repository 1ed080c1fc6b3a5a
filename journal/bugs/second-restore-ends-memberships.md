# A restore of the latest backup, after an older one, ended a reactivated user's memberships

- **Found by** independent testing of the operator's tools.
- **How it showed.** The user left every room at the next start.
- **Cause.** The first restore marked the account's stored memberships as stale, and the second copied that mark.
- **Fix** and **cost.** The mark is gone; see [the one rule](restore-in-split-undoes-rejoin.md).
- **Test.** `ReactivationTest.accountHasExactlyTheMembershipsThatFollowItsLastDeactivation`.
