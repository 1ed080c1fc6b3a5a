# After a withdrawn upgrade, the next replacement was closed

- **Found by** the heal tester.
- **How it showed.** Members got 403 for every message in the new room.
- **Cause.** A replacement gets the old room's levels, which still had the closing of the withdrawn upgrade.
- **Fix.** The new room's first levels omit the closing of an ended upgrade, unless a user has changed those entries since.
- **Test.** `RepeatedUpgradeTest.memberMaySendInTheSecondReplacement` and `memberMaySendInTheThirdReplacement`.
- **Cost.** None. An upgrade by a server of 0.4.0 still copies the closing.
