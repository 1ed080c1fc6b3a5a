# A former creator who was demoted in the replacement withdrew the upgrade in a split

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the author of the first fix, as its remainder.
- **How it showed.** The withdrawal held after the heal, and a second upgrade moved all members to that user's room.
- **Cause.** No event can demote a creator or an equal of the upgrader in the old room, so nothing there canceled the withdrawal. Only the user's own server checked the replacement.
- **Fix.** The upgrader's server writes an exclusion in the old room, which cancels the concurrent withdrawals of the users that it lists. Reading the replacement's state instead was rejected: the two rooms have no common order, so a demotion after a valid withdrawal would revive the upgrade.
- **Test.** `UpgradeRevocationTest.demotionOfAFormerCreatorCancelsAConcurrentWithdrawal` and `demotionThatFollowsAWithdrawalRevivesNoUpgrade`.
- **Cost.** A new state event type, which 0.4.0 ignores. The user can still moderate the old room: `formerCreatorWhoIsBannedInTheReplacementModeratesNoOldRoom` is expected to fail. A hostile server can still backdate a concurrent upgrade, because two equals could exclude each other.
