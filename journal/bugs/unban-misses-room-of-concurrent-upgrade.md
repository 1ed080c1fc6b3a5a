# An unban missed the closed room of a concurrent upgrade

- **Found by** the core tester.
- **How it showed.** After two upgrades had merged, a ban and an unban in the remaining room sometimes left the user banned in the other two rooms.
- **Cause.** The closed room's merge does not include the remaining room. It took the old room's backward ban for that of an ended upgrade, and copied it forward, beside the backward copy.
- **Fix.** A backward copy counts as a user's write only if no tombstone in force names its room.
- **Test.** `UpgradeOldRoomTest.unbanReachesTheClosedRoomOfAConcurrentUpgrade`.
- **Cost.** None.
