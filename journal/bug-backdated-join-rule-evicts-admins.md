# A backdated join rule removed all later members (partly open)

Found by the core tester. A moderator's hostile server signed `join_rule: invite` on top of the moderator's join. Everyone who had joined since lost the membership, also a user at level 100.

**Cause.** The join rule is decided in phase 1, and every concurrent join is checked against it, whatever the level of its user.

**Fix.** In new rooms, a join rule spares the users of at least its sender's level (the [ranked replay](revocation-replay.md), which also has the costs). The test is `RevocationMerges.backdatedJoinRuleKeepsALaterAdministrator`.
Rooms of version 12 keep the fault, because their verdicts are stored (`UnrepairedMergeTest`).

**Open:** lower users, whom the moderator could also kick, are still removed. An honest closing of the room in a split gives the same graph (`RankedMergeTest.backdatedJoinRuleKeepsALaterMember`, expected to fail).
