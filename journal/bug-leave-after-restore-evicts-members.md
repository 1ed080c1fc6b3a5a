# A leave after a restore removed the members whom that user had invited (open)

Found by the core tester. A level-0 member left on a restored server during a split. An administrator whom the member had invited after the backup lost the membership, with all who depended on it.

**Cause.** The leave is concurrent with its sender's invite, and cites older power levels, so it is replayed first and the invite is rejected.

No repair applies: the inviter has left, and only the invitees can write their joins. A member must invite them again. [revocation-replay.md](revocation-replay.md) has the rules that were tried for a new event format.
The test, expected to fail, is `UnrepairedMergeTest.leaveAfterARestoreKeepsTheInvitee`.
