# Thousands of tombstones in an upgraded room stall its server

- **Found by** a tester of the fixes, on real servers (COST-12).
- **How it shows.** If an excluded user of an upgrade and a second account write 2,000 level changes and 2,000 tombstones, each later state event of that room stalls the server. Other rooms have waited 28 s.
- **Cause.** `UpgradeLinks.findRemainingEvent` tests each tombstone against all level events. The fix of exclusions introduced it, and stays, because without it an excluded user ends the upgrade.
- **Fix.** None was tried.
- **Test.** None yet.
