# Settings that waited for the server log never reached the replacement

- **Found by** the core tester and the record check.
- **How it showed.** After a data loss, tags, push rules and `m.direct` entries were not copied for the upgrader, for a user who had left the old room meanwhile, and for some users after two upgrades.
- **Cause.** The upgrader's join was not recorded as authored, only members of the old room were visited, and the second move could finish before the first.
- **Fix.** The create event stands for the upgrader's join, former members are visited too, and settings follow the later moves.
- **Test.** `UpgradeMoveTest.deferredSettingsReachTheLastRoomForTheUpgraderAndAFormerMember`.
- **Cost.** A former member of the old room who joins the new one by hand also gets their settings.
