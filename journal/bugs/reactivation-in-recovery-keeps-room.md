# A reactivation on a restored server in a split kept a private room

- **Found by** independent testing of the operator's tools.
- **How it showed.** The room returned after the heal, and the next holder read it.
- **Cause.** The reactivation examined only held rooms, and ended the sweep.
- **Fix** and **cost.** See [the one rule](restore-in-split-undoes-rejoin.md).
- **Test.** `ReactivationTest.accountHasExactlyTheMembershipsThatFollowItsLastDeactivation`.
