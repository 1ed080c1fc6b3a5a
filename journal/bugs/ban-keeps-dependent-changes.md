# A join rule survived the ban that canceled its sender's invite (open in room version 12)

Found by independent testing of merges. A member was banned in a split, and concurrently invited a former moderator, who made the private room public. The invite and the join were canceled, but the join rule stayed, and an outsider read the history.

**Cause.** The ban's target sent no power event, so the ban is queued behind the join rule. That is decided for good while the invite and the join are still provisional.

**Fix.** In new rooms, the ban is applied first and cancels forward (the [ranked replay](../revocation-replay.md), which also has the costs). The test is `RevocationMerges.banCancelsAJoinRuleThatDependsOnItsTargetsInvite`.
Rooms of version 12 keep the fault, because their verdicts are stored (`UnrepairedMergeTest`).
