# A canceled or revoked invite permitted a departed moderator's unban

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of upgrades, on real servers. It was a regression of [an earlier fix](later-copy-changes-verdict.md).
- **How it showed.** A moderator had left a private replacement. In a split, a user invited them back, and they lifted a ban in the old room. The heal undid the invite and removed the moderator, but the unban stayed in the replacement.
- **Cause.** `CopySource.isMember` read the membership from the state before the copy, which still has the undone invite and join.
- **Fix.** A leave still binds if both that invite and that join are canceled or revoked. In a public room, the join remains, and permits the change.
- **Test.** `UpgradeLaterCopyTest.undoneInvitePermitsAnUnbanOnlyIfItsJoinRemains`.
- **Cost.** None measured.
