# A lower default level does not bind a user whose entry is removed concurrently

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of upgrades, on real servers. **Open.** It also shows at 0aa6b867.
- **How it shows.** `users_default` is 50, and a moderator has 60. In a split of the replacement, one side removes that entry, and the other sets the default to 0. After the heal the user has 0 there, but their ban of a member in the old room is copied. With both changes on one side, it is [refused](removed-entry-keeps-former-default.md).
- **Cause.** `CopySource.appliesAfterRemoval` requires that the default's write follows the removal, and that its own state lacks the entry. So only the removal binds, which `getPermissiveness` reads as 50.
- **Not fixed.** No fix was attempted: no time was left to test one.
- **Test.** `UpgradeLaterCopyTest.moderatorWithoutAnEntryGetsAConcurrentDefaultLevel`, expected to fail.
