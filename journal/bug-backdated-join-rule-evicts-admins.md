# A backdated join rule removed all later members (open)

Found by the core tester. A moderator's hostile server signed `join_rule: invite` on top of the moderator's join. Everyone who had joined since lost the membership, also a user at level 100.

**Cause.** The join rule is decided in phase 1, and every concurrent join is checked against it, whatever the level of its user.

No repair applies, because only the removed users can write their joins. [revocation-replay.md](revocation-replay.md) has the rules that were tried for a new event format.
The test, expected to fail, is `UnrepairedMergeTest.backdatedJoinRuleKeepsALaterAdministrator`.
