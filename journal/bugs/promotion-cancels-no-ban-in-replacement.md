# A ban in a replacement held against a concurrent promotion of its target

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of room upgrades.
- **How it showed.** The user ended with level 100, banned by a user with 50.
- **Cause.** `SenderRights` read merged levels only for thresholds. It also checked a substitute tombstone against `state_default` alone.
- **Fix.** Every requirement is read from the merged registers, and a substitute needs level 100.
- **Test.** `UpgradeRevocationTest.promotionInTheOldRoomCancelsAConcurrentBanOfThatUserInTheReplacement` and `demotionInTheOldRoomWithdrawsAConcurrentSubstituteInTheReplacement`.
- **Cost.** One more register is read for each ban, kick and demotion in a replacement.
