# A backdated join rule removed all later members (partly open)

Found by independent testing of the core. A moderator's hostile server signed `join_rule: invite` on top of the moderator's join. Everyone who had joined since lost the membership, also a user at level 100.

**Cause.** The join rule is decided in phase 1, and every concurrent join is checked against it, whatever the level of its user.

**Fix.** In new rooms, a join rule spares the users of at least its sender's level (the [ranked replay](../revocation-replay.md), which also has the costs). The test is `RevocationMerges.backdatedJoinRuleKeepsALaterAdministrator`.
Rooms of version 12 keep the fault, because their verdicts are stored (`UnrepairedMergeTest`).

**Open:** lower users, whom the moderator could also kick, are still removed. `RankedMergeTest.backdatedJoinRuleKeepsALaterMember` is expected to fail.

**No rule of a replay can close it.** Two runs give the same graph, a closing C and a join J that are concurrent:

| Run | Steps | Right result |
|---|---|---|
| Hostile moderator | A user joins. The moderator's server later signs C on an older state | J stays |
| Hostile joiner | The moderator closes the room. An outsider's server later signs J on an older state | J is canceled |

Each signer chooses its timestamp. Keeping J would let any server enter and read every room that was once public. Canceling it gives a moderator only what a kick gives.
A third user's event that follows J and lacks C does not separate the runs: an honest split has one, and so has the second run if any member's server helps.
