# An excluded user ended an upgrade with 33 tombstones, or through a second account

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of rights, as two remainders of the fix that added exclusions.
- **How it showed.** After the heal the upgrade was withdrawn, or the old room's link led to the excluded user's own room.
- **Cause.** `UpgradeLinks` read only the newest 32 tombstones, and accepted the oldest of them unchecked. `WithdrawalRights.cancelsEvent` tested only the sender, and not who had granted the sender's level.
- **Fix.** The whole lineage is read, and canceled tombstones do not count towards the limit of 32. If a listed user has changed the levels, a right that the exclusion does not follow counts only if an unlisted user who already had it granted it.
- **Test.** `UpgradeExclusionTest`.
- **Cost.** In a room with more than 32 tombstones, the first lookup after each new event reads all of them. The second account keeps its level in the old room, and can moderate it like the excluded user.
