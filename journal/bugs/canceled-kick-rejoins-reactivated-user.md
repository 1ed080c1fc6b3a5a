# A canceled kick returned a private room to a reactivated account

- **Found by** independent testing of the operator's tools.
- **How it showed.** The user was kicked, deactivated and reactivated in a split. The heal restored the join.
- **Cause.** A kicked user needed no leave, and no sweep followed the reactivation.
- **Fix** and **cost.** See [the one rule](restore-in-split-undoes-rejoin.md).
- **Test.** `ReactivationTest.canceledRemovalReturnsNoMembership`, also for a ban and a withdrawn invite.
