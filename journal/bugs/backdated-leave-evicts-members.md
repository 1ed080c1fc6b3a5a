# A backdated leave removed the members whom that user had invited (open in room version 12)

Found by independent testing of the core. A hostile server signed its user's leave on top of that user's join. An administrator who had joined on that user's invite lost the membership.

**Cause.** As in [leave-after-restore-evicts-members.md](leave-after-restore-evicts-members.md), with a timestamp that the attacker chose.

**Fix.** In new rooms, an own leave cancels nothing (the [ranked replay](../revocation-replay.md), which also has the costs). The test is `RevocationMerges.backdatedLeaveKeepsTheInvitee`.
Rooms of version 12 keep the fault, because their verdicts are stored (`UnrepairedMergeTest`).
