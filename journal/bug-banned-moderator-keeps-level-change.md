# A banned moderator's concurrent promotion of another user stayed (open)

Found by the merge tester. It needed a higher user's join rule after the promotion, on the same side.

**Cause.** The join rule has the highest rank, and its visit decides the power levels that it cites before the ban is replayed.

The ban itself holds, so there is nothing to repeat. Writing the former levels again was not built. [revocation-replay.md](revocation-replay.md) has the rules that were tried for a new event format.
The test, expected to fail, is `UnrepairedMergeTest.banCancelsLevelsThatAHigherUsersJoinRuleCites`.
