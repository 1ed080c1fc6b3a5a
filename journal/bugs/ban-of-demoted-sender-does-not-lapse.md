# A lost ban does not lapse if its sender lost the level on its own side of the split

Open. A fuzzer suggested it; it was shown only in a unit test. A moderator bans a user and is then demoted, while a promotion of the target on the other side cancels the ban. If the moderator is promoted at any later time, the ban is written again.

**Cause.** The lapse rule reads the state before the ban's oldest descendant in the lineage of the power levels. Here that is the demotion, before which the moderator has the right.

**Considered, not built.** Starting at the oldest descendant before which the ban is lost would cover it. That condition does not hold for a prefix of the lineage once a repair intervenes, so the logarithmic search cannot use it, and it also affects the grants that repairs restore.

**Test.** `LateRepairTest`, which is expected to fail.
