# A join rule survived the ban that canceled its sender's invite (open)

Found by the merge tester. A member was banned in a split, and concurrently invited a former moderator, who made the private room public. The invite and the join were canceled, but the join rule stayed, and an outsider read the history.

**Cause.** The ban's target sent no power event, so the ban is queued behind the join rule. That is decided for good while the invite and the join are still provisional.

The ban itself holds, so there is nothing to repeat. Writing the former join rule again was not built. [revocation-replay.md](revocation-replay.md) has the rules that were tried for a new event format.
The test, expected to fail, is `UnrepairedMergeTest.banCancelsAJoinRuleThatDependsOnItsTargetsInvite`.
