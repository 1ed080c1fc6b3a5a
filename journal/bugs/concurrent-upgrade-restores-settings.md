# Concurrent upgrades brought back a removed tag and mute

- **Found by** the last tester of the upgrade fixes.
- **How it showed.** Both returned with the heal.
- **Cause.** The move to the second replacement copied the old room's settings again.
- **Fix.** It copies those of the replacement to which the user was moved first.
- **Test.** `UpgradeMoveTest.settingsThatAreRemovedFromAReplacementStayRemovedAfterAConcurrentUpgrade`.
- **Cost.** None.
