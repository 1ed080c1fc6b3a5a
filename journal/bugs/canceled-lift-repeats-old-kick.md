# An old kick was repeated because an inviter lost an unrelated level

**Found by** independent testing of the core, with two splits.

**Cause.** A lift did not count if its sender had any concurrent demotion, also one that permits the lift, so that the replay had accepted it.

**Fix.** A lift in the current lineage counts, [unless a repair kept it there](banned-admin-lifts-demotion.md).

**Test.** `RepairAfterHealTest`.

**Cost.** If the replay wrongly keeps a banned user's lift, an older lost revocation no longer happens to remove it.
