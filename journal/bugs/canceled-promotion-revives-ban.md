# A ban under a canceled promotion does not lapse unless the promoter was revoked

Found by independent testing of the core. A heal dropped the join of an administrator, and so their promotion of a user and that user's ban. When the owner later promoted the same user, the ban was written again.

**Cause.** A ban whose sender's promotion merely lost its key does not lapse. The rule took every promotion without a concurrent revocation of its sender for such a one.

**Fix.** A promotion also counts as canceled if the merge dropped its sender's join, or raised the level for editing the power levels above that sender's. The ranked replay's canceled set was not used, because version 12 has none.

**Test.** Two cases of `LapsedRevocationTest`, which fail without the fix in both room versions. **Cost.** Two searches in a lineage for each promotion of the chain.
