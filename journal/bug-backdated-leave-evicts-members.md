# A backdated leave removed the members whom that user had invited (open)

Found by the core tester. A hostile server signed its user's leave on top of that user's join. An administrator who had joined on that user's invite lost the membership.

**Cause.** As in [bug-leave-after-restore-evicts-members.md](bug-leave-after-restore-evicts-members.md), with a timestamp that the attacker chose.

No repair applies, because only the invitees can write their joins. [revocation-replay.md](revocation-replay.md) has the rules that were tried for a new event format.
The test, expected to fail, is `UnrepairedMergeTest.backdatedLeaveKeepsTheInvitee`.
