# A user whom both sides had banned was unbanned and invited

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the rooms tester.
- **How it showed.** The new room refused one ban, and forgot the other. Likewise a kick was hidden by its target's leave, or by a merge of version 12, and a canceled return of a former member stayed.
- **Cause.** The copier took the resolved winner, and after skipping it walked to older values, not to concurrent ones.
- **Fix.** [Filter, then merge](../room-upgrades.md#filter-then-merge).
- **Test.** `UpgradeMergeTest`, and `UpgradeEquivalenceTest`.
- **Cost.** A concurrent restriction gets a copy even if it changes nothing. Rooms that 0.4.0 upgraded get their missed bans and kicks at the first start.
