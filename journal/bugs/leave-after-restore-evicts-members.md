# A leave after a restore removed the members whom that user had invited (open in room version 12)

Found by independent testing of the core. A level-0 member left on a restored server during a split. An administrator whom the member had invited after the backup lost the membership, with all who depended on it.

**Cause.** The leave is concurrent with its sender's invite, and cites older power levels, so it is replayed first and the invite is rejected.

**Fix.** In new rooms, an own leave cancels nothing (the [ranked replay](../revocation-replay.md), which also has the costs). The test is `RevocationMerges.leaveAfterARestoreKeepsTheInvitee`.
Rooms of version 12 keep the fault, because their verdicts are stored (`UnrepairedMergeTest`).
