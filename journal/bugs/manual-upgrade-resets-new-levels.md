# An upgrade by hand reset the new room's levels (RIGHT-10)

- **Found by** the upgrade tester.
- **How it showed.** A client created the replacement with `events_default` 50, and sent the tombstone. The level became the old room's 0.
- **Cause.** All of a replacement's first levels counted as copies, so the old room's values won each entry that its closing had changed.
- **Fix.** An entry of the first levels that differs from the old room's at the tombstone is a user's write. Creators' entries are excepted, because an upgrade changes those.
- **Test.** `UpgradeOldRoomTest.closingTheOldRoomKeepsTheLevelsOfAManualReplacement` and `tombstoneAloneKeepsTheLevelsOfAManualReplacement`.
- **Cost.** None.
