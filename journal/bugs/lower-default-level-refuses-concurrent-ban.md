# A lower default level refuses the ban of a moderator who keeps their level

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of the upgrade fixes. Open.
- **How it shows.** A moderator has 50 only by `users_default`. In a split, one event of the replacement lowers the default and gives them an entry of 50, while they ban a user in the old room. After the heal, that user is still a member of the replacement. In one room, the ban holds.
- **Cause.** `CopySource.getSenderLevel` takes the minimum over the writes of the entry and of the default, although the entry overrides the default.
- **Why it is open.** No fix was attempted. It would change the verdict on stored changes of old rooms.
- **Test.** `UpgradeDefaultLevelTest.banIsCopiedIfItsSenderGetsAnEntryWhenTheDefaultLevelFalls` is expected to fail.
