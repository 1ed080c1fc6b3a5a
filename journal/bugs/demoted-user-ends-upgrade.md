# A user who was demoted or banned in the new room could end the upgrade

- **Found by** a tester of room upgrades.
- **How it showed.** The user lowered the old room's tombstone threshold, or left the new room before the ban. They or another member then withdrew the upgrade, and moved all members to a room of their own.
- **Cause.** The check compared the level in the new room with the current one in the old room, which that user controls. It also trusted the state of a room that the server had left.
- **Fix.** Only the old room's levels before the tombstone count. A server that has left the new room refuses all but its creators.
- **Test.** `UpgradeLinkTest.changedLevelsOfTheOldRoomGiveNoRightToEndTheUpgrade`, `bannedCreatorGivesNoMemberTheRightToEndTheUpgrade` and `serverThatHasLeftTheReplacementEndsNoUpgrade`.
- **Cost.** An administrator whose server has left the new room must rejoin it to withdraw the upgrade.
- **Later.** A server that never received the new room [refuses too](server-without-replacement-ends-upgrade.md).
