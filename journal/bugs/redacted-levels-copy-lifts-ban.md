# The redaction of a replaced copy of the levels lifts a ban

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of upgrades, on real servers. **Open,** as a case of [RIGHT-41](redacted-levels-copy-demotes-user.md). It also shows at 0aa6b867.
- **How it shows.** A moderator is demoted and promoted in the old room, and bans a user there. All three changes are copied. Somebody redacts the demotion's copy. After the next copy of the levels, the banned user is joined again.
- **Cause.** The redacted copy counts as a user's decision that precedes the ban's copy, so `CopySource.getSenderLevel` returns the demoted level.
- **Not fixed.** The attempt at RIGHT-41 was undone.
- **Test.** `UpgradeLaterCopyTest.redactionOfAReplacedLevelsCopyLiftsNoBan`, expected to fail.
