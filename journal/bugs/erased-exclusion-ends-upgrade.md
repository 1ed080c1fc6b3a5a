# An excluded user can still end an upgrade in two ways

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of the fixes, on real servers.
- **How it shows.** An excluded user can redact the exclusion. After the quarantine, their withdrawal of an upgrade with a substitute tombstone takes effect. With a lowered tombstone level, an account that they unban can withdraw it too.
- **Cause.** The list of the events that clients cannot redact omitted that type, and an exclusion omitted banned users.
- **Fix.** An exclusion is a [record](erased-seal-receipt-revives-seal.md), which is neither redacted nor erased. It also lists the banned users who have the level to upgrade, and lack that right in the replacement.
- **Test.** `UpgradeExclusionTest.excludedUserCannotRedactTheExclusion` and `exclusionCancelsTheWithdrawalOfAnAdministratorWhomAListedUserUnbans`, and `QuarantineTest.originErasesARecordOfAnUpgradeOnlyIfItHasOtherContent`.
- **Cost.** After a valid unban, such a user can withdraw the upgrade only once the upgrader's server has written a new exclusion.
