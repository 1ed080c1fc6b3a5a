# A later demotion in the old room lifts a ban that a concurrent promotion had permitted

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of upgrades, on real servers. **Open.** It also shows at 0aa6b867.
- **How it shows.** In a split, the owner upgrades, promotes a moderator from 50 to 75 in the old room, and sets `ban` to 75 in the replacement. On the other side the moderator bans a user in the old room, and the heal copies the ban. Later the owner demotes the moderator in the old room, and the user is joined again. A demotion in the replacement leaves the ban.
- **Cause,** by the code. `CopySource.getSenderLevel` limits `heldLevel` by `getLatestState`, which has the copy of the later demotion. The level falls back to the 50 that the sender used.
- **Not fixed.** No fix was attempted: no time was left to test one.
- **Test.** `UpgradeLaterCopyTest.laterDemotionLiftsNoBanThatAConcurrentPromotionPermitted`, expected to fail.
