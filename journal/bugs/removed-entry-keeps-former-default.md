# A moderator whose entry was removed kept the former default level

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of upgrades, on real servers.
- **How it showed.** A replacement removed a moderator's entry, and lowered `users_default` from 50 to 0. Nobody could repeat that in the old room. The user banned a member there, and the replacement copied the ban.
- **Cause.** `CopySource.getSenderLevel` read a removal as the default before it, and skipped the writes of the default for a user whom the old room lists.
- **Fix.** A write of the default also counts if it includes or follows the removal, and leaves the user unlisted.
- **Test.** `UpgradeLaterCopyTest.moderatorWithoutAnEntryLosesTheFormerDefaultLevel`.
- **Cost.** None measured.
