# A space lacked the replacement of its room

- **Found by** a study of public bug reports.
- **How it showed.** `/hierarchy` listed only the closed room.
- **Cause.** An upgrade moved only aliases and directory entries.
- **Fix.** Each server of the new room repeats `m.space.child` and `m.space.parent` where a local member may, and withdraws them if the upgrade is canceled.
- **Test.** `UpgradeMoveTest.spaceOfTheOldRoomGetsTheReplacement` and `canceledUpgradeLeavesTheSpaceWithoutItsRoom`.
- **Cost.** Several servers can write the same link.
