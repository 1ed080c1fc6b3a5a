# A banned moderator's concurrent promotion of another user stayed (open in room version 12)

Found by independent testing of merges. It needed a higher user's join rule after the promotion, on the same side.

**Cause.** The join rule has the highest rank, and its visit decides the power levels that it cites before the ban is replayed.

**Fix.** In new rooms, no event pulls its auth events ahead of a ban (the [ranked replay](../revocation-replay.md), which also has the costs). The test is `RevocationMerges.banCancelsLevelsThatAHigherUsersJoinRuleCites`.
Rooms of version 12 keep the fault, because their verdicts are stored (`UnrepairedMergeTest`).
